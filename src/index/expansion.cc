#include "index/expansion.h"

#include "expr/path.h"
#include "filter/path.h"
#include "index/marks.h"

namespace underway::index {
namespace {

using bson::Type;
using bson::Value;

// Its address tells it from a document's own undefined.
constexpr char kNoBytes[] = "";
constexpr Value kEmptyArrayKey(Type::kUndefined, kNoBytes);
// Bounds the work of repeats: moves of one field by one element. Any one array takes fewer. Only
// combinations past kMaxKeysPerDocument count, so that stored entries stay those of their document.
constexpr size_t kMaxRepeatSteps = 16'000'000;
constexpr size_t kStepBytes = 16;
constexpr size_t kMinKeptParentBytes = 256;

bool IsAt(const Slot& slot, Value array) {
  return !slot.settled && slot.value.is(Type::kArray) &&
         slot.value.bytes().data() == array.bytes().data();
}

}  // namespace

ArrayExpansion::ArrayExpansion(std::span<const KeyField> fields, std::vector<Slot>& slots,
                               Operation* op)
    : slots_(slots), width_(fields.size()), op_(op) {
  for (size_t i = 0; i < width_; ++i) {
    if (fields[i].dotted()) slots_[i].rest = fields[i].path.substr(fields[i].head.size() + 1);
  }
  FindArray(0);
}

Unindexable ArrayExpansion::Run(Visit visit) {
  steps_ = combinations_ = 0;
  unindexable_ = Unindexable::kNo;
  children_.clear();
  Expand(Push(0), visit);
  return unindexable_;
}

void ArrayExpansion::Tick() {
  const auto ticks = static_cast<int64_t>(std::exchange(uncharged_, 0) / kBytesPerTick);
  if (op_ != nullptr) op_->Tick(ticks);
}

void ArrayExpansion::Expand(size_t frame, Visit visit) {
  Charge(width_ * kStepBytes);
  if (combinations_ > kMaxKeysPerDocument) steps_ += width_;
  if (steps_ > kMaxRepeatSteps) {
    unindexable_ = Unindexable::kTooManyKeys;
    return;
  }
  const Value array = FindArray(frame);
  if (failed()) return;
  if (array.missing()) {
    ++combinations_;
    for (size_t i = 0; i < width_; ++i) {
      const Value value = slots_[frame + i].value;
      if (value.bytes().data() != kNoBytes) marks_ |= MarksOf(value, i);
    }
    if (!visit(std::span(slots_).subspan(frame, width_))) unindexable_ = Unindexable::kTooManyKeys;
    return;
  }
  if (!TakePositions(frame, array)) return Expand(frame, visit);
  if (array.AsView().empty()) return Enter(frame, array, kEmptyArrayKey, visit);
  for (const bson::Element& element : array.AsView()) {
    if (failed()) return;
    Enter(frame, array, element.value, visit);
  }
}

// Follows each path until it ends or meets an array, and returns that array.
Value ArrayExpansion::FindArray(size_t frame) {
  Value array;
  for (size_t i = 0; i < width_; ++i) {
    Slot& slot = slots_[frame + i];
    while (slot.rest && slot.value.is(Type::kDocument)) {
      const auto [head, rest] = filter::SplitPath(*slot.rest);
      slot = {.value = Child(slot.value, head), .rest = rest};
    }
    if (slot.settled || !slot.value.is(Type::kArray)) {
      if (slot.rest) slot = {};
      continue;
    }
    multikey_ |= 1U << i;
    if ((entered_ >> i & 1) != 0) marks_ |= BitOf(Mark::kInnerArray, i);
    if (!array.missing() && !IsAt(slot, array)) unindexable_ = Unindexable::kParallelArrays;
    array = slot.value;
  }
  return array;
}

// Moves on each field whose path names a position in the array. Tells whether any is left there.
bool ArrayExpansion::TakePositions(size_t frame, Value array) {
  bool left = false;
  bool moved = false;
  for (Slot& slot : std::span(slots_).subspan(frame, width_)) {
    if (!IsAt(slot, array)) continue;
    const auto [head, rest] = filter::SplitPath(slot.rest.value_or(""));
    const Value element = expr::ParseIndex(head) ? Child(array, head) : Value();
    left = left || element.missing();
    if (element.missing()) continue;
    moved = true;
    const bool empty = !rest && element.is(Type::kArray) && element.AsView().empty();
    slot = {.value = empty ? kEmptyArrayKey : element, .rest = rest, .settled = !rest};
  }
  revisits_ = revisits_ || (left && moved);
  return left;
}

// Copies a frame to the next, and returns that.
size_t ArrayExpansion::Push(size_t frame) {
  const size_t next = frame + width_;
  if (slots_.size() < next + width_) slots_.resize(next + width_);
  for (size_t i = 0; i < width_; ++i) slots_[next + i] = slots_[frame + i];
  return next;
}

// Moves every field that is at the array on to one of its elements.
void ArrayExpansion::Enter(size_t frame, Value array, Value element, Visit visit) {
  const size_t next = Push(frame);
  const uint32_t outer = entered_;
  for (size_t i = 0; i < width_; ++i) {
    Slot& slot = slots_[next + i];
    if (!IsAt(slot, array)) continue;
    entered_ |= 1U << i;
    slot.value = element;
    slot.settled = !slot.rest || !element.is(Type::kDocument);
  }
  Expand(next, visit);
  entered_ = outer;
}

// A document's field, or an array's element.
Value ArrayExpansion::Child(Value parent, std::string_view part) {
  const auto find = [&] {
    Charge(parent.bytes().size() / 8);
    return parent.is(Type::kArray) ? AtPosition(parent.AsView(), part) : parent.AsView()[part];
  };
  if (!revisits_ || parent.bytes().size() < kMinKeptParentBytes) return find();
  const auto [kept, fresh] = children_.try_emplace({parent.bytes().data(), part.data()});
  if (fresh) kept->second = find();
  return kept->second;
}

Value ArrayExpansion::AtPosition(bson::View array, std::string_view part) {
  const std::optional<size_t> position = expr::ParseIndex(part);
  Value found;
  bool also_a_name = false;
  size_t index = 0;
  for (const auto& [name, value] : array) {
    if (index++ == position) found = value;
    also_a_name = also_a_name || (value.is(Type::kDocument) && !value.AsView()[part].missing());
  }
  if (!found.missing() && also_a_name) unindexable_ = Unindexable::kAmbiguousPosition;
  return found;
}

}  // namespace underway::index
