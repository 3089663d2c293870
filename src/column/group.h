// One group of rows in memory, with the columns that some Paths need. Immutable.
//
// Wherever a row meets an unfit slot, it answers that only the stored document can tell.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/short_bytes.h"
#include "column/column.h"
#include "column/keys.h"
#include "column/paths.h"

namespace underway::column {

class Group {
 public:
  struct Node {
    std::string name;
    Column column;
    std::vector<Node> fields;
    std::unique_ptr<Node> elements;
  };

  Group(Keys keys, Node root, const Paths& paths);

  const Keys& keys() const { return keys_; }
  bool deleted(uint32_t row) const { return root_.column.slots[row].type == bson::Type::kMissing; }

  // The rest is for rows that are not deleted.

  // Replaces `out` with the document, cut down to the paths.
  bool Assemble(uint32_t row, ByteBuffer& out) const;
  // As Paths::Plain.
  std::optional<bool> Plain(uint32_t row, std::span<PlainValue> out) const;
  std::optional<uint32_t> checksum(uint32_t row) const;

 private:
  // The columns of a path's parts, as far as the group has them.
  struct Way {
    std::vector<const Column*> columns;
    bool whole = false;
  };

  const Keys keys_;
  Node root_;
  std::vector<Way> ways_;
  std::optional<Column> checksums_;
};

}  // namespace underway::column
