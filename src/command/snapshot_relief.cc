#include "command/snapshot_relief.h"

#include "apply/applier.h"
#include "apply/pins.h"
#include "base/logging.h"
#include "command/service.h"
#include "member/member.h"

namespace underway::command {
namespace {

// In ticks. The first leave time to free what no snapshot sees.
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
  if (urgency_ == kCursorsAt) service_.cursors().CloseOlderHalf(positions_.front());
}

}  // namespace underway::command
