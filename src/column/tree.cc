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
constexpr uint32_t kMaxElementsPerDocument = 4096;
constexpr size_t kMaxScalarBytes = 160;  // Longer values are prose or payload.
constexpr size_t kBinaryHeadBytes = 5;
constexpr uint32_t kRowsPerRareUse = 128;
constexpr uint32_t kRowsPerCommonUse = 16;
constexpr uint64_t kMaxGroupBytes = 8 << 20;
constexpr uint64_t kMaxColumnBytes = 1 << 20;
constexpr uint64_t kBytesPerMeasurement = 256 << 10;

// A column that is too large counts as a whole group.
uint64_t HeldBytes(const Tree::Node& node) {
  uint64_t bytes = node.column.held_bytes();
  if (bytes > kMaxColumnBytes) return kMaxGroupBytes;
  for (const auto& [name, child] : node.children) bytes += HeldBytes(*child);
  return bytes;
}

}  // namespace

Tree::Node::Node(std::string_view name, int depth) : depth(depth), name(name) {
  name.copy(reinterpret_cast<char*>(head.data()), sizeof head);
  std::memset(head_mask.data(), 0xff, std::min(name.size() + 1, sizeof head));
}

inline bool Tree::Node::IsNamed(const char* text, size_t room) const {
  if (room < sizeof head || name.size() >= sizeof head) [[unlikely]] {
    return name.size() < room &&
           SameBytes({text, name.size() + 1}, {name.c_str(), name.size() + 1});
  }
  return (((Load<uint64_t>(text) ^ head[0]) & head_mask[0]) |
          ((Load<uint64_t>(text + sizeof(uint64_t)) ^ head[1]) & head_mask[1])) == 0;
}

Tree::Node& Tree::Child(Node& parent, std::string_view name) {
  if (const auto found = parent.children.find(name); found != parent.children.end()) {
    return *found->second;
  }
  auto child = std::make_unique<Node>(name, parent.depth + 1);
  child->id = &parent == &root_ && name == kIdName;
  ++nodes_;
  const std::string_view key = child->name;
  return *(parent.children[key] = std::move(child));
}

Tree::Node* Tree::FindField(Node& parent, std::string_view name) {
  const size_t most = parent.depth == 0 ? kMaxRootFields : kMaxNestedFields;
  if (nodes_ < kMaxNodes && parent.children.size() < most && name.size() <= kMaxNameBytes) {
    return &Child(parent, name);
  }
  const auto found = parent.children.find(name);
  return found == parent.children.end() ? nullptr : found->second.get();
}

// Returns the end of the value. Every compaction runs this for each value, so it branches on the
// type only once.
[[gnu::always_inline]] inline const char* Tree::AddValue(Node& node, uint32_t slot, uint16_t rank,
                                                         Type type, const char* value) {
  ++node.uses;
  if (node.skipped || node.id) {
    const size_t size = bson::ValueSize(type, value);
    if (node.skipped) node.column.AddUnfit(slot, rank);
    if (node.skipped || (size <= kMaxScalarBytes &&
                         node.column.AddInKey(slot, rank, {type, {value, size}}, key_))) {
      return value + size;
    }
  }
  if (type == Type::kString) {
    const uint32_t size = Load<uint32_t>(value);
    if (size <= kMaxScalarBytes) {
      node.column.AddString(slot, rank, {value + sizeof size, size - 1});
    } else {
      node.column.AddUnfit(slot, rank);
    }
    return value + sizeof size + size;
  }
  if (type == Type::kInt32) {
    node.column.AddNumber(slot, rank, type, Load<int32_t>(value));
    return value + sizeof(int32_t);
  }
  if (type == Type::kInt64 || type == Type::kDate || type == Type::kTimestamp) {
    node.column.AddNumber(slot, rank, type, Load<int64_t>(value));
    return value + sizeof(int64_t);
  }
  if (type == Type::kDocument || type == Type::kArray) {
    AddNested(node, slot, rank, type, value);
    return value + Load<uint32_t>(value);
  }
  const size_t size = bson::ValueSize(type, value);
  if (size <= kMaxScalarBytes) {
    node.column.AddScalar(slot, rank, {type, {value, size}});
  } else {
    node.column.AddUnfit(slot, rank);
  }
  return value + size;
}

inline void Tree::AddNested(Node& node, uint32_t slot, uint16_t rank, Type type,
                            const char* value) {
  if (node.depth == kMaxDepth) return node.column.AddUnfit(slot, rank);
  if (type == Type::kArray) return AddArray(node, slot, rank, value);
  AddFields(node, node.column.AddDocument(slot, rank), value);
}

