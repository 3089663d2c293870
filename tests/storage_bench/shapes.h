// Documents as applications store them, for measuring columns on more than invoices.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "bson/value.h"

namespace underway::test {

struct Shape {
  std::string name;
  // A pure function. The revision leaves `_id` as it is.
  std::function<bson::Document(uint32_t number, uint32_t revision)> make;
  std::vector<std::vector<std::string>> indexes;  // The paths of some likely ones.
};

std::vector<Shape> Shapes();

}  // namespace underway::test
