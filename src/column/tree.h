// Private to this module: takes documents apart into the columns of one group. It finds their paths
// as they come. Its memory is bounded whatever their shapes, and its time is linear in their size.
//
// Invariant: within a group, a field either has its column in every document that holds it, or in
// none, and is then listed among its parent's others.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "bson/value.h"
#include "column/column.h"

namespace underway::column {

class Tree {
 public:
  struct Node {
    std::string name;
    Node* parent = nullptr;
    int depth = 0;
    uint32_t uses = 0;  // In this group.
    uint32_t last_slot = UINT32_MAX;
    bool skipped = false;   // Neither it nor anything below is recorded. It outlasts the group.
    bool repeated = false;  // A document of this group has the name twice, which no slot can say.
    uint16_t rank = 0;      // As last used.
    Node* follower =
        nullptr;  // The sibling that last came after it, and the child that came first.
    Node* first = nullptr;
    Node* elements = nullptr;
    ColumnWriter column;
    absl::flat_hash_map<std::string_view, std::unique_ptr<Node>> children;
  };

  Node& root() { return root_; }
  // What the group holds in memory, roughly.
  uint64_t bytes() const { return bytes_; }

  // Rows that are left out are tombstones.
  void Add(uint32_t row, bson::View document);
  // Empties the columns, and forgets rare paths to make room for others.
  void NextGroup(uint32_t rows);

 private:
  Node& Child(Node& parent, std::string_view name);
  Node* FindField(Node& parent, std::string_view name);
  void AddValue(Node& node, uint32_t slot, uint16_t rank, bson::Value value);
  void AddFields(Node& node, uint32_t slot, bson::View document);
  void AddOthers(Node& node, uint32_t slot, std::string_view hashes);
  void AddArray(Node& node, uint32_t slot, uint16_t rank, bson::View array);
  void Reset(Node& node, uint32_t least_uses);

  Node root_;
  size_t nodes_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace underway::column
