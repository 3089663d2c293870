#include "collation/costly_keys.h"

#include <gtest/gtest.h>
#include <unicode/ucol.h>

#include <memory>

#include "base/error.h"
#include "base/operation.h"

namespace underway::collation {
namespace {

class CostlyKeysTest : public testing::Test {
 protected:
  UErrorCode status_ = U_ZERO_ERROR;
  const std::unique_ptr<UCollator, decltype(&ucol_close)> icu_{ucol_open("vi", &status_),
                                                               &ucol_close};
};

TEST_F(CostlyKeysTest, AreThoseThatEarlierReleasesStored) {
  Operation request;
  const Operation::Scope scope(request);
  for (const char16_t* piece : {u"\u0f71", u"\u0301\u0316", u"\ufdfa"}) {
    std::u16string text;
    for (int i = 0; i < 500; ++i) text += piece;
    std::string expected(100'000, '\0');
    expected.resize(ucol_getSortKey(icu_.get(), text.data(), static_cast<int32_t>(text.size()),
                                    reinterpret_cast<uint8_t*>(expected.data()), 100'000));
    EXPECT_EQ(CostlyKey(icu_.get(), "vi", text), expected);
  }
}

TEST_F(CostlyKeysTest, ARequestWaitsForOneOnlyUntilItsDeadline) {
  Operation request(Clock::now() + std::chrono::milliseconds(30));
  const Operation::Scope scope(request);
  EXPECT_THROW(CostlyKey(icu_.get(), "vi", std::u16string(30'000, u'\u0f71')), Error);
}

}  // namespace
}  // namespace underway::collation
