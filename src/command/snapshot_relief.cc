#include "command/snapshot_relief.h"

#include "apply/applier.h"
#include "apply/pins.h"
#include "base/logging.h"
#include "command/service.h"
#include "member/member.h"

namespace underway::command {
namespace {

// In ticks. The first leave time to free what no snapshot sees.
constexpr size_t kIdlePinsAt = 2;
constexpr size_t kAllPinsAt = 6;
constexpr size_t kCursorsAt = 9;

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
  const size_t pins = service_.member().applier().pins().DropIdle(
      idle, [&](const store::Snapshot& snapshot) { return store.WantsClosed(snapshot, kFull); });
  // A young cursor will soon end by itself.
  const size_t cursors =
      urgency_ < kCursorsAt ? 0 : service_.cursors().CloseOlderHalf(positions_.front());
  if (pins + cursors == 0) return;
  LogWarning(
      "the disk is nearly full, so {} snapshots and {} cursors that kept old data were ended", pins,
      cursors);
}

}  // namespace underway::command
