// A seeded mutation fuzzer. A target may return or throw Error: anything else is a failure, as is
// whatever a sanitizer finds.
//
// FUZZ_RUNS sets the number of runs for each target, and FUZZ_SEED the seed of the first. Each run
// has the next seed, and a failure prints it: FUZZ_SEED=N FUZZ_RUNS=1 repeats that run alone.
#pragma once

#include <cstdint>
#include <functional>
#include <random>
#include <string>
#include <string_view>
#include <vector>

namespace underway::fuzz {

class Random {
 public:
  explicit Random(uint64_t seed) : generator_(seed) {}

  size_t Below(size_t limit) { return generator_() % limit; }

  template <class Items>
  const auto& Pick(const Items& items) {
    return items[Below(std::size(items))];
  }

 private:
  std::mt19937_64 generator_;
};

// Also fails unless some runs return and some throw, for then the mutations miss the parser.
void Run(const std::function<void(Random&)>& target);

std::string MutateBytes(std::string bytes, Random& random);

// Bytes in an allocation of exactly their size, so that a sanitizer sees any read past the end.
class Exact {
 public:
  explicit Exact(std::string_view bytes) : bytes_(bytes.begin(), bytes.end()) {}
  std::string_view view() const { return {bytes_.data(), bytes_.size()}; }

 private:
  std::vector<char> bytes_;
};

}  // namespace underway::fuzz
