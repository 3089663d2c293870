#include "job/migration/warm_up.h"

#include "job/scan.h"
#include "runtime/workers.h"
#include "store/documents/warmer.h"

namespace underway::job {
namespace {

// Each hot document may cost a read of the disk for every target, so only a sample gets those.
constexpr std::chrono::seconds kBlockReadingTime{1};
// Warming walks the whole cache, which holds more the more collections there are. Reading this many
// documents again costs less.
constexpr int64_t kMostUnwarmedDocuments = 1000;

bool GoOn(const Environment& env) {
  env.progress.Add(&Tally::compared, 1);  // So that the leader sees it advance.
  runtime::Yield();
  return !env.throttle.interrupted();
}

void Warm(const Environment& env, const std::shared_ptr<const store::Snapshot>& snapshot,
          catalog::CollectionId id, size_t workers,
          const std::function<bool(store::Warmer&)>& part) {
  const store::CollectionView& collection = FindCollection(*snapshot, id);
  if (collection.count() <= kMostUnwarmedDocuments || !collection.layout().next) return;
  runtime::RunWorkers(env.store.scheduler(), env.TaskOptions(), workers, [&](size_t worker) {
    store::Warmer warmer(snapshot, collection, worker, workers);
    while (GoOn(env) && part(warmer)) continue;
  });
}

}  // namespace

void WarmBeforeSwitch(const Environment& env, catalog::CollectionId collection) {
  Warm(env, env.store.Current(), collection, 1, [&](store::Warmer& warmer) {
    warmer.LoadTables([&] { return GoOn(env); });
    return false;
  });
  const Deadline deadline = Clock::now() + kBlockReadingTime;
  Warm(env, env.store.Current(), collection, env.Threads(), [&](store::Warmer& warmer) {
    return warmer.CopyHot(/*read_blocks=*/Clock::now() < deadline);
  });
}

void WarmAfterSwitch(const Environment& env, const std::shared_ptr<const store::Snapshot>& before,
                     catalog::CollectionId collection) {
  Warm(env, before, collection, env.Threads(), &store::Warmer::MoveAll);
}

}  // namespace underway::job
