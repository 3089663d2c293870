// Remembers where the elements of a document's long arrays begin, so that a loop over their
// positions takes linear time.
//
// Invariant: it remembers only arrays inside the root document, whose bytes cannot change.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "bson/value.h"
#include "expr/arena.h"

namespace underway::expr {

class ArrayPlaces {
 public:
  explicit ArrayPlaces(bson::View root = {}) : root_(root) {}

  // A negative index counts from the end. Missing if there is no such element.
  bson::Value At(bson::View array, int64_t index, Arena& arena);

 private:
  struct Known {
    const char* array;
    std::vector<uint32_t> offsets;  // empty until the array is used a second time
  };

  // Null unless the array is worth remembering, and has been asked for before.
  Known* Find(bson::View array);

  bson::View root_;
  std::vector<Known> known_;
};

}  // namespace underway::expr
