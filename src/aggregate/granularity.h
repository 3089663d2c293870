// A series of preferred numbers, to which $bucketAuto rounds its boundaries.
#pragma once

#include <string_view>
#include <vector>

#include "expr/number.h"

namespace underway::aggregate {

class Granularity {
 public:
  // Throws for a name that is unknown.
  explicit Granularity(std::string_view name);

  // Throws unless the value is a finite number that is not negative.
  static void Check(bson::Value value);

  // The nearest number of the series on that side, and not the value itself. Zero stays as it is.
  expr::Number Above(bson::Value value) const { return Nearest(value, 1); }
  expr::Number Below(bson::Value value) const { return Nearest(value, -1); }

 private:
  expr::Number Nearest(bson::Value value, int side) const;
  // The number that lies so many places after 1.
  double At(int place) const;

  std::vector<int> decade_;  // from 100 up to 1000, or empty for the powers of 2
};

}  // namespace underway::aggregate
