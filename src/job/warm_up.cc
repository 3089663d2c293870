#include "job/warm_up.h"

#include "job/scan.h"
#include "store/warmer.h"

namespace underway::job {
namespace {

// Each hot document may cost a read of the disk for every target, so only a sample gets those.
constexpr std::chrono::seconds kBlockReadingTime{1};
constexpr size_t kPartBytes = 64 << 10;  // Roughly.
// Warming walks the whole cache, which holds more the more collections there are. Reading this many
// documents again costs less.
constexpr int64_t kMostUnwarmedDocuments = 1000;

void RunParts(const Environment& env, const std::function<bool()>& part) {
  for (bool more = true; more && !env.throttle.interrupted();) {
    Round round(env, {AllKeys()}, {});
    round.Run([&] {
      Round::Stride stride(round, &Tally::compared, 0);
      do {
        more = part();
      } while (more && stride.Step(kPartBytes));
    });
  }
}

}  // namespace

void WarmBeforeSwitch(const Environment& env, catalog::CollectionId collection) {
  std::shared_ptr<const store::Snapshot> snapshot = env.store.Current();
  if (FindCollection(*snapshot, collection).count() <= kMostUnwarmedDocuments) return;
  store::Warmer warmer(snapshot, FindCollection(*snapshot, collection));
  const Deadline deadline = Clock::now() + kBlockReadingTime;
  RunParts(env, [&] { return warmer.CopyHot(/*read_blocks=*/Clock::now() < deadline); });
}

void WarmAfterSwitch(const Environment& env, const std::shared_ptr<const store::Snapshot>& before,
                     catalog::CollectionId collection) {
  if (FindCollection(*before, collection).count() <= kMostUnwarmedDocuments) return;
  store::Warmer warmer(before, FindCollection(*before, collection));
  RunParts(env, [&] { return warmer.MoveAll(); });
}

}  // namespace underway::job
