// A shorter way to the values of a document's index keys, for a row of columns that has arrays.
//
// Invariant: it finds the combinations that index::ArrayExpansion does, or gives up. One thread.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "column/group.h"

namespace underway::store {

class ColumnExpansion {
 public:
  // The index's fields are `width` of the group's paths, from `first` on. False if they meet no
  // array, or anything but scalars at their ends, or a position, or parallel arrays.
  bool Run(const column::Group& group, uint32_t row, size_t first, size_t width);

  // Repeats are among them.
  size_t size() const { return values_.size() / width_; }
  std::span<const column::PlainValue> operator[](size_t i) const {
    return std::span(values_).subspan(i * width_, width_);
  }
  uint32_t multikey() const { return multikey_; }
  uint32_t marks() const { return marks_; }

 private:
  using Place = column::Group::Place;

  // The bits are of the fields that are within an array, and within an empty one.
  bool Expand(Place* places, uint32_t entered, uint32_t emptied);

  size_t width_ = 1;
  uint32_t multikey_ = 0;
  uint32_t marks_ = 0;
  std::vector<column::PlainValue> values_;
};

}  // namespace underway::store
