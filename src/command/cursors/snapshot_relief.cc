#include "command/cursors/snapshot_relief.h"

#include <algorithm>

#include "apply/applier.h"
#include "apply/pins.h"
#include "base/logging.h"
#include "command/call.h"
#include "command/service.h"
#include "member/member.h"
#include "write/searches.h"
#include "write/transactions/transactions.h"
#include "write/writer.h"

namespace underway::command {
namespace {

// In ticks. The first leave time to free what no snapshot sees.
constexpr size_t kIdlePinsAt = 2;
constexpr size_t kAllPinsAt = 6;
constexpr size_t kCursorsAt = 9;

// A `$merge` that runs as a job outlives its call, and is among the searches.
bool KeepsSnapshot(const Call& call) {
  constexpr std::string_view kQueries[] = {"aggregate", "count", "dbHash",  "distinct",
                                           "explain",   "find",  "validate"};
  const bson::Value comment = call.request().body["comment"];
  return std::ranges::count(kQueries, call.request().command->name) > 0 &&
         !(comment.is(bson::Type::kString) && comment.AsString() == write::kRunAsJob);
}

}  // namespace

void SnapshotRelief::Tick() {
  constexpr runtime::Pressure kFull = runtime::Pressure::kFull;
  store::Store& store = service_.member().store();
  positions_.push_back(store.Current()->position());
  if (positions_.size() > kCursorsAt) positions_.pop_front();
  if (!store.WantsAnyClosed(kFull)) {
    if (urgency_ > 0) --urgency_;
    return;
  }
  urgency_ = std::min(urgency_ + 1, kCursorsAt);
  if (urgency_ < kIdlePinsAt) return;
  const std::chrono::seconds idle(urgency_ < kAllPinsAt ? 1 << (kAllPinsAt - urgency_) : 0);
  const auto is_in_the_way = [&](const store::Snapshot& snapshot) {
    return store.WantsClosed(snapshot, kFull);
  };
  const size_t pins = service_.member().applier().pins().DropIdle(idle, is_in_the_way);
  // A young cursor will soon end by itself.
  const size_t cursors =
      urgency_ < kCursorsAt ? 0 : service_.cursors().CloseOlderHalf(positions_.front());
  const Deadline young = Clock::now() - std::chrono::seconds(kCursorsAt);
  size_t others = 0;
  if (urgency_ == kCursorsAt && pins + cursors == 0) {
    others = service_.member().writer().transactions().AbortOlder(young);
    if (others == 0) others = InterruptOldestRead(young);
    if (others == 0 && service_.member().writer().searches().EndOldest(young, is_in_the_way))
      others = 1;
  }
  if (pins + cursors + others == 0) return;
  LogWarning(
      "the disk is nearly full, so {} snapshots and {} cursors, transactions or requests that kept "
      "old data were ended",
      pins, cursors + others);
}

size_t SnapshotRelief::InterruptOldestRead(Deadline began) {
  std::optional<int32_t> oldest;
  service_.ForEachCall([&](int32_t operation_id, const Call& call) {
    if (!KeepsSnapshot(call) || call.started() >= began) return;
    began = call.started();
    oldest = operation_id;
  });
  service_.ForEachCall([&](int32_t operation_id, Call& call) {
    if (operation_id == oldest) call.Interrupt();
  });
  return oldest ? 1 : 0;
}

}  // namespace underway::command
