#include "replica/peer/packer.h"

#include <gtest/gtest.h>

#include "base/coding.h"
#include "base/error.h"

namespace underway::replica {
namespace {

using namespace std::chrono_literals;

std::string Text(size_t bytes, int seed) {
  std::string text;
  for (int i = seed; text.size() < bytes; ++i) text += fmt::format("invoice {} is paid; ", i);
  text.resize(bytes);
  return text;
}

class PackerTest : public testing::Test {
 protected:
  // Each call comes long after the last, so that the time for packing is never used up.
  std::string Pack(const std::string& message) {
    std::string buffer = "earlier" + message;
    sender_.Pack(buffer, 7, now_ += 1h);
    EXPECT_TRUE(buffer.starts_with("earlier"));
    return buffer.substr(7);
  }

  Clock::time_point now_ = Clock::now();
  Packer sender_;
  Packer receiver_;
};

TEST_F(PackerTest, MessagesThatDifferAnywhereComeBackAsTheyWere) {
  const std::string text = Text(20'000, 0);
  std::vector<std::string> messages = {text, "a" + text, text.substr(1), text + "a", text + text};
  for (const size_t place : {0, 127, 128, 129, 10'000, 19'999}) {
    messages.push_back(text);
    messages.emplace_back(text)[place] = '!';
  }
  messages.push_back(Text(Packer::kLeastBytes, 1));
  messages.push_back(Text(Packer::kMostBytes, 2));
  for (const std::string& message : messages) {
    const std::string packed = Pack(message);
    ASSERT_TRUE(Packer::IsPacked(packed));
    EXPECT_LT(packed.size(), message.size() / 2);
    EXPECT_EQ(receiver_.Unpack(packed), message);
  }
}

TEST_F(PackerTest, WhatIsSmallHugeOrRandomStaysAsItIs) {
  std::string random = "a";
  while (random.size() < 20'000) random += RandomBytes(100);
  for (const auto& message :
       {Text(Packer::kLeastBytes - 1, 0), Text(Packer::kMostBytes + 1, 0), random}) {
    EXPECT_EQ(Pack(message), message);
  }
}

TEST_F(PackerTest, ItStopsOnceItsTimeIsUsedUpAndGoesOnLater) {
  std::string buffer;
  int seed = 0;
  do {
    buffer = Text(100'000, ++seed);
    sender_.Pack(buffer, 0, now_);
  } while (Packer::IsPacked(buffer));
  EXPECT_EQ(buffer, Text(100'000, seed));
  EXPECT_TRUE(Packer::IsPacked(Pack(buffer)));
}

TEST_F(PackerTest, AMalformedMessageIsRefused) {
  const std::string packed = Pack(Text(5000, 0));
  for (size_t size = 1; size < packed.size(); ++size) {
    EXPECT_THROW(receiver_.Unpack(packed.substr(0, size)), Error);
  }
  std::string huge(1, kPackedTag);
  PutBytes(huge, "");
  PutVarint(huge, uint64_t{1} << 60);
  EXPECT_THROW(receiver_.Unpack(huge), Error);
}

TEST_F(PackerTest, DamageAnywhereIsRefusedOrStaysWithinTheLimit) {
  const std::string message = Text(5000, 0);
  const std::string packed = Pack(message);
  size_t refused = 0;
  for (size_t bit = 8; bit < packed.size() * 8; ++bit) {
    std::string damaged = packed;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
    try {
      EXPECT_LE(receiver_.Unpack(damaged).size(), Packer::kMostBytes + packed.size());
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_EQ(receiver_.Unpack(packed), message);
}

}  // namespace
}  // namespace underway::replica
