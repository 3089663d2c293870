#include "index/keys.h"

#include <algorithm>
#include <span>

#include "base/operation.h"
#include "bson/builder.h"
#include "bson/compare.h"
#include "bson/key.h"
#include "expr/path.h"
#include "filter/path.h"
#include "index/hint.h"
#include "index/spec.h"

namespace underway::index {
namespace {

using bson::Type;
using bson::Value;

constexpr Value kEmptyArrayKey(Type::kUndefined, "");
// Bounds the work of keys that are not kept. It is more than any one array has elements.
constexpr size_t kMaxCombinations = 10'000'000;

KeyField ParseField(const bson::Element& element) {
  auto [head, rest] = filter::SplitPath(element.name);
  KeyField field{.path = element.name, .head = head, .descending = IsDescending(element.value)};
  while (rest) {
    const filter::PathSplit next = filter::SplitPath(*rest);
    field.positional = field.positional || expr::ParseIndex(next.head);
    rest = next.rest;
  }
  return field;
}

bool IsAt(const Slot& slot, Value array) {
  return !slot.settled && slot.value.is(Type::kArray) &&
         slot.value.bytes().data() == array.bytes().data();
}

// A request's limits must not cut the keys of a document short.
bool MatchesWithoutLimits(const filter::Filter& filter, bson::View document) {
  Operation unlimited;
  const Operation::Scope scope(unlimited);
  return filter.Matches(document);
}

}  // namespace

// Follows dotted paths, and makes a key for each element of an array. Fields that pass through the
// same array move through it together. Fields that reach different arrays make the document
// unindexable, as their keys would multiply.
//
// The slots form a stack, with one frame of a slot for each field for each array entered.
class ArrayExpansion {
 public:
  ArrayExpansion(const KeyGenerator& generator, Keys& out)
      : generator_(generator), out_(out), slots_(out.slots_), width_(generator.fields_.size()) {}

  void Run() {
    for (size_t i = 0; i < width_; ++i) {
      const KeyField& field = generator_.fields_[i];
      if (field.dotted()) slots_[i].rest = field.path.substr(field.head.size() + 1);
    }
    Expand(0);
    if (failed()) return out_.spans_.clear();
    const auto bytes = [&](Keys::Span span) { return out_.At(span); };
    std::ranges::sort(out_.spans_, {}, bytes);
    out_.spans_.erase(std::ranges::unique(out_.spans_, {}, bytes).begin(), out_.spans_.end());
    if (out_.multikey_ != 0) out_.hint_ = out_.size() > 1 ? kSeveralKeys : kReadDocument;
  }

 private:
  bool failed() const { return out_.unindexable_ != Unindexable::kNo; }

  void Expand(size_t frame) {
    const Value array = FindArray(frame);
    if (failed()) return;
    if (array.missing()) return Emit(frame);
    if (!TakePositions(frame, array)) return Expand(frame);
    if (array.AsView().empty()) return Enter(frame, array, kEmptyArrayKey);
    for (const bson::Element& element : array.AsView()) {
      if (failed()) return;
      Enter(frame, array, element.value);
    }
  }

  // Follows each path until it ends or meets an array, and returns that array.
  Value FindArray(size_t frame) {
    Value array;
    for (size_t i = 0; i < width_; ++i) {
      Slot& slot = slots_[frame + i];
      while (slot.rest && slot.value.is(Type::kDocument)) {
        const auto [head, rest] = filter::SplitPath(*slot.rest);
        slot = {.value = slot.value.AsView()[head], .rest = rest};
      }
      if (slot.settled || !slot.value.is(Type::kArray)) {
        if (slot.rest) slot = {};
        continue;
      }
      out_.multikey_ |= 1U << i;
      if (!array.missing() && !IsAt(slot, array)) out_.unindexable_ = Unindexable::kParallelArrays;
      array = slot.value;
    }
    return array;
  }

  // Moves on each field whose path names a position in the array. Tells whether any is left there.
  bool TakePositions(size_t frame, Value array) {
    bool left = false;
    for (Slot& slot : std::span(slots_).subspan(frame, width_)) {
      if (!IsAt(slot, array)) continue;
      const auto [head, rest] = filter::SplitPath(slot.rest.value_or(""));
      const Value element = AtPosition(array.AsView(), head);
      left = left || element.missing();
      if (element.missing()) continue;
      const bool empty = !rest && element.is(Type::kArray) && element.AsView().empty();
      slot = {.value = empty ? kEmptyArrayKey : element, .rest = rest, .settled = !rest};
    }
    return left;
  }

  // Moves every field that is at the array on to one of its elements.
  void Enter(size_t frame, Value array, Value element) {
    const size_t next = frame + width_;
    slots_.resize(next + width_);
    for (size_t i = 0; i < width_; ++i) {
      Slot& slot = slots_[next + i] = slots_[frame + i];
      if (!IsAt(slot, array)) continue;
      slot.value = element;
      slot.settled = !slot.rest || !element.is(Type::kDocument);
    }
    Expand(next);
  }

  Value AtPosition(bson::View array, std::string_view part) {
    const std::optional<size_t> position = expr::ParseIndex(part);
    if (!position) return {};
    Value found;
    bool also_a_name = false;
    size_t index = 0;
    for (const auto& [name, value] : array) {
      if (index++ == *position) found = value;
      also_a_name = also_a_name || (value.is(Type::kDocument) && !value.AsView()[part].missing());
    }
    if (!found.missing() && also_a_name) out_.unindexable_ = Unindexable::kAmbiguousPosition;
    return found;
  }

