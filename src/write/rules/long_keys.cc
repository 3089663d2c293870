#include "write/rules/long_keys.h"

#include "base/operation.h"
#include "write/sequencer.h"

namespace underway::write {
namespace {

// Measuring holds up apply, so it takes a tenth of the time at most.
constexpr int kRestPerMeasure = 10;

}  // namespace

void LongKeys::AwaitRoom(const store::Snapshot& snapshot) {
  if (const Operation* operation = Operation::Current()) operation->RequirePool();
  const std::lock_guard lock(mutex_);
  if (const auto began = Clock::now(); began >= stale_at_) {
    bytes_ = snapshot.TableBoundsBytes();
    stale_at_ = began + kRestPerMeasure * (Clock::now() - began);
  }
  if (bytes_ <= most_bytes_) return;
  throw Wait{0,
             "index keys of over 256 KiB fill their share of memory. Index a prefix or a hash of "
             "such values, or drop an index that has them"};
}

}  // namespace underway::write
