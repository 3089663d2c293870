#include "job/drain.h"

#include <algorithm>
#include <memory>
#include <thread>

#include "base/pages.h"
#include "job/runs.h"
#include "runtime/task.h"

namespace underway::job {
namespace {

// Apply waits for each step, so one should take under a millisecond.
constexpr int64_t kStepRecords = 256;
constexpr uint64_t kStepBytes = 64 << 10;
// Steps and batches take turns. When batches are long, steps grow to keep a fifth of the time.
constexpr int kWaitPerStep = 4;
constexpr int64_t kUsualScale = 2;  // A round's first step finds the caches cold.
constexpr int64_t kMostScale = 128;
constexpr uint64_t kMostCounted = 10'000'000;  // About two seconds' worth.
// So few take less time than their steps would wait for an idle core.
constexpr uint64_t kMostUnpacedRecords = 100'000;
// Of the interval. A round's flush may wait for that of the last, and both carry requests' writes.
constexpr double kFlushShare = 0.5;
constexpr int kMostRestedRounds = 6;
constexpr std::chrono::milliseconds kRestStep{20};

// Brings a step's records into the cache, so that apply never waits behind the disk.
void ReadAhead(const store::Snapshot& snapshot, store::Prefix side, std::string from,
               int64_t records, uint64_t most_bytes) {
  uint64_t bytes = 0;
  for (store::Cursor cursor = snapshot.Scan(side, {std::move(from), ""}, store::Access::kCached);
       cursor.Valid() && records-- > 0 && bytes < most_bytes; cursor.Next()) {
    bytes += cursor.key().size() + cursor.value().size();
  }
  runtime::Yield();
}

}  // namespace

uint64_t CountSideRecords(const store::Snapshot& snapshot, store::Prefix side) {
  uint64_t count = 0;
  for (store::Cursor cursor = snapshot.Scan(side); cursor.Valid() && count < kMostCounted;
       cursor.Next()) {
    if (++count % kStepRecords == 0) runtime::Yield();
  }
  return count;
}

double SideRecordCharge(const Environment& env) {
  const Tally tally = env.progress.Read().tally;
  return env.throttle.Weight(tally.entries == 0 ? 1 : std::min(1.0, tally.EntryWeight()),
                             tally.SideRecordWeight());
}

void DrainRound(const Environment& env, std::span<const store::Target> targets, RangeSet& left) {
  const Deadline deadline = Clock::now() + env.options.checkpoint_interval;
  const double weight = SideRecordCharge(env);
  runtime::Task::Options options = env.TaskOptions();
  options.idles = true;  // But for its steps.
  const runtime::Task task(env.store.scheduler(), runtime::Priority::kJob, options);
  std::optional<runtime::Task::Suspension> unpaced;
  if (!env.migration && env.progress.Read().tally.side_records <= kMostUnpacedRecords) {
    unpaced.emplace();
  }
  const runtime::Seconds flush_time = kFlushShare * env.options.checkpoint_interval;
  double bytes = 0;
  for (int64_t scale = 1; !left.empty();) {
    const Range range = left.ranges().front();
    const auto slot = static_cast<uint8_t>(range.begin[0]);
    const std::string from = range.begin.substr(1);
    const int64_t records = env.throttle.Stride(weight, scale * kStepRecords);
    const std::shared_ptr<const store::Snapshot> snapshot = env.store.Current();
    ReadAhead(*snapshot, targets[slot].side, from, records, scale * kStepBytes);
    TouchNextPages();  // A drain fills memtables faster than anything else.
    store::Step::Drained drained;
    const Clock::time_point asked = Clock::now();
    Clock::time_point began;
    env.store.Run([&](store::Step& step) {
      began = Clock::now();
      drained = step.Drain(targets[slot].prefix, from, records, scale * kStepBytes);
    });
    const bool starved = (Clock::now() - began) * kWaitPerStep < began - asked;
    scale = std::clamp<int64_t>(starved ? 2 * scale : scale / 2, kUsualScale, kMostScale);

    left.Remove({range.begin, drained.next ? range.begin[0] + *drained.next : SlotRange(slot).end});
    env.progress.Add(&Tally::drained, drained.records);
    if (!env.throttle.Pass(static_cast<double>(drained.records) * weight, deadline)) return;
    // Memtables take writes far faster than a capped disk, and the checkpoint must flush them all.
    bytes += static_cast<double>(drained.bytes);
    if (bytes / task.scheduler().disk_rate(runtime::kWrite) > flush_time.count()) return;
  }
}

void RestFromDrain(const Environment& env, const std::function<bool()>& near_stall) {
  const Deadline deadline = Clock::now() + kMostRestedRounds * env.options.checkpoint_interval;
  while (Clock::now() < deadline && !env.throttle.interrupted() && near_stall()) {
    std::this_thread::sleep_for(kRestStep);
    env.progress.Checkpointed();
  }
}

}  // namespace underway::job
