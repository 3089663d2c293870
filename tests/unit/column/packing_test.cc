#include "column/packing.h"

#include <gtest/gtest.h>

#include <random>

namespace underway::column {
namespace {

size_t RoundTrip(const std::vector<int64_t>& values) {
  std::string packed;
  PutIntegers(packed, values);
  const size_t size = packed.size();
  packed.append(kPaddingBytes, '\xff');
  Reader in(std::string_view(packed).substr(0, size));
  EXPECT_EQ(TakeIntegers(in), values);
  EXPECT_TRUE(in.done());
  return size;
}

TEST(PackingTest, IntegersOfEveryWidthComeBack) {
  std::mt19937_64 random(1);
  for (int bits = 1; bits <= 64; ++bits) {
    for (const size_t count : {0, 1, 2, 127, 128, 129, 300}) {
      for (const uint64_t scale : {1, 1000, 86'400'000}) {
        const uint64_t base = random() % 2 == 0 ? random() : 0;
        std::vector<int64_t> values(count);
        for (int64_t& value : values)
          value = static_cast<int64_t>(base + (random() >> (64 - bits)) * scale);
        RoundTrip(values);
        uint64_t sum = 0;
        for (int64_t& value : values) value = static_cast<int64_t>(sum += value);
        RoundTrip(values);
      }
    }
  }
  RoundTrip({INT64_MIN, INT64_MAX, INT64_MIN, 0, -1});
}

TEST(PackingTest, BytesComeBackHoweverLittleTheyShrink) {
  for (const size_t size : {0, 63, 64, 1000, 32 << 10, 100'000}) {
    for (size_t zeros = 0; zeros <= size; zeros += 1 + zeros / 8) {
      const std::string bytes = RandomBytes(size - zeros) + std::string(zeros, '\0');
      std::string packed;
      PutCompressed(packed, bytes);
      EXPECT_LE(packed.size(), size + 6);
      Reader in(packed);
      ASSERT_EQ(TakeCompressed(in), bytes);
    }
  }
}

TEST(PackingTest, SerialNumbersAndDaysTakeFewBits) {
  std::vector<int64_t> serial;
  std::vector<int64_t> days;
  for (int64_t i = 0; i < 1280; ++i) {
    serial.push_back(1'000'000'000 + 7 * i);
    days.push_back((19'000 + i * i % 16) * 86'400'000);
  }
  EXPECT_LT(RoundTrip(serial), 100);
  EXPECT_LT(RoundTrip(days), 700);
}

}  // namespace
}  // namespace underway::column
