#include "tls/address.h"

#include <gtest/gtest.h>

namespace underway::tls {
namespace {

TEST(Address, OnlyLoopbackCountsAsLoopback) {
  EXPECT_TRUE(IsLoopback("127.0.0.2:1"));
  EXPECT_TRUE(IsLoopback("[::1]:1"));
  EXPECT_FALSE(IsLoopback("0.0.0.0:1"));
  EXPECT_FALSE(IsLoopback("[::]:1"));
}

TEST(Address, AListenerIsReachedByAnyNameOfItsAddress) {
  EXPECT_TRUE(Reaches("localhost:5000", "127.0.0.1:5000"));
  EXPECT_FALSE(Reaches("127.0.0.2:5000", "127.0.0.1:5000"));
  EXPECT_FALSE(Reaches("127.0.0.1:5001", "127.0.0.1:5000"));
}

TEST(Address, AWildcardIsReachedByTheAddressesOfThisMachineOnly) {
  EXPECT_TRUE(Reaches("127.0.0.1:5000", "0.0.0.0:5000"));
  EXPECT_TRUE(Reaches("127.0.0.1:5000", "[::]:5000"));
  EXPECT_FALSE(Reaches("[::1]:5000", "0.0.0.0:5000"));
  EXPECT_FALSE(Reaches("127.0.0.1:5001", "0.0.0.0:5000"));
  EXPECT_FALSE(Reaches("203.0.113.7:5000", "0.0.0.0:5000"));  // Reserved for documentation.
}

}  // namespace
}  // namespace underway::tls
