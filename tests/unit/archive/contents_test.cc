#include "archive/contents.h"

#include <gmock/gmock.h>

#include "archive/instant.h"

namespace underway::archive {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Entry N of these histories is written at N seconds, unless a test says otherwise.
Base BaseAt(uint64_t position, uint64_t history = 1) {
  return {{history, Position(position)}, static_cast<int64_t>(position) * 1000};
}

Slice SliceOf(uint64_t before, uint64_t last, uint64_t history = 1, uint64_t history_before = 0) {
  return {{history_before != 0 ? history_before : history, Position(before)},
          {history, Position(last)},
          static_cast<int64_t>(last) * 1000};
}

std::vector<uint64_t> Ends(const std::vector<const Slice*>& slices) {
  std::vector<uint64_t> ends(slices.size());
  std::ranges::transform(slices, ends.begin(),
                         [](auto* slice) { return slice->last.position.number(); });
  return ends;
}

TEST(ContentsTest, ABaseNeedsTheLogAfterIt) {
  EXPECT_THAT(Contents({BaseAt(5)}, {}).Ranges(), IsEmpty());
  EXPECT_THAT(Contents({BaseAt(5)}, {SliceOf(6, 9)}).Ranges(), IsEmpty());
  EXPECT_THAT(Contents({}, {SliceOf(5, 9)}).Ranges(), IsEmpty());
  EXPECT_THAT(Contents({BaseAt(5)}, {SliceOf(3, 9)}).Ranges(), ElementsAre(Range{5001, 9000}));
}

TEST(ContentsTest, SlicesJoinInAnyOrderAcrossLeadersAndOverlaps) {
  const Contents contents(
      {BaseAt(1, 7)}, {SliceOf(6, 9, 2, 7), SliceOf(4, 5, 7), SliceOf(1, 3, 7), SliceOf(2, 6, 7)});
  EXPECT_THAT(Ends(contents.LogAfter({7, Position(1)})), ElementsAre(3, 6, 9));
  EXPECT_THAT(Ends(contents.LogAfter({7, Position(1)}, 6000)), ElementsAre(3, 6));
  EXPECT_THAT(contents.Gaps(), IsEmpty());
}

TEST(ContentsTest, AMissingSliceIsAGapUntilTheNextBase) {
  const Contents contents({BaseAt(1), BaseAt(7)}, {SliceOf(1, 3), SliceOf(5, 9), SliceOf(10, 12)});
  EXPECT_THAT(contents.Ranges(), ElementsAre(Range{1001, 3000}, Range{7001, 9000}));
  EXPECT_THAT(contents.Gaps(), ElementsAre(Range{3001, 7000}, Range{9001, 12000}));
  for (const int64_t time : {1000, 3001, 7000, 9001})
    EXPECT_THAT(contents.BasesFor(time), IsEmpty());
  for (const int64_t time : {1001, 3000, 7001, 9000}) EXPECT_EQ(contents.BasesFor(time).size(), 1);
}

TEST(ContentsTest, SoIsTheFirstSlice) {
  const Contents contents({BaseAt(1), BaseAt(7)}, {SliceOf(3, 9)});
  EXPECT_THAT(contents.Gaps(), ElementsAre(Range{1001, 7000}));
}

TEST(ContentsTest, WhatAForceUndidStaysApartFromWhatTookItsPlace) {
  Base forced = BaseAt(4, 2);
  Slice after_force = SliceOf(4, 20, 2);
  forced.time_ms = 15000;
  const Contents contents({BaseAt(1), forced}, {SliceOf(1, 4), SliceOf(4, 9), after_force});
  EXPECT_THAT(Ends(contents.LogAfter({1, Position(1)})), ElementsAre(4, 9));
  EXPECT_THAT(Ends(contents.LogAfter(forced.point)), ElementsAre(20));
  EXPECT_THAT(contents.Gaps(), ElementsAre(Range{9001, 15000}));
}

TEST(ContentsTest, PruningKeepsEveryTimeWithinTheLimitAndTheNewestBase) {
  const Contents contents({BaseAt(1), BaseAt(4), BaseAt(7)},
                          {SliceOf(1, 3), SliceOf(3, 6), SliceOf(6, 9)});
  EXPECT_THAT(contents.ExpiredAfter(5000).bases, IsEmpty());
  EXPECT_THAT(contents.ExpiredAfter(5000).slices, IsEmpty());
  EXPECT_EQ(contents.ExpiredAfter(4999).bases.size(), 1);
  EXPECT_THAT(Ends(contents.ExpiredAfter(4999).slices), ElementsAre(3));
  EXPECT_EQ(contents.ExpiredAfter(0).bases.size(), 2);
  EXPECT_THAT(Ends(contents.ExpiredAfter(0).slices), ElementsAre(3, 6));
}

TEST(ContentsTest, AJumpOfTheClockExpiresNothing) {
  Slice jumped = SliceOf(6, 9);
  jumped.time_ms = 1'000'000'000;
  const Contents contents({BaseAt(1), BaseAt(4)}, {SliceOf(1, 3), SliceOf(3, 6), jumped});
  EXPECT_THAT(contents.ExpiredAfter(60'000).bases, IsEmpty());
  EXPECT_THAT(contents.ExpiredAfter(60'000).slices, IsEmpty());
}

TEST(InstantTest, ATimeNeedsAZoneAndRoundsUp) {
  EXPECT_EQ(FormatInstant(ParseInstant("2027-01-08T14:05:00.2491+01:00")),
            "2027-01-08T13:05:00.250Z");
  EXPECT_EQ(ParseInstant("1970-01-01T00:00:01Z"), 1000);
  EXPECT_THROW(ParseInstant("2027-01-08T13:05:00"), Error);
}

}  // namespace
}  // namespace underway::archive
