#include "job/drain.h"

#include <thread>

#include "job/run_set.h"

namespace underway::job {
namespace {

// Apply waits for each step, so one should take well under a millisecond.
constexpr int64_t kStepRecords = 256;
constexpr uint64_t kStepBytes = 256 << 10;
// Lets a waiting apply take the store before the next step does.
constexpr std::chrono::microseconds kGap{20};

}  // namespace

uint64_t CountSideRecords(const store::Snapshot& snapshot, store::Prefix side,
                          uint64_t exact_up_to) {
  uint64_t count = 0;
  store::Cursor cursor = snapshot.Scan(side);
  for (; cursor.Valid() && count < exact_up_to; cursor.Next()) ++count;
  if (!cursor.Valid()) return count;
  const uint64_t counted_bytes = snapshot.StoredBytes(side, {"", std::string(cursor.key())});
  return std::max(count, count * snapshot.StoredBytes(side) / std::max(counted_bytes, count));
}

void DrainRound(const Context& context, std::span<const store::Target> targets, RangeSet& left) {
  const Deadline deadline = Clock::now() + context.options.checkpoint_interval;
  const double weight = context.progress.Read().tally.SideRecordWeight();
  while (!left.empty()) {
    const Range range = left.ranges().front();
    const auto slot = static_cast<uint8_t>(range.begin[0]);
    store::Step::Drained drained;
    context.store.Run([&](store::Step& step) {
      drained = step.Drain(targets[slot].prefix, range.begin.substr(1),
                           context.throttle.Stride(weight, kStepRecords), kStepBytes);
    });
    left.Remove({range.begin, drained.next ? range.begin[0] + *drained.next : SlotRange(slot).end});
    context.progress.Add(&Tally::drained, drained.records);
    if (!context.throttle.Pass(static_cast<double>(drained.records) * weight, deadline)) return;
    if (drained.next) std::this_thread::sleep_for(kGap);
  }
}

}  // namespace underway::job