void Tree::Add(uint32_t row, std::string_view key, bson::View document) {
  ++root_.uses;
  key_ = key;
  end_ = document.bytes().data() + document.bytes().size();
  elements_left_ = kMaxElementsPerDocument;
  const uint32_t slot = root_.column.AddDocument(row, 0);
  AddFields(root_, slot, document.bytes().data());

  if (checksums_ == nullptr) checksums_ = &Child(root_, kChecksumName);
  ++checksums_->uses;
  checksums_->column.AddNumber(slot, 0, Type::kInt32,
                               static_cast<int32_t>(DocumentChecksum(document)));
  unmeasured_bytes_ += document.bytes().size();
  if (unmeasured_bytes_ < kBytesPerMeasurement) return;
  full_ = HeldBytes(root_) >= kMaxGroupBytes;
  unmeasured_bytes_ = 0;
}

// A field keeps its rank while it can. So the ranks of fields that always come in one order soon
// stop changing, whichever are missing, and then take no space.
void Tree::AddFields(Node& node, uint32_t slot, const char* document) {
  absl::InlinedVector<uint16_t, 16> others;
  Node** expected = &node.first;
  uint16_t least_rank = 0;
  for (const char* at = document + sizeof(uint32_t); *at != '\0';) {
    const auto type = static_cast<Type>(*at++);
    Node* field = *expected;
    if (field == nullptr || !field->IsNamed(at, end_ - at)) [[unlikely]] {
      const std::string_view name(at);
      field = FindField(node, name);
      if (field == nullptr) {
        if (others.size() < kMaxValueBytes) others.push_back(NameHash(name));
        at += name.size() + 1 + bson::ValueSize(type, at + name.size() + 1);
        continue;
      }
      *expected = field;
    }
    expected = &field->follower;
    at += field->name.size() + 1;
    if (std::exchange(field->last_slot, slot) == slot) [[unlikely]] {
      field->repeated = true;
      at += bson::ValueSize(type, at);
      continue;
    }
    if (field->rank < least_rank || field->rank > node.children.size()) [[unlikely]] {
      field->rank = least_rank;
    }
    least_rank = field->rank + 1;
    at = AddValue(*field, slot, field->rank, type, at);
  }
  if (others.empty()) return;
  AddOthers(node, slot, {reinterpret_cast<const char*>(others.data()), 2 * others.size()});
}

void Tree::AddOthers(Node& node, uint32_t slot, std::string_view hashes) {
  Node& others = Child(node, kOthersName);
  ++others.uses;
  if (others.skipped || kBinaryHeadBytes + hashes.size() > kMaxValueBytes) {
    return others.column.AddUnfit(slot, 0);
  }
  std::array<char, kMaxValueBytes> binary{static_cast<char>(hashes.size())};
  hashes.copy(&binary[kBinaryHeadBytes], hashes.size());
  others.column.AddScalar(slot, 0,
                          {Type::kBinary, {binary.data(), kBinaryHeadBytes + hashes.size()}});
}

void Tree::AddArray(Node& node, uint32_t slot, uint16_t rank, const char* array) {
  const uint32_t first = node.column.next_element();
  const char* at = array + sizeof(uint32_t);
  uint32_t count = 0;
  for (; *at != '\0' && count < kMaxElements && elements_left_ > 0; ++count) {
    const std::string_view name = ElementName(count);
    size_t same = 0;
    while (same < name.size() && at[1 + same] == name[same]) ++same;
    if (same < name.size() || at[1 + same] != '\0') break;
    --elements_left_;
    if (node.elements == nullptr) node.elements = &Child(node, kElementsName);
    at = AddValue(*node.elements, first + count, 0, static_cast<Type>(*at), at + same + 2);
  }
  node.column.AddArray(slot, rank, count, /*whole=*/*at == '\0');
}

void Tree::NextGroup(uint32_t rows) {
  checksums_ = nullptr;
  full_ = false;
  nodes_ = 0;
  Reset(root_, rows);
}

void Tree::Reset(Node& node, uint32_t rows) {
  // Where fields have found no room, only common ones keep theirs.
  const auto others = node.children.find(kOthersName);
  const bool crowded = others != node.children.end() && others->second->uses != 0;
  const uint32_t least_uses = rows / (crowded ? kRowsPerCommonUse : kRowsPerRareUse);
  absl::erase_if(node.children, [&](const auto& child) {
    return node.skipped || child.second->uses <= least_uses;
  });
  for (auto& [name, child] : node.children) Reset(*child, rows);
  node.column.Clear();
  node.follower = node.first = node.elements = nullptr;
  node.uses = 0;
  node.last_slot = UINT32_MAX;
  node.repeated = false;
  ++nodes_;
}

}  // namespace underway::column
