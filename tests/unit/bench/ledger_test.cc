#include "bench/ledger.h"

#include <gtest/gtest.h>

namespace underway::bench {
namespace {

constexpr Firm kFirm = 1;

class LedgerTest : public testing::Test {
 protected:
  bool AcceptsOne(const Handle& asked, Revision found, uint64_t time) {
    return !ledger_.CheckOne(asked, found, {time, time});
  }
  bool AcceptsLatest(const std::vector<Version>& found, uint64_t time) {
    return !ledger_.CheckLatest(kFirm, found, 3, {time, time});
  }
  void AddExisting(InvoiceId count) {
    for (InvoiceId id = 1; id <= count; ++id) ledger_.AddExisting(kFirm, {id, 1});
  }

  Ledger ledger_{1};
  Random random_{1, 1};
};

TEST_F(LedgerTest, AnAcknowledgedWriteMustShowFromItsTimeOn) {
  AddExisting(1);
  const Handle write = *ledger_.BeginUpdate(kFirm, random_);
  ledger_.Acknowledge(write, 10);
  EXPECT_TRUE(AcceptsOne(write, 1, 9));
  EXPECT_FALSE(AcceptsOne(write, 1, 10));
  EXPECT_TRUE(AcceptsOne(write, 2, 10));
  EXPECT_FALSE(AcceptsOne(write, kAbsent, 0));
}

TEST_F(LedgerTest, AWriteInFlightMayShowButNeverGoesBack) {
  AddExisting(1);
  const Handle write = *ledger_.BeginUpdate(kFirm, random_);
  EXPECT_FALSE(ledger_.BeginUpdate(kFirm, random_));
  EXPECT_TRUE(AcceptsOne(write, 1, 20));
  EXPECT_TRUE(AcceptsOne(write, 2, 30));
  EXPECT_FALSE(AcceptsOne(write, 1, 30));
}

TEST_F(LedgerTest, AWriteThatRanTwiceIsCaught) {
  AddExisting(1);
  EXPECT_FALSE(AcceptsOne(*ledger_.BeginUpdate(kFirm, random_), 3, 5));
}

TEST_F(LedgerTest, AFilteredAnswerHoldsExactlyWhatMatches) {
  const auto accepts = [&](const std::vector<Version>& found, uint64_t time) {
    const auto matches = [](Version version) { return version.revision == 2; };
    return !ledger_.CheckMatching(kFirm, found, matches, {time, time});
  };
  AddExisting(1);
  EXPECT_FALSE(accepts({{1, 1}}, 5));
  ledger_.Acknowledge(*ledger_.BeginUpdate(kFirm, random_), 10);
  EXPECT_TRUE(accepts({}, 9));
  EXPECT_FALSE(accepts({}, 10));
  EXPECT_TRUE(accepts({{1, 2}}, 10));
  EXPECT_FALSE(accepts({{1, 2}, {1, 2}}, 10));
  ledger_.Acknowledge(*ledger_.BeginUpdate(kFirm, random_), 20);
  EXPECT_TRUE(accepts({}, 20));
  EXPECT_FALSE(accepts({{1, 2}}, 20));
}

TEST_F(LedgerTest, ADeletedInvoiceStaysDeleted) {
  AddExisting(1);
  const Handle write = *ledger_.BeginDeleteOldest(kFirm);
  ledger_.Acknowledge(write, 10);
  EXPECT_TRUE(AcceptsOne(write, 1, 9));
  EXPECT_FALSE(AcceptsOne(write, 2, 9));
  EXPECT_FALSE(AcceptsOne(write, 1, 10));
  EXPECT_TRUE(AcceptsOne(write, kAbsent, 10));
  EXPECT_FALSE(AcceptsLatest({{1, 1}}, 10));
  EXPECT_TRUE(AcceptsLatest({}, 10));
}

TEST_F(LedgerTest, TheLatestMustBeCompleteAndInOrder) {
  AddExisting(4);
  EXPECT_TRUE(AcceptsLatest({{4, 1}, {3, 1}, {2, 1}}, 1));
  EXPECT_FALSE(AcceptsLatest({{4, 1}, {3, 1}}, 1));
  EXPECT_FALSE(AcceptsLatest({{4, 1}, {2, 1}, {1, 1}}, 1));
  EXPECT_FALSE(AcceptsLatest({{3, 1}, {4, 1}, {2, 1}}, 1));
  EXPECT_FALSE(AcceptsLatest({{4, 1}, {4, 1}, {3, 1}}, 1));
  EXPECT_FALSE(AcceptsLatest({{9, 1}, {4, 1}, {3, 1}}, 1));
  EXPECT_FALSE(AcceptsLatest({{4, 1}, {3, 1}, {2, 1}, {1, 1}}, 1));
  EXPECT_FALSE(AcceptsLatest({}, 1));
}

TEST_F(LedgerTest, InsertsMayCommitInAnyOrder) {
  AddExisting(2);
  const Handle slow = ledger_.BeginInsert(kFirm, 3);
  ledger_.Acknowledge(ledger_.BeginInsert(kFirm, 4), 10);
  ledger_.Acknowledge(slow, 11);
  EXPECT_TRUE(AcceptsLatest({{2, 1}, {1, 1}}, 9));
  EXPECT_TRUE(AcceptsLatest({{4, 1}, {2, 1}, {1, 1}}, 10));
  EXPECT_FALSE(AcceptsLatest({{4, 1}, {2, 1}, {1, 1}}, 11));
}

TEST_F(LedgerTest, AFailedWriteMayOrMayNotHaveHappened) {
  EXPECT_FALSE(ledger_.Resolve(ledger_.BeginInsert(kFirm, 1), kAbsent));
  EXPECT_FALSE(ledger_.Resolve(ledger_.BeginInsert(kFirm, 2), 1));
  std::vector<InvoiceId> live;
  ledger_.ForEachLive(kFirm, [&](Version version) { live.push_back(version.id); });
  EXPECT_EQ(live, std::vector<InvoiceId>{2});
}

}  // namespace
}  // namespace underway::bench
