#include "fuzz/driver.h"

#include <gtest/gtest.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>

#include "base/coding.h"
#include "base/error.h"

// Sanitizers abort, so that one handler prints the seed for every kind of crash.
// NOLINTBEGIN(bugprone-reserved-identifier)
extern "C" const char* __asan_default_options() { return "abort_on_error=1"; }
extern "C" const char* __ubsan_default_options() { return "abort_on_error=1:print_stacktrace=1"; }
// NOLINTEND(bugprone-reserved-identifier)

namespace underway::fuzz {
namespace {

constexpr uint64_t kDefaultRuns = 20'000;

char repeat_hint[64];

uint64_t Setting(const char* name, uint64_t fallback) {
  const char* text = std::getenv(name);
  return text == nullptr ? fallback : std::stoull(text);
}

void PrintHint(int signal) {
  std::ignore = write(STDERR_FILENO, repeat_hint, std::strlen(repeat_hint));
  std::_Exit(128 + signal);
}

void MutateOnce(std::string& bytes, Random& random) {
  constexpr uint32_t kEdges[] = {0,    1,      4,          5,          0x7f,
                                 0x80, 0xffff, 0x7fffffff, 0x80000000, 0xffffffff};
  const size_t at = random.Below(bytes.size() + 1);
  const size_t length = random.Below(std::min<size_t>(bytes.size() - at, 16) + 1);
  std::string edge;
  PutFixed(edge, random.Pick(kEdges));
  // clang-format off
  switch (at == bytes.size() ? 0 : random.Below(9)) {
    case 0: bytes.insert(at, 1, static_cast<char>(random.Below(256))); break;
    case 1: bytes[at] ^= static_cast<char>(1 << random.Below(8)); break;
    case 2: bytes[at] = static_cast<char>(random.Below(20)); break;  // a type, a kind or a count
    case 3: bytes[at] += random.Below(2) == 0 ? 1 : -1; break;
    case 4: bytes.replace(at, 4, edge); break;
    case 5: bytes.replace(at, 1, "\xff\xff\xff\xff\xff\xff\xff\xff\x7f"); break;  // a huge varint
    case 6: bytes.erase(at, length); break;
    case 7: bytes.insert(random.Below(bytes.size()), bytes.substr(at, length)); break;
    default: bytes.resize(at);
  }
  // clang-format on
}

}  // namespace

void Run(const std::function<void(Random&)>& target) {
  const uint64_t first = Setting("FUZZ_SEED", 1);
  const uint64_t runs = Setting("FUZZ_RUNS", kDefaultRuns);
  std::signal(SIGABRT, PrintHint);
  uint64_t refused = 0;
  for (uint64_t seed = first; seed < first + runs; ++seed) {
    std::snprintf(repeat_hint, sizeof repeat_hint, "FUZZ_SEED=%lu FUZZ_RUNS=1\n", seed);
    Random random(seed);
    try {
      target(random);
    } catch (const Error&) {
      ++refused;
    } catch (const std::exception& other) {
      ADD_FAILURE() << other.what();
    }
    ASSERT_FALSE(testing::Test::HasFailure()) << repeat_hint;
  }
  std::printf("%lu runs, %lu refused\n", runs, refused);
  if (runs < kDefaultRuns) return;
  EXPECT_GT(refused, runs / 100);
  EXPECT_GT(runs - refused, runs / 100);
}

std::string MutateBytes(std::string bytes, Random& random) {
  do {
    MutateOnce(bytes, random);
  } while (random.Below(3) == 0);
  return bytes;
}

}  // namespace underway::fuzz
