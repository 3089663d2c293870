#include "store/columns/expansion.h"

#include <array>

#include "index/marks.h"
#include "index/spec.h"

namespace underway::store {

using bson::Type;

bool ColumnExpansion::Run(const column::Group& group, uint32_t row, size_t first, size_t width) {
  width_ = width;
  multikey_ = marks_ = 0;
  values_.clear();
  std::array<Place, index::kMaxFields> places;
  for (size_t i = 0; i < width; ++i) places[i] = {group.roots()[first + i], group.top(row)};
  return Expand(places.data(), 0, 0) && multikey_ != 0;
}

bool ColumnExpansion::Expand(Place* places, uint32_t entered, uint32_t emptied) {
  const size_t width = width_;
  const Place* array = nullptr;
  uint32_t here = 0;  // The fields that are at it.
  for (size_t i = 0; i < width; ++i) {
    Place& place = places[i];
    place.Follow();
    if (place.slot.type == column::kUnfit || place.slot.type == Type::kDocument) return false;
    if (place.slot.type != Type::kArray) continue;
    const bool parallel = array != nullptr && array->step->slots != place.step->slots;
    if (parallel || place.step->element == nullptr) return false;
    array = &place;
    here |= 1U << i;
    if ((entered >> i & 1) != 0) marks_ |= BitOf(index::Mark::kInnerArray, i);
  }
  multikey_ |= here;
  if (array == nullptr) {
    for (size_t i = 0; i < width; ++i) {
      values_.emplace_back().value = places[i].step->value(places[i].slot);
      if ((emptied >> i & 1) == 0) marks_ |= index::MarksOf(values_.back().value, i);
    }
    return true;
  }
  // An empty array counts as one undefined element.
  const column::Slot elements = array->slot;
  std::array<Place, index::kMaxFields> next;
  for (uint32_t position = 0; position == 0 || position < elements.size; ++position) {
    for (size_t i = 0; i < width; ++i) {
      Place& place = next[i] = places[i];
      if (place.slot.type != Type::kArray) continue;
      if (elements.size == 0) {
        place.slot = {.type = Type::kUndefined};
        continue;
      }
      place.step = place.step->element;
      place.slot = (*place.step)[elements.at + position];
      // A path does not lead through an array in an array.
      if (place.slot.type == Type::kArray && !place.step->last) place.slot = {};
    }
    if (!Expand(next.data(), entered | here, emptied | (elements.size == 0 ? here : 0)))
      return false;
  }
  return true;
}

}  // namespace underway::store
