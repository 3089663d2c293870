// Seeded values of every BSON type, biased toward the edges where orders and encodings break.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <random>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::test {

// The value that Extended JSON such as "5" or R"({"$minKey": 1})" stands for.
bson::OwnedValue JsonValue(std::string_view json);

class RandomBson {
 public:
  explicit RandomBson(uint64_t seed) : engine_(seed) {}

  uint64_t Bits() { return engine_(); }
  int Below(size_t limit) { return static_cast<int>(engine_() % limit); }
  bool OneIn(int n) { return Below(n) == 0; }
  template <class T>
  T Pick(std::initializer_list<T> choices) {
    return choices.begin()[Below(choices.size())];
  }

  // `depth` limits the nesting of documents and arrays.
  bson::OwnedValue Any(int depth = 2);
  bson::OwnedValue Number();
  // A number of any type that equals `number`, or lies a rounding error from it.
  bson::OwnedValue Near(bson::Value number);

 private:
  std::string Text();
  int64_t Integer();
  bson::OwnedValue AnyDecimal();
  bson::OwnedValue Container(bson::Type type, int depth);
  bson::OwnedValue Rare();

  std::mt19937_64 engine_;
};

}  // namespace underway::test
