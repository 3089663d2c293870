#include "base/short_bytes.h"

#include <gtest/gtest.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <random>
#include <set>
#include <string>

namespace underway {
namespace {

std::string FewBytes(std::mt19937& random) {
  std::string bytes(random() % 3 == 0 ? random() % 20 : random() % 4, '\0');
  for (char& byte : bytes) byte = "\0a\xff"[random() % 3];
  return bytes;
}

TEST(ShortBytes, CopiesEverySizeAndNothingMore) {
  for (size_t size = 0; size < 80; ++size) {
    const std::string from = RandomBytes(size);
    std::string to(size + 2, '#');
    EXPECT_EQ(CopyBytes(&to[1], from), &to[1 + size]);
    EXPECT_EQ(to, '#' + from + '#');
  }
}

TEST(ShortBytes, ComparesAsStringsDo) {
  std::mt19937 random(1);
  for (int i = 0; i < 100'000; ++i) {
    const std::string stem = FewBytes(random);
    const std::string a = stem + FewBytes(random);
    const std::string b = stem + FewBytes(random);
    const size_t shared = SharedPrefix(a, b);
    ASSERT_EQ(shared, std::ranges::mismatch(a, b).in1 - a.begin());
    ASSERT_EQ(IsBefore(a, b, shared), a < b);
    ASSERT_EQ(SameBytes(a, b), a == b);
  }
}

TEST(Fence, AgreesWithAComparisonHoweverLittleItIsTold) {
  std::mt19937 random(2);
  for (int round = 0; round < 2'000; ++round) {
    std::multiset<std::string> keys;
    while (keys.size() < 50) keys.insert(FewBytes(random));
    const std::string limit = FewBytes(random);
    Fence fence(limit);
    std::string_view last;
    for (const std::string& key : keys) {
      const size_t shared = SharedPrefix(std::exchange(last, key), key);
      ASSERT_EQ(fence.Admits(key, round % 2 == 0 ? shared : random() % (shared + 1)), key < limit);
    }
  }
}

TEST(ByteBuffer, KeepsItsBytesAsItGrows) {
  ByteBuffer buffer;
  std::string model;
  for (size_t size = 0; size < 200; ++size) {
    const std::string bytes = RandomBytes(size);
    buffer.append(bytes);
    buffer.push_back('!');
    model += bytes + '!';
    buffer.resize(buffer.size() - size / 4);
    model.resize(model.size() - size / 4);
    ASSERT_EQ(buffer.view(), model);
  }
}

TEST(Checksum, DoesNotDependOnTheProcessor) {
  const std::string bytes = RandomBytes(5'000);
  for (size_t size = 0; size <= bytes.size(); ++size) {
    for (const uint64_t seed : {size_t{0}, size}) {
      ASSERT_EQ(Checksum({bytes.data(), size}, seed),
                XXH3_64bits_withSeed(bytes.data(), size, seed));
    }
  }
}

}  // namespace
}  // namespace underway
