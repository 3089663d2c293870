#include "update/description.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/error.h"
#include "base/short_bytes.h"
#include "filter/path.h"
#include "update/edit_tree.h"

namespace underway::update {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using bson::View;
using Kind = PathChange::Kind;

// A set whose value is at an offset in the new document.
constexpr uint8_t kSetFromDocument = 0;
// An event must hold the description in one field.
constexpr size_t kMostWeight = bson::kMaxDocumentBytes - (1 << 20);
constexpr size_t kMostBytes = bson::kMaxDocumentBytes - 1024;
constexpr size_t kChangeWeight = 8;  // Besides its path and its value.
// The most that an event takes beyond that weight: for a removal, for a truncation, and for each
// part of a path in `disambiguatedPaths`.
constexpr size_t kRemovalExtra = 6, kTruncationExtra = 32, kPartExtra = 11;

// The fields of `container` from `element` on.
std::string_view From(const Element& element, View container) {
  if (element.value.missing()) return {};
  return {element.name.data() - 1, &container.bytes().back()};
}

// The offset of a field, or of the end, before which the two have the same fields.
size_t SkipSameFields(View old, View now) {
  constexpr size_t kFirstField = 4;
  const char* const start = old.bytes().data();
  const size_t most = std::min(old.bytes().size(), now.bytes().size());
  size_t same = kFirstField;
  while (same + 8 <= most && Load<uint64_t>(start + same) == Load<uint64_t>(&now.bytes()[same])) {
    same += 8;
  }
  size_t offset = kFirstField;
  for (const Element& field : old) {
    const size_t end = field.value.bytes().data() + field.value.bytes().size() - start;
    if (end > same) break;
    offset = end;
  }
  return offset;
}

bool IsContainer(Value value) { return value.is(Type::kDocument) || value.is(Type::kArray); }

bool FitsInPath(std::string_view name) {
  return !name.empty() && name[0] != '$' && std::ranges::count(name, '.') == 0;
}

bool IsNumeral(std::string_view name) {
  return std::ranges::all_of(name, [](char c) { return c >= '0' && c <= '9'; });
}

size_t CountChanged(View old, View now) {
  size_t changed = 0;
  for (auto a = old.begin(), b = now.begin(); a != old.end() && b != now.end(); ++a, ++b) {
    changed += a->value.Identical(b->value) ? 0 : 1;
  }
  return changed;
}

// A place in an EditTree. Without a node, no operator leads there.
struct Place {
  Place Child(std::string_view name) const {
    if (node == nullptr) return {};
    if (!ahead.empty()) {
      const auto [head, rest] = filter::SplitPath(ahead);
      return head == name ? Place{node, rest.value_or("")} : Place{};
    }
    auto child = node->edits_elements ? node->children.begin() : node->children.find(name);
    if (child == node->children.end()) child = node->children.find("$");
    return child == node->children.end() ? Place{} : Place{&child->second, child->second.through};
  }

  // Whether MongoDB names the parts that changed, rather than the whole value.
  bool EditsParts(View old, View now) const {
    if (node == nullptr || !ahead.empty()) return node != nullptr;
    if (!node->modifier) return !node->edits_elements || CountChanged(old, now) == 1;
    return node->modifier->appends && !old.empty() &&
           From(now.front(), now).starts_with(From(old.front(), old));
  }

  const EditNode* node = nullptr;
  std::string_view ahead;  // What is left of its `through`.
};

class Differ {
 public:
  Differ(View old, View now, bool by_operators)
      : root_(now),
        by_operators_(by_operators),
        most_weight_(std::min(kMostWeight, by_operators
                                               ? 4 * (old.bytes().size() + now.bytes().size())
                                               : now.bytes().size())) {}

  // This and Elements return false if the container must be given whole.
  bool Fields(View old, View now, Place place) {
    absl::flat_hash_set<std::string_view> removed;
    const size_t skipped = SkipSameFields(old, now);
    View::Iterator next(&now.bytes()[skipped]);
    bool just_changed = false;
    for (View::Iterator each(&old.bytes()[skipped]); each != old.end(); ++each) {
      const Element& field = *each;
      if (just_changed && From(field, old) == From(*next, now)) return true;
      const bool kept = next != now.end() && SameBytes(next->name, field.name);
      just_changed = !kept || !next->value.Identical(field.value);
      if (just_changed && !Field(field.name, field.value, kept ? next->value : Value(), place)) {
        return false;
      }
      if (kept) {
        ++next;
      } else {
        removed.insert(field.name);
      }
    }
    for (; next != now.end(); ++next) {
      // No set can move a field.
      if (removed.contains(next->name) || !Field(next->name, {}, next->value, place)) return false;
    }
    return true;
  }

  std::string Take() { return std::move(out_); }

