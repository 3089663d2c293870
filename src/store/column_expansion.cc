#include "store/column_expansion.h"

#include <array>

#include "index/spec.h"

namespace underway::store {

using bson::Type;

bool ColumnExpansion::Run(const column::Group& group, uint32_t row, size_t first, size_t width) {
  width_ = width;
  multikey_ = 0;
  values_.clear();
  std::array<Place, index::kMaxFields> places;
  for (size_t i = 0; i < width; ++i) places[i] = {group.roots()[first + i], group.top(row)};
  return Expand(places.data()) && multikey_ != 0;
}

bool ColumnExpansion::Expand(Place* places) {
  const size_t width = width_;
  const Place* array = nullptr;
  for (size_t i = 0; i < width; ++i) {
    Place& place = places[i];
    place.Follow();
    if (place.slot.type == column::kUnfit || place.slot.type == Type::kDocument) return false;
    if (place.slot.type != Type::kArray) continue;
    const bool parallel = array != nullptr && array->step->slots != place.step->slots;
    if (parallel || place.step->element == nullptr) return false;
    array = &place;
    multikey_ |= 1U << i;
  }
  if (array == nullptr) {
    for (const Place& place : std::span(places, width)) {
      values_.emplace_back().value = place.step->value(place.slot);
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
    if (!Expand(next.data())) return false;
  }
  return true;
}

}  // namespace underway::store
