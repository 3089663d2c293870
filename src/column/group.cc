#include "column/group.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "column/format.h"

namespace underway::column {
namespace {

using bson::Type;
using Node = Group::Node;

bool AppendContents(const Node& node, Slot slot, ByteBuffer& out);

bool AppendElement(std::string_view name, const Node& node, Slot slot, ByteBuffer& out) {
  const bool nests = slot.type == Type::kDocument || slot.type == Type::kArray;
  const size_t start = out.size();
  out.resize(start + name.size() + 2 + (nests ? 0 : slot.size));
  char* at = out.data() + start;
  *at = static_cast<char>(slot.type);
  at = CopyBytes(at + 1, name);
  *at = '\0';
  if (nests) return AppendContents(node, slot, out);
  CopyBytes(at + 1, node.column.scalar(slot).bytes());
  return slot.type != kUnfit;
}

bool AppendField(const Node& field, uint32_t document, ByteBuffer& out) {
  const Slot slot = field.column.slots[document];
  return slot.type == Type::kMissing || AppendElement(field.name, field, slot, out);
}

bool AppendFields(const Node& node, uint32_t document, ByteBuffer& out) {
  const auto rank = [document](const Node& field) { return field.column.slots[document].rank; };
  bool in_order = true;
  int last = -1;
  for (const Node& field : node.fields) {
    if (field.column.slots[document].type == Type::kMissing) continue;
    in_order = in_order && rank(field) > last;
    last = rank(field);
  }
  const auto append = [&](const Node& field) { return AppendField(field, document, out); };
  if (in_order) return std::ranges::all_of(node.fields, append);
  absl::InlinedVector<std::reference_wrapper<const Node>, 16> sorted(node.fields.begin(),
                                                                     node.fields.end());
  std::ranges::sort(sorted, {}, rank);
  return std::ranges::all_of(sorted, append);
}

bool AppendContents(const Node& node, Slot slot, ByteBuffer& out) {
  const size_t start = out.size();
  out.resize(start + sizeof(uint32_t));
  if (slot.type == Type::kDocument) {
    if (!AppendFields(node, slot.at, out)) return false;
  } else {
    for (uint8_t i = 0; i < slot.size; ++i) {
      const Node& elements = *node.elements;
      if (!AppendElement(ElementName(i), elements, elements.column.slots[slot.at + i], out)) {
        return false;
      }
    }
  }
  out.push_back('\0');
  StoreAt(out.data() + start, static_cast<uint32_t>(out.size() - start));
  return true;
}

// Puts the fields in the order that most documents are likely to have.
void Arrange(Node& node) {
  const auto last_rank = [](const Node& field) {
    const std::vector<Slot>& slots = field.column.slots;
    const auto used = std::find_if(slots.rbegin(), slots.rend(),
                                   [](Slot slot) { return slot.type != Type::kMissing; });
    return used == slots.rend() ? 0 : used->rank;
  };
  std::ranges::sort(node.fields, {}, last_rank);
  for (Node& field : node.fields) Arrange(field);
  if (node.elements) Arrange(*node.elements);
}

}  // namespace

Group::Group(Keys keys, Node root, const Paths& paths)
    : keys_(std::move(keys)), root_(std::move(root)), ways_(paths.size()) {
  if (const auto found = std::ranges::find(root_.fields, kChecksumName, &Node::name);
      found != root_.fields.end()) {
    checksums_ = std::move(found->column);
    root_.fields.erase(found);
  }
  Arrange(root_);
  for (size_t i = 0; i < paths.size(); ++i) {
    const Node* node = &root_;
    for (const std::string& part : paths[i]) {
      const auto field = std::ranges::find(node->fields, part, &Node::name);
      if (field == node->fields.end()) break;
      node = &*field;
      ways_[i].columns.push_back(&node->column);
    }
    ways_[i].whole = ways_[i].columns.size() == paths[i].size();
  }
}

bool Group::Assemble(uint32_t row, ByteBuffer& out) const {
  out.clear();
  const Slot slot = root_.column.slots[row];
  return slot.type != kUnfit && AppendContents(root_, slot, out);
}

std::optional<bool> Group::Plain(uint32_t row, std::span<PlainValue> out) const {
  const Slot top = root_.column.slots[row];
  PlainValue* plain = out.data();
  for (const Way& way : ways_) {
    Slot slot = top;
    size_t depth = 0;
    for (; depth < way.columns.size() && slot.type == Type::kDocument; ++depth) {
      slot = way.columns[depth]->slots[slot.at];
      if (depth == 0) plain->rank = slot.rank;
    }
    if (slot.type == kUnfit) return std::nullopt;
    const bool arrived = way.whole && depth == way.columns.size();
    if (slot.type == Type::kArray || (arrived && slot.type == Type::kDocument)) return false;
    (plain++)->value = arrived ? way.columns.back()->scalar(slot) : bson::Value();
  }
  return true;
}

std::optional<uint32_t> Group::checksum(uint32_t row) const {
  if (!checksums_) return std::nullopt;
  return checksums_->scalar(checksums_->slots[root_.column.slots[row].at]).AsInt32();
}

}  // namespace underway::column
