#include "job/drain.h"

#include <algorithm>
#include <thread>

#include "job/run_set.h"

namespace underway::job {
namespace {

// Apply waits for each step, so one should take well under a millisecond.
constexpr int64_t kStepRecords = 128;
constexpr uint64_t kStepBytes = 128 << 10;
// Steps and batches take turns. When batches are long, steps grow to keep a fifth of the time.
constexpr int kWaitPerStep = 4;
constexpr int64_t kMostScale = 128;
// Leaves the store free for a moment, so that apply seldom finds a step just begun.
constexpr std::chrono::microseconds kGap{20};
constexpr uint64_t kMostCounted = 10'000'000;  // About two seconds' worth.

}  // namespace

uint64_t CountSideRecords(const store::Snapshot& snapshot, store::Prefix side) {
  uint64_t count = 0;
  for (store::Cursor cursor = snapshot.Scan(side); cursor.Valid() && count < kMostCounted;
       cursor.Next()) {
    if (++count % kStepRecords == 0) OfferCore();
  }
  return count;
}

void DrainRound(const Context& context, std::span<const store::Target> targets, RangeSet& left) {
  const Deadline deadline = Clock::now() + context.options.checkpoint_interval;
  const double weight = context.progress.Read().tally.SideRecordWeight();
  for (int64_t scale = 1; !left.empty();) {
    const Range range = left.ranges().front();
    const auto slot = static_cast<uint8_t>(range.begin[0]);
    store::Step::Drained drained;
    const Clock::time_point asked = Clock::now();
    Clock::time_point began;
    context.store.Run([&](store::Step& step) {
      began = Clock::now();
      drained =
          step.Drain(targets[slot].prefix, range.begin.substr(1),
                     context.throttle.Stride(weight, scale * kStepRecords), scale * kStepBytes);
    });
    const bool starved = (Clock::now() - began) * kWaitPerStep < began - asked;
    scale = std::clamp<int64_t>(starved ? 2 * scale : scale / 2, 1, kMostScale);

    left.Remove({range.begin, drained.next ? range.begin[0] + *drained.next : SlotRange(slot).end});
    context.progress.Add(&Tally::drained, drained.records);
    if (!context.throttle.Pass(static_cast<double>(drained.records) * weight, deadline)) return;
    if (drained.next) std::this_thread::sleep_for(kGap);
  }
}

}  // namespace underway::job
