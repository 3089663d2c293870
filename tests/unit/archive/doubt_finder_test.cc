#include "archive/doubt_finder.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "archive/setback.h"
#include "archive/slicer.h"
#include "effect/entry.h"
#include "support/temp_dir.h"

namespace underway::archive {
namespace {

constexpr int kFirstSeedCatchingUp = 16;

// An archive of a set whose clock jumps, goes back and is late at random. The parameter is a seed.
class DoubtFinderTest : public testing::TestWithParam<int> {
 protected:
  DoubtFinderTest() {
    folder_.Prepare();
    std::mt19937 random(GetParam());
    const auto below = [&](int64_t limit) { return static_cast<int64_t>(random() % limit); };
    Slicer slicer(folder_);
    Head head{base_.point, base_.time_ms};
    int64_t clock_ms = base_.time_ms, stamp_ms = clock_ms, late_left = 0;
    uint64_t term = 1;
    for (int i = 0; i < 80; ++i) {
      clock_ms += below(600);
      if (i > 5 && below(15) == 0) {
        clock_ms += below(20'000) - 9000;
        if (below(2) == 0) ++term;
        late_left = below(2) * below(4);
      }
      std::string payload = effect::Encode({.body = effect::Tick{}});
      if (clock_ms < stamp_ms) effect::NoteSetback(payload, clock_ms);
      stamp_ms = std::max(stamp_ms, clock_ms);
      effect::AddStamp(payload, {.wall_ms = stamp_ms}, /*late=*/late_left-- > 0);
      Batch batch{.last = {1, head.point.position + 1}};
      raft::Entry& entry = batch.entries.emplace_back();
      entry.term = Term(term);
      entry.position = batch.last.position;
      entry.payload = raft::Payload(payload);
      slicer.Append(head, batch);
      if (i % 4 == 0 && GetParam() < kFirstSeedCatchingUp) slicer.Save();
    }
    slicer.Save();
    const int64_t noted_ms = base_.time_ms + below(20'000);
    folder_.AddDoubt({{noted_ms, noted_ms + below(3000)}, static_cast<Doubt::Kind>(below(2))});
    contents_ = Contents({base_}, folder_.Scan([](const Error&) { FAIL(); }).slices());
    for (const Slice& slice : contents_.slices()) {
      readings_[&slice] = ReadingsOf(folder_.ReadSlice(slice));
    }
  }

  enum class Outcome : uint8_t { kRestored, kSetback, kLateStamp };

  Outcome OfARestore(int64_t time_ms) {
    const std::vector<const Slice*> log = contents_.LogAfter(base_.point);
    const ReadClock read = [&](const Slice& slice) { return std::span(readings_[&slice]); };
    bool last_is_late = false;  // The last stamp before the time.
    bool late = false;          // The last before an exact stamp has passed it.
    bool passed = false;
    for (const Slice* slice : log) {
      for (const ClockReading& reading : read(*slice)) {
        if (reading.stamp_ms < time_ms) last_is_late = reading.late;
        passed |= !reading.late && reading.stamp_ms >= time_ms;
        if (!passed) late = reading.late;
      }
    }
    try {
      const bool placed =
          LastBeforeSetbackTime(folder_.Doubts(), base_, log, read, time_ms).has_value();
      return !placed && last_is_late ? Outcome::kLateStamp : Outcome::kRestored;
    } catch (const Error&) {
      return late ? Outcome::kLateStamp : Outcome::kSetback;
    }
  }

  test::TempDir directory_;
  Folder folder_{directory_.path() / "archive"};
  const Base base_{{1, Position(1)}, 1'000'000};
  Contents contents_{{}, {}};
  std::map<const Slice*, std::vector<ClockReading>> readings_;
};

bool Has(const std::vector<Range>& ranges, int64_t time_ms) {
  return std::ranges::any_of(ranges, [&](const Range& range) {
    return range.earliest_ms <= time_ms && time_ms <= range.latest_ms;
  });
}

TEST_P(DoubtFinderTest, ItFindsWhatARestoreRefuses) {
  const std::vector<Range> ranges = RangesSoFar(folder_, contents_);
  if (ranges.empty()) return;
  DoubtFinder given_all(folder_);
  for (const Slice& slice : contents_.slices()) given_all.Add(slice, folder_.ReadSlice(slice));
  const std::vector<Range> doubts = given_all.Find(contents_, ranges);
  const std::vector<Range> restorable = Without(ranges, doubts);
  const std::vector<Range> by_names = DoubtFinder(folder_).Find(contents_, ranges);

  std::set<int64_t> times;
  for (int64_t ms = ranges[0].earliest_ms; ms <= ranges[0].latest_ms; ms += 97) times.insert(ms);
  for (const Range& doubt : doubts) {
    times.insert({doubt.earliest_ms - 1, doubt.earliest_ms, doubt.latest_ms, doubt.latest_ms + 1});
  }
  for (const int64_t ms : times) {
    if (!Has(ranges, ms)) continue;
    const Outcome outcome = OfARestore(ms);
    ASSERT_EQ(Has(doubts, ms), outcome != Outcome::kRestored) << ms;
    ASSERT_EQ(Has(restorable, ms), outcome == Outcome::kRestored) << ms;
    ASSERT_EQ(Has(by_names, ms), outcome != Outcome::kRestored) << ms;
  }
}

TEST_P(DoubtFinderTest, ARestoreEndsAsIfEachEntryHadASliceOfItsOwn) {
  const std::vector<const Slice*> log = contents_.LogAfter(base_.point);
  std::deque<Slice> slices;
  std::vector<const Slice*> finest;
  std::vector<ClockReading> all;
  int64_t exact_ms = base_.time_ms;
  for (const Slice* slice : log) {
    for (const ClockReading& reading : readings_[slice]) {
      if (!reading.late) exact_ms = reading.stamp_ms;
      finest.push_back(&slices.emplace_back(Slice{.time_ms = exact_ms}));
      readings_[finest.back()] = {reading};
      all.push_back(reading);
    }
  }
  const ReadClock read = [&](const Slice& slice) { return std::span(readings_[&slice]); };
  const auto end_of = [&](SliceSpan each, int64_t ms) -> std::optional<Position> {
    try {
      if (const auto last = LastBeforeSetbackTime({}, base_, each, read, ms)) return last;
    } catch (const Error&) {
      return std::nullopt;
    }
    const auto next = std::ranges::lower_bound(all, ms, {}, &ClockReading::stamp_ms);
    if (next != all.begin() && next[-1].late) return std::nullopt;
    return next->position - 1;
  };
  for (int64_t ms = base_.time_ms + 1; ms <= exact_ms; ms += 97) {
    ASSERT_EQ(end_of(log, ms), end_of(finest, ms)) << ms;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, DoubtFinderTest, testing::Range(0, 2 * kFirstSeedCatchingUp));

}  // namespace
}  // namespace underway::archive