 private:
  bool Elements(View old, View now, Place place) {
    auto before = old.begin();
    uint32_t index = 0;
    for (auto next = now.begin(); next != now.end(); ++index) {
      const Value was = before->value;
      const Value value = next->value;
      if (before != old.end()) ++before;
      ++next;
      if (value.Identical(was)) continue;
      const std::string name = std::to_string(index);
      const Place child = place.Child(name);
      const bool is_padding =
          by_operators_ && was.missing() && value.is(Type::kNull) && next != now.end() &&
          (!place.ahead.empty() || !place.node->modifier) && child.node == nullptr;
      if (!is_padding && !Part(name, false, was, value, child)) return false;
    }
    if (before == old.end()) return true;
    Begin(static_cast<uint8_t>(Kind::kTruncate));
    PutVarint(out_, index);
    return true;
  }

  bool Field(std::string_view name, Value old, Value now, Place parent) {
    const Place place = IsContainer(now) ? parent.Child(name) : Place();
    return FitsInPath(name) && Part(name, !path_.empty() && IsNumeral(name), old, now, place);
  }

  bool Part(std::string_view name, bool marked, Value old, Value now, Place place) {
    const size_t parent_size = path_.size();
    if (parent_size != 0) path_ += '.';
    if (marked) path_ += kFieldMark;
    path_ += name;
    if (now.missing()) {
      Begin(static_cast<uint8_t>(Kind::kRemove));
    } else if (!Descend(old, now, place)) {
      Begin(kSetFromDocument);
      PutFixed(out_, now.type());
      PutVarint(out_, now.bytes().data() - root_.bytes().data());
      weight_ += now.bytes().size();
    }
    path_.resize(parent_size);
    return weight_ <= most_weight_ && weight_ + extra_ <= kMostBytes;
  }

  bool Descend(Value old, Value now, Place place) {
    if (old.type() != now.type() || !IsContainer(now) ||
        (by_operators_ && !place.EditsParts(old.AsView(), now.AsView()))) {
      return false;
    }
    const size_t size = out_.size();
    const size_t weight = weight_, extra = extra_;
    const bool told = now.is(Type::kArray) ? Elements(old.AsView(), now.AsView(), place)
                                           : Fields(old.AsView(), now.AsView(), place);
    const size_t whole = kChangeWeight + path_.size() + now.bytes().size();
    if (told && (by_operators_ || weight_ - weight < whole)) return true;
    out_.resize(size);
    weight_ = weight;
    extra_ = extra;
    return false;
  }

  void Begin(uint8_t kind) {
    PutFixed(out_, kind);
    PutBytes(out_, path_);
    weight_ += kChangeWeight + path_.size();
    if (kind == static_cast<uint8_t>(Kind::kRemove)) extra_ += kRemovalExtra;
    if (kind == static_cast<uint8_t>(Kind::kTruncate)) extra_ += kTruncationExtra;
    if (path_.find(kFieldMark) == std::string::npos) return;
    extra_ += kChangeWeight + 2 * path_.size() + kPartExtra * (std::ranges::count(path_, '.') + 1);
  }

  const View root_;
  const bool by_operators_;
  const size_t most_weight_;
  std::string path_;
  std::string out_;
  size_t weight_ = 0;  // About the size of the changes so far in an event.
  size_t extra_ = 0;   // With this, at least their size in an expanded event.
};

Value ValueAt(View document, Type type, uint64_t offset) {
  Reader rest(document.bytes());
  rest.Take(offset);
  return {type, rest.Take(bson::ValueSize(type, rest.rest().data()))};
}

void PutChange(std::string& out, const PathChange& change) {
  PutFixed(out, change.kind);
  PutBytes(out, change.path);
  if (change.kind == Kind::kTruncate) PutVarint(out, change.size);
  if (change.kind != Kind::kSet) return;
  PutFixed(out, change.value.type());
  PutBytes(out, change.value.bytes());
}

}  // namespace

std::optional<std::string> Describe(View old, View now, const EditNode* operators) {
  Differ differ(old, now, operators != nullptr);
  return differ.Fields(old, now, {operators}) ? std::optional(differ.Take()) : std::nullopt;
}

std::string WithValues(std::string_view description, View now) {
  std::string out;
  ForEachChange(description, now, [&](const PathChange& change) { PutChange(out, change); });
  return out;
}

std::string WithValues(bson::Overlay overlay) {
  std::string out;
  overlay.ForEachReplaced([&](const Element& field) {
    PutChange(out, {field.value.missing() ? Kind::kRemove : Kind::kSet, field.name, field.value});
  });
  return out;
}

void ForEachChange(std::string_view description, View now,
                   absl::FunctionRef<void(const PathChange&)> visit) {
  for (Reader in(description); !in.done();) {
    const auto kind = in.Fixed<uint8_t>();
    PathChange change{kind == kSetFromDocument ? Kind::kSet : static_cast<Kind>(kind), in.Bytes()};
    if (change.kind == Kind::kTruncate) change.size = static_cast<uint32_t>(in.Varint());
    if (change.kind == Kind::kSet) {
      const auto type = in.Fixed<Type>();
      change.value =
          kind == kSetFromDocument ? ValueAt(now, type, in.Varint()) : Value(type, in.Bytes());
    }
    visit(change);
  }
}

}  // namespace underway::update