  void Emit(size_t frame) {
    generator_.Emit(&slots_[frame], out_);
    if (generator_.least_only_ && out_.size() == 2) {
      if (out_[1] < out_[0]) {
        std::memmove(out_.bytes_.data(), out_[1].data(), out_[1].size());
        out_.spans_[0].size = out_.spans_[1].size;
      }
      out_.spans_.pop_back();
      out_.bytes_.resize(out_.spans_[0].size);
    }
    if (++combinations_ > kMaxCombinations || out_.size() > kMaxKeysPerDocument ||
        out_.bytes_.size() > kMaxKeyBytesPerDocument) {
      out_.unindexable_ = Unindexable::kTooManyKeys;
    }
  }

  const KeyGenerator& generator_;
  Keys& out_;
  std::vector<Slot>& slots_;
  const size_t width_;
  size_t combinations_ = 0;
};

Error UnindexableError(Unindexable why, std::string_view index_name) {
  switch (why) {
    case Unindexable::kParallelArrays:
      return {Code::kCannotIndexParallelArrays,
              fmt::format("cannot index parallel arrays in index {}", index_name)};
    case Unindexable::kTooManyKeys:
      return {Code::kBadValue,
              fmt::format("a document may have at most {} keys, of {} MiB in all, in index {}",
                          kMaxKeysPerDocument, kMaxKeyBytesPerDocument >> 20, index_name)};
    case Unindexable::kAmbiguousPosition:
      return {Code{16746}, fmt::format("a number in a path of index {} names both an array's "
                                       "position and a field of one of its elements",
                                       index_name)};
    case Unindexable::kNo:
      break;
  }
  UNREACHABLE();
}

KeyGenerator::KeyGenerator(bson::View pattern)
    : pattern_(std::make_shared<const bson::Document>(pattern)) {
  for (const bson::Element& element : *pattern_) fields_.push_back(ParseField(element));
  CHECK(fields_.size() <= kMaxFields);
  dotted_ = std::ranges::any_of(fields_, &KeyField::dotted);
}

KeyGenerator::KeyGenerator(const catalog::IndexSpec& spec) : KeyGenerator(spec.key.view()) {
  least_only_ = false;
  sparse_ = spec.sparse;
  if (spec.partial_filter) {
    partial_spec_ = std::make_shared<const bson::Document>(*spec.partial_filter);
    partial_ = filter::Filter::Parse(*partial_spec_);
  }
}

// One pass over the document, which stops at the last field needed. Tells whether one is an array.
bool KeyGenerator::FindHeads(bson::View document, std::vector<Slot>& slots) const {
  const size_t width = fields_.size();
  slots.assign(width, Slot());
  uint8_t found = 0;
  bool array = false;
  for (const auto& [name, value] : document) {
    for (size_t i = 0; i < width; ++i) {
      if (!SameBytes(name, fields_[i].head) || !slots[i].value.missing()) continue;
      slots[i].value = value;
      slots[i].order = found++;
      array = array || value.is(Type::kArray);
    }
    if (found == width) break;
  }
  return array;
}

void KeyGenerator::Emit(const Slot* slots, Keys& out) const {
  const auto missing = [](const Slot& slot) { return slot.value.missing(); };
  if (sparse_ && std::all_of(slots, slots + fields_.size(), missing)) return;
  const size_t start = out.bytes_.size();
  for (size_t i = 0; i < fields_.size(); ++i) {
    bson::AppendKey(out.bytes_, slots[i].value, fields_[i].descending);
  }
  out.spans_.push_back(
      {static_cast<uint32_t>(start), static_cast<uint32_t>(out.bytes_.size() - start)});
}

void KeyGenerator::Generate(bson::View document, Keys& out) const {
  out.bytes_.clear();
  out.spans_.clear();
  out.hint_.clear();
  out.multikey_ = 0;
  out.unindexable_ = Unindexable::kNo;
  if (partial_spec_ && !MatchesWithoutLimits(partial_, document)) return;
  if (FindHeads(document, out.slots_) || dotted_) return ArrayExpansion(*this, out).Run();
  Emit(out.slots_.data(), out);
  if (!least_only_) WriteHint(out.slots_, out.hint_);
}

bson::Document KeyGenerator::KeyValues(bson::View document, std::string_view key) const {
  bson::Builder out;
  for (const KeyField& field : fields_) {
    const bson::OwnedValue decoded = bson::TakeKey(key, field.descending);
    Value original = decoded;
    filter::PathWalk(filter::Leaf::kElementsAndWhole, [&](Value value) {
      if (value.missing() || Compare(value, decoded) != 0) return false;
      original = value;
      return true;
    }).Any(document, field.path);
    out.Add(field.path, original);
  }
  return out.Finish();
}

bson::Document KeyGenerator::KeyValues(std::string_view key) const { return KeyValues({}, key); }

size_t KeyGenerator::KeySize(std::string_view bytes) const {
  size_t size = 0;
  for (const KeyField& field : fields_) size += bson::KeySize(bytes.substr(size), field.descending);
  return size;
}

}  // namespace underway::index
