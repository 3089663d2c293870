#include "column/tree.h"

#include <absl/container/inlined_vector.h>

#include "column/format.h"
#include "column/paths.h"

namespace underway::column {
namespace {

using bson::Type;

constexpr size_t kMaxNodes = 1024;
constexpr size_t kMaxRootFields = 256;
constexpr size_t kMaxNestedFields = 96;
constexpr size_t kMaxNameBytes = 100;
constexpr int kMaxDepth = 12;
constexpr size_t kMaxScalarBytes = 160;  // Longer values are prose or payload.
constexpr size_t kBinaryHeadBytes = 5;
constexpr uint32_t kRowsPerRareUse = 128;
constexpr uint64_t kBytesPerValue = 16;  // Besides its own.

}  // namespace

void Tree::Add(uint32_t row, bson::View document) {
  if (root_.skipped) return;
  ++root_.uses;
  const uint32_t slot = root_.column.AddDocument(row, 0);
  AddFields(root_, slot, document);
  const uint32_t checksum = DocumentChecksum(document);
  AddValue(Child(root_, kChecksumName), slot, 0,
           {Type::kInt32, {reinterpret_cast<const char*>(&checksum), sizeof checksum}});
}

Tree::Node& Tree::Child(Node& parent, std::string_view name) {
  if (const auto found = parent.children.find(name); found != parent.children.end()) {
    return *found->second;
  }
  auto child = std::make_unique<Node>(std::string(name), &parent, parent.depth + 1);
  ++nodes_;
  const std::string_view key = child->name;
  return *(parent.children[key] = std::move(child));
}

Tree::Node* Tree::FindField(Node& parent, std::string_view name) {
  const size_t most = parent.parent == nullptr ? kMaxRootFields : kMaxNestedFields;
  if (nodes_ < kMaxNodes && parent.children.size() < most && name.size() <= kMaxNameBytes) {
    return &Child(parent, name);
  }
  const auto found = parent.children.find(name);
  return found == parent.children.end() ? nullptr : found->second.get();
}

inline void Tree::AddValue(Node& node, uint32_t slot, uint16_t rank, bson::Value value) {
  ++node.uses;
  if (node.skipped) return;
  bytes_ += kBytesPerValue;
  const bool nests = value.is(Type::kDocument) || value.is(Type::kArray);
  if (nests ? node.depth == kMaxDepth : value.bytes().size() > kMaxScalarBytes) {
    node.column.AddUnfit(slot, rank);
  } else if (!nests) {
    bytes_ += value.bytes().size();
    node.column.AddScalar(slot, rank, value);
  } else if (value.is(Type::kArray)) {
    AddArray(node, slot, rank, value.AsView());
  } else {
    AddFields(node, node.column.AddDocument(slot, rank), value.AsView());
  }
}

// A field keeps its rank while it can. So the ranks of fields that always come in one order soon
// stop changing, whichever are missing, and then take no space.
void Tree::AddFields(Node& node, uint32_t slot, bson::View document) {
  absl::InlinedVector<uint16_t, 16> others;
  Node** expected = &node.first;
  uint16_t least_rank = 0;
  for (const auto& [name, value] : document) {
    Node* field = *expected;
    if (field == nullptr || !SameBytes(field->name, name)) [[unlikely]] {
      field = FindField(node, name);
      if (field == nullptr) {
        if (others.size() < kMaxValueBytes) others.push_back(NameHash(name));
        continue;
      }
      *expected = field;
    }
    expected = &field->follower;
    if (std::exchange(field->last_slot, slot) == slot) [[unlikely]] {
      field->repeated = true;
      continue;
    }
    if (field->rank < least_rank || field->rank > node.children.size()) field->rank = least_rank;
    least_rank = field->rank + 1;
    AddValue(*field, slot, field->rank, value);
  }
  if (others.empty()) return;
  AddOthers(node, slot, {reinterpret_cast<const char*>(others.data()), 2 * others.size()});
}

void Tree::AddOthers(Node& node, uint32_t slot, std::string_view hashes) {
  Node& others = Child(node, kOthersName);
  ++others.uses;
  if (others.skipped) return;
  bytes_ += kBytesPerValue + hashes.size();
  if (kBinaryHeadBytes + hashes.size() > kMaxValueBytes) return others.column.AddUnfit(slot, 0);
  std::array<char, kMaxValueBytes> binary{static_cast<char>(hashes.size())};
  hashes.copy(&binary[kBinaryHeadBytes], hashes.size());
  others.column.AddScalar(slot, 0,
                          {Type::kBinary, {binary.data(), kBinaryHeadBytes + hashes.size()}});
}

void Tree::AddArray(Node& node, uint32_t slot, uint16_t rank, bson::View array) {
  uint32_t count = 0;
  for (const bson::Element& element : array) {
    if (count == kMaxElements || !SameBytes(element.name, ElementName(count++))) {
      return node.column.AddUnfit(slot, rank);
    }
  }
  uint32_t at = node.column.AddArray(slot, rank, count);
  if (count == 0) return;
  if (node.elements == nullptr) node.elements = &Child(node, kElementsName);
  for (const bson::Element& element : array) AddValue(*node.elements, at++, 0, element.value);
}

void Tree::NextGroup(uint32_t rows) {
  nodes_ = 0;
  bytes_ = 0;
  Reset(root_, rows / kRowsPerRareUse);
}

void Tree::Reset(Node& node, uint32_t least_uses) {
  absl::erase_if(node.children, [&](const auto& child) {
    return node.skipped || child.second->uses <= least_uses;
  });
  for (auto& [name, child] : node.children) Reset(*child, least_uses);
  // A column gives back its memory, or each could keep the most that it ever needed.
  node.column = {};
  node.follower = node.first = node.elements = nullptr;
  node.uses = 0;
  node.last_slot = UINT32_MAX;
  node.repeated = false;
  ++nodes_;
}

}  // namespace underway::column
