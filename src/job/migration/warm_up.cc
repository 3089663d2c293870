#include "job/migration/warm_up.h"

#include <sys/resource.h>

#include <future>

#include "job/scan.h"
#include "store/documents/warmer.h"

namespace underway::job {
namespace {

using namespace std::chrono_literals;

constexpr int kWorthPerRehearsal = 8;
constexpr Clock::duration kLeastRehearsal = 1s, kLongestRehearsal = 120s;
// A rehearsal ends once so many documents in a row took no more than so many bytes from the disk.
constexpr uint64_t kJudgedDocuments = 512;
constexpr int64_t kFewBytes = 64 << 10;
// Moving the cache takes only processor time, and a few threads outpace the requests.
constexpr size_t kReadersPerMover = 4;
// Warming walks the whole cache, which holds more the more collections there are. Reading this many
// documents again costs less.
constexpr int64_t kMostUnwarmedDocuments = 1000;

// By this thread.
int64_t BytesFromDisk() {
  constexpr int64_t kBlockBytes = 512;
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_inblock * kBlockBytes;
}

bool GoOn(const Environment& env) {
  env.progress.Add(&Tally::compared, 1);  // So that the leader sees it advance.
  runtime::Yield();
  return !env.throttle.interrupted();
}

// These threads lock the caches that apply writes to, and free memory that requests allocated. So
// unlike a job's workers they never take the idle class, in which one could lose its core
// meanwhile.
void Warm(const Environment& env, const std::shared_ptr<const store::Snapshot>& snapshot,
          catalog::CollectionId id, size_t threads,
          const std::function<void(store::Warmer&)>& work) {
  const store::CollectionView& collection = FindCollection(*snapshot, id);
  if (collection.count() <= kMostUnwarmedDocuments || !collection.layout().next) return;
  std::vector<std::future<void>> shares(threads);
  for (size_t share = 0; share < threads; ++share) {
    shares[share] = std::async(std::launch::async, [&, share] {
      const runtime::Task task(env.store.scheduler(), runtime::Priority::kJob, env.TaskOptions());
      store::Warmer warmer(snapshot, collection, share, threads);
      work(warmer);
    });
  }
  for (std::future<void>& share : shares) share.get();
}

size_t Movers(const Environment& env) { return (env.Threads() - 1) / kReadersPerMover + 1; }

}  // namespace

void Rehearse(const Environment& env, catalog::CollectionId collection, Clock::duration worth) {
  const auto go_on = [&] {
    env.progress.Checkpointed();  // A crash would lose only what is in memory anyway.
    return GoOn(env);
  };
  Warm(env, env.store.Current(), collection, 1,
       [&](store::Warmer& warmer) { warmer.LoadTables(go_on); });
  const Deadline deadline =
      Clock::now() + std::clamp(worth / kWorthPerRehearsal, kLeastRehearsal, kLongestRehearsal);
  Warm(env, env.store.Current(), collection, env.Threads(), [&](store::Warmer& warmer) {
    for (int64_t before = BytesFromDisk();;) {
      for (const uint64_t end = warmer.rehearsed() + kJudgedDocuments; warmer.rehearsed() < end;) {
        if (!go_on() || Clock::now() >= deadline || !warmer.Rehearse()) return;
      }
      const int64_t earlier = std::exchange(before, BytesFromDisk());
      if (before - earlier <= kFewBytes) return;
    }
  });
}

void WarmBeforeSwitch(const Environment& env, catalog::CollectionId collection) {
  Warm(env, env.store.Current(), collection, Movers(env), [&](store::Warmer& warmer) {
    while (GoOn(env) && warmer.CopyHot()) continue;
  });
}

void WarmAfterSwitch(const Environment& env, const std::shared_ptr<const store::Snapshot>& before,
                     catalog::CollectionId collection) {
  Warm(env, before, collection, Movers(env), [&](store::Warmer& warmer) {
    while (GoOn(env) && warmer.MoveAll()) continue;
  });
}

}  // namespace underway::job
