#include "archive/clock_witness.h"

#include <gtest/gtest.h>

#include "effect/entry.h"

namespace underway::archive {
namespace {

// The set's clock starts 100 s ahead of the steady one, at its last entry before an outage.
class ClockWitnessTest : public testing::Test {
 protected:
  ClockWitnessTest() { Read(0, 100'000, /*has_entry=*/true); }

  // An entry was stamped just now unless `stamp_ms` is given.
  std::vector<Doubt> Read(int64_t steady_ms, int64_t set_ms, bool has_entry,
                          std::optional<int64_t> stamp_ms = {}) {
    Batch batch;
    if (tells_time_) batch.set_ms = set_ms;
    batch.wall_ms = steady_ms + wall_offset_ms_;
    batch.asked_ms = batch.answered_ms = steady_ms;
    if (has_entry) {
      std::string payload = effect::Encode({.body = effect::Tick{}});
      effect::AddStamp(payload, {.wall_ms = stamp_ms.value_or(set_ms)});
      raft::Entry& entry = batch.entries.emplace_back();
      entry.term = Term(terms_ += elects_ ? 1 : 0);
      entry.position = Position(++entries_);
      entry.payload = raft::Payload(payload);
    }
    return witness_.Watch(batch);
  }

  bool tells_time_ = true;
  bool elects_ = true;          // Each entry is of a new term.
  int64_t wall_offset_ms_ = 0;  // The archiver's own.
  ClockWitness witness_;

 private:
  uint64_t entries_ = 0;
  uint64_t terms_ = 0;
};

TEST_F(ClockWitnessTest, ASetbackDuringAnOutagePutsTheTimesBeforeItInDoubt) {
  const std::vector<Doubt> doubts = Read(20'000, 112'000, /*has_entry=*/true);
  ASSERT_EQ(doubts.size(), 1);
  EXPECT_EQ(doubts[0].times, (Range{92'001, 100'000}));
}

TEST_F(ClockWitnessTest, AFallThatTheLogDoesNotBearOutIsNoSetback) {
  Read(12'000, 101'000, /*has_entry=*/false);
  EXPECT_TRUE(Read(20'000, 120'000, /*has_entry=*/true).empty());
}

TEST_F(ClockWitnessTest, TheStampsOfAMemberThatTellsNoTimeShowASetbackToo) {
  tells_time_ = false;
  EXPECT_EQ(Read(20'000, 112'000, /*has_entry=*/true).size(), 1);
}

TEST_F(ClockWitnessTest, ClocksThatLeapAheadAgainRefuteNothing) {
  Read(20'000, 112'000, /*has_entry=*/true);
  Read(22'000, 122'000, /*has_entry=*/true);
  EXPECT_TRUE(witness_.TakeRefuted().empty());
}

TEST_F(ClockWitnessTest, ClocksThatAreSlewedBackPutTheOutageInDoubt) {
  std::vector<Doubt> doubts;
  for (int64_t ms = 0; ms <= 7000; ms += 1000) {
    doubts = Read(20'000 + ms, 112'000 + 2 * ms, /*has_entry=*/true);
  }
  EXPECT_TRUE(witness_.TakeRefuted().empty());
  ASSERT_EQ(doubts.size(), 1);
  EXPECT_EQ(doubts[0].times, (Range{100'001, 125'999}));
}

TEST_F(ClockWitnessTest, ClocksThatReturnBehindTheArchiversPutTheOutageInDoubtAtOnce) {
  wall_offset_ms_ = 100'000;
  const std::vector<Doubt> doubts = Read(20'000, 112'000, /*has_entry=*/true);
  ASSERT_EQ(doubts.size(), 2);
  EXPECT_EQ(doubts[1].times, (Range{100'001, 120'000}));
}

TEST_F(ClockWitnessTest, AnEntryFromBeforeTheFallDoesNotPassIt) {
  Read(6000, 96'000, /*has_entry=*/true, 100'005);
  EXPECT_EQ(Read(6100, 96'100, /*has_entry=*/true).size(), 1);
}

TEST_F(ClockWitnessTest, NorDoesOneThatLooksCurrentSinceThePauseWasAsLongAsTheFall) {
  elects_ = false;
  Read(6000, 100'000, /*has_entry=*/true, 100'005);
  elects_ = true;
  EXPECT_EQ(Read(6100, 100'100, /*has_entry=*/true).size(), 1);
}

TEST_F(ClockWitnessTest, AFallThatIsToldOnlyAfterItsOutageIsBlamedOnItOnce) {
  EXPECT_TRUE(Read(6500, 106'500, /*has_entry=*/true, 100'500).empty());
  const std::vector<Doubt> doubts = Read(6525, 100'525, /*has_entry=*/false);
  ASSERT_EQ(doubts.size(), 1);
  EXPECT_EQ(doubts[0].times, (Range{94'001, 100'000}));
  EXPECT_TRUE(Read(6550, 100'550, /*has_entry=*/false).empty());
}

TEST_F(ClockWitnessTest, AFallAfterAnOutageThatEndedOnTimeIsNotBlamedOnIt) {
  Read(6500, 106'500, /*has_entry=*/true);
  EXPECT_TRUE(Read(9500, 106'600, /*has_entry=*/false).empty());
}

TEST_F(ClockWitnessTest, NorIsOneThatComesLongAfterAnOutageThatWasReadLate) {
  Read(20'000, 120'000, /*has_entry=*/true, 106'500);
  EXPECT_TRUE(Read(26'000, 120'100, /*has_entry=*/false).empty());
}

TEST_F(ClockWitnessTest, AStaleTimeOfAPausedMemberIsNotBlamedOnTheNextOutage) {
  elects_ = false;
  Read(3000, 100'100, /*has_entry=*/true);
  Read(3100, 103'100, /*has_entry=*/true);
  elects_ = true;
  EXPECT_TRUE(Read(9000, 109'000, /*has_entry=*/true, 105'000).empty());
}

// tests/e2e/manual/test_wall_clock.py lets the archiver read its wall clock for this reason.
TEST_F(ClockWitnessTest, TheArchiversWallClockNeitherRaisesNorNarrowsADoubt) {
  for (const int64_t offset_ms : {-3'600'000, 0, 92'000, 98'000, 100'000, 103'000, 3'600'000}) {
    wall_offset_ms_ = offset_ms;
    witness_ = {};
    Read(-20'000, 80'000, /*has_entry=*/true);
    EXPECT_TRUE(Read(0, 100'000, /*has_entry=*/true).empty()) << offset_ms;
    const std::vector<Doubt> doubts = Read(20'000, 112'000, /*has_entry=*/true);
    ASSERT_FALSE(doubts.empty()) << offset_ms;
    EXPECT_EQ(doubts[0].times, (Range{92'001, 100'000})) << offset_ms;
    Read(22'000, 122'000, /*has_entry=*/true);
    EXPECT_TRUE(witness_.TakeRefuted().empty()) << offset_ms;
  }
}

TEST_F(ClockWitnessTest, StampsThatStandAfterAnOutageShowTheWholeSetbackOnceTheyGoOn) {
  tells_time_ = false;
  for (int64_t ms = 6000; ms <= 10'000; ms += 500) Read(ms, 100'000, /*has_entry=*/true);
  const std::vector<Doubt> doubts = Read(10'100, 100'100, /*has_entry=*/true);
  ASSERT_EQ(doubts.size(), 1);
  EXPECT_EQ(doubts[0].times, (Range{90'001, 100'000}));
}

TEST_F(ClockWitnessTest, AStaleTimeThatIsSoonRightLeavesNoDoubt) {
  wall_offset_ms_ = 100'000;
  const size_t doubts = Read(20'000, 117'000, /*has_entry=*/true).size();
  EXPECT_TRUE(Read(20'100, 118'500, /*has_entry=*/true).empty());
  EXPECT_TRUE(Read(20'200, 120'200, /*has_entry=*/true).empty());
  EXPECT_EQ(witness_.TakeRefuted().size(), doubts);
}

TEST_F(ClockWitnessTest, ClocksThatWerePutRightAndGoWrongAgainRefuteNothing) {
  wall_offset_ms_ = 92'000;
  Read(20'000, 112'000, /*has_entry=*/true);
  Read(22'000, 122'000, /*has_entry=*/true);
  EXPECT_TRUE(witness_.TakeRefuted().empty());
}

TEST_F(ClockWitnessTest, AnOutageOnAFastClockPutsNoFutureTimeInDoubt) {
  Read(1000, 901'000, /*has_entry=*/true);
  EXPECT_TRUE(Read(20'000, 120'000, /*has_entry=*/true, 905'000).empty());
}

TEST_F(ClockWitnessTest, ClocksThatLeapBackToTheRightTimePutTheOutageInDoubt) {
  Read(20'000, 112'000, /*has_entry=*/true);
  const std::vector<Doubt> doubts = Read(22'000, 122'000, /*has_entry=*/true);
  ASSERT_EQ(doubts.size(), 1);
  EXPECT_EQ(doubts[0].times, (Range{100'001, 121'999}));
}

TEST_F(ClockWitnessTest, AMemberThatOnlyLaggedLeavesNoDoubt) {
  tells_time_ = false;
  Read(28'000, 120'000, /*has_entry=*/true);
  for (int64_t ms = 121'000; ms <= 128'000; ms += 1000) {
    EXPECT_TRUE(Read(28'000, ms, /*has_entry=*/true).empty());
  }
  EXPECT_EQ(witness_.TakeRefuted().size(), 1);
}

}  // namespace
}  // namespace underway::archive
