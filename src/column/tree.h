// Private to this module: takes documents apart into the columns of one group. It finds their paths
// as they come. Its memory is bounded whatever their shapes, and its time is linear in their size.
//
// Invariant: within a group, a field either has its column in every document that holds it, or in
// none, and is then listed among its parent's others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "bson/value.h"
#include "column/column.h"
#include "column/format.h"

namespace underway::column {

class Tree {
 public:
  // What each value touches comes first.
  struct Node {
    Node(std::string_view name, int depth);
    // Whether this is the name at `text`, of which only `room` bytes may be read.
    bool IsNamed(const char* text, size_t room) const;

    std::array<uint64_t, 2> head{}, head_mask{};  // The start of the name, with its zero byte.
    Node* follower = nullptr;                     // The sibling that last came after it.
    uint32_t last_slot = UINT32_MAX;
    uint32_t uses = 0;      // In this group.
    uint16_t rank = 0;      // As last used.
    bool skipped = false;   // Its slots are all unfit, so nothing below is recorded. It lasts.
    bool id = false;        // It is the root's `_id`.
    bool repeated = false;  // A document of this group has the name twice, which no slot can say.
    const int depth;
    const std::string name;
    ColumnWriter column;
    Node* first = nullptr;  // The child that last came first.
    Node* elements = nullptr;
    absl::flat_hash_map<std::string_view, std::unique_ptr<Node>, BytesHash> children;
  };

  Node& root() { return root_; }
  // Whether the group, or one column that a reader would load, has grown too large for memory.
  bool full() const { return full_; }

  // Rows that are left out are tombstones.
  void Add(uint32_t row, std::string_view key, bson::View document);
  // Empties the columns, and forgets rare paths to make room for others.
  void NextGroup(uint32_t rows);

 private:
  Node& Child(Node& parent, std::string_view name);
  Node* FindField(Node& parent, std::string_view name);
  const char* AddValue(Node& node, uint32_t slot, uint16_t rank, bson::Type type,
                       const char* value);
  void AddNested(Node& node, uint32_t slot, uint16_t rank, bson::Type type, const char* value);
  void AddFields(Node& node, uint32_t slot, const char* document);
  void AddOthers(Node& node, uint32_t slot, std::string_view hashes);
  void AddArray(Node& node, uint32_t slot, uint16_t rank, const char* array);
  void Reset(Node& node, uint32_t rows);

  Node root_{"", 0};
  Node* checksums_ = nullptr;
  size_t nodes_ = 0;
  bool full_ = false;
  uint64_t unmeasured_bytes_ = 0;  // Of documents.

  // Of the document that is being added.
  std::string_view key_;
  const char* end_ = nullptr;
  uint32_t elements_left_ = 0;
};

}  // namespace underway::column
