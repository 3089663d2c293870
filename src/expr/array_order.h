// The order that $push and $sortArray put an array's elements in: 1, -1, or by their fields.
#pragma once

#include <optional>
#include <vector>

#include "bson/value.h"
#include "collation/fwd.h"
#include "expr/path.h"

namespace underway::expr {

class ArrayOrder {
 public:
  // Borrows `spec`. Nothing if it is not an order.
  static std::optional<ArrayOrder> Parse(bson::Value spec);

  // Stable.
  void Sort(std::vector<bson::Value>& elements, const collation::Collator* collator) const;

 private:
  struct Key {
    Path path;  // empty for the element itself
    int direction;
  };

  std::vector<Key> keys_;
};

}  // namespace underway::expr
