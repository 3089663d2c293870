#include "job/replay.h"

#include <algorithm>

#include "effect/patch.h"
#include "job/in_place.h"
#include "job/scan.h"
#include "store/batch.h"
#include "store/deferred.h"

namespace underway::job {
namespace {

using store::DeferredChange;

// Each change reads its document, which is often not in memory.
constexpr int kHelpers = 15;
constexpr size_t kDocumentsPerShare = 32;
// Apply waits for each step. A step may also take as long as it had to wait for apply, so the
// replay gets half of the time, and gains on any rate of inserts that apply can keep up with.
constexpr Clock::duration kStepTime = std::chrono::milliseconds(10);
constexpr size_t kMostStepDocuments = 1 << 17;
constexpr size_t kMostStepBytes = 8 << 20;
// A document's index entries can grow with the square of its size.
constexpr size_t kSquaredBytesPerByte = 1536;

struct Deferred {
  std::string id_key;
  std::string change;
};

void Apply(const store::CollectionView& collection, const Deferred& deferred, store::Batch& batch) {
  const auto change = DeferredChange::Decode(deferred.change);
  store::Record stored;
  const bool existed = collection.FindStored(deferred.id_key, stored);
  std::optional<bson::View> document;
  std::string patched;
  if (change.kind == DeferredChange::kPut) document = bson::View(change.document);
  if (change.kind == DeferredChange::kPatched) {
    if (existed) patched = stored.bytes();
    store::Record patch;
    for (uint64_t number = 0; number < change.patches; ++number) {
      const bool found =
          collection.snapshot().Get(collection.layout().deferral->buffer,
                                    DeferredChange::PatchKey(deferred.id_key, number), patch);
      patched = effect::ApplyPatch(patched, found ? patch.bytes() : "");
    }
    document = bson::View(patched);
  }
  if (!existed && !document) return;
  batch.ChangeStored({.collection = &collection,
                      .id_key = deferred.id_key,
                      .existed = existed,
                      .document = document,
                      .old_fields = existed ? std::optional(stored.document()) : std::nullopt});
}

}  // namespace

Replay::Replay(const Environment& env, catalog::CollectionId collection)
    : env_(env), id_(collection), helpers_("replay", kHelpers) {}

bool Replay::Advance() {
  env_.progress.SetPhase(Phase::kDrain);
  // For the backlog. One that turns back must not seem to be nearly done.
  if (const Reading read = env_.progress.Read(); read.high.percent >= kCompletePercent) {
    env_.progress.Set(&Tally::side_records, read.tally.buffered);
  }
  const auto deferral = [this] {
    return FindCollection(*env_.store.Current(), id_).layout().deferral;
  };
  const Deadline deadline = Clock::now() + env_.options.checkpoint_interval;
  // A flush cannot be given up, so each step must leave room for one.
  const auto has_room = [&ledger = *env_.store.ledger()] {
    return ledger.RoomToFinish() > 2 * kMostStepBytes;
  };
  for (bool more = true; more && deferral() && has_room();) {
    const Clock::time_point asked = Clock::now();
    Clock::time_point began;
    size_t documents = 0;
    try {
      env_.store.Run([&](store::Step& step) {
        began = Clock::now();
        documents = ApplySome(step);
      });
    } catch (const Error& error) {
      if (error.code() != Code::kDataCorruptionDetected) throw;
      FailInPlace(env_.store, error.what());
    }
    const bool quick = Clock::now() - began < std::max(kStepTime, began - asked);
    step_documents_ =
        std::clamp<size_t>(quick ? 2 * documents : documents * 3 / 4, 1, kMostStepDocuments);
    env_.progress.Add(&Tally::drained, documents);
    // Memtables take writes far faster than a slow disk, and the checkpoint must flush them all.
    const runtime::Seconds flush_time(
        static_cast<double>(env_.store.ledger()->need(runtime::Claim::kFlushes)) /
        env_.store.scheduler().disk_rate(runtime::kWrite));
    more = env_.throttle.Pass(static_cast<double>(documents), deadline) &&
           flush_time < env_.options.checkpoint_interval;
  }
  const std::optional<store::Deferral> left = deferral();
  env_.store.Barrier();
  env_.progress.Checkpointed();
  if (left) env_.store.FreeBelow(left->buffer, left->from);
  if (left && !has_room()) Fail(Code::kOutOfDiskSpace, "waiting for disk space");
  return left.has_value();
}

size_t Replay::ApplySome(store::Step& step) {
  const store::CollectionView& collection = FindCollection(step.before(), id_);
  const store::Deferral& deferral = *collection.layout().deferral;
  if (deferral.released) Fail(Code::kIndexBuildAborted, "the old copy has been released");
  const size_t indexes = collection.definition().indexes.size();
  const auto most =
      static_cast<size_t>(env_.throttle.Stride(1, static_cast<int64_t>(step_documents_)));

  std::vector<Deferred> changes;
  store::Cursor cursor =
      step.before().Scan(deferral.buffer, {deferral.from, ""}, store::Access::kCached);
  for (size_t bytes = 0; cursor.Valid() && changes.size() < most && bytes < kMostStepBytes;) {
    const Deferred& change =
        changes.emplace_back(std::string(cursor.key()), std::string(cursor.value()));
    const size_t size = change.change.size();
    bytes += size + indexes * size * size / kSquaredBytesPerByte;
    do {
      cursor.Next();
    } while (cursor.Valid() && cursor.key().starts_with(change.id_key));  // Its patches.
  }

  const size_t shares = (changes.size() + kDocumentsPerShare - 1) / kDocumentsPerShare;
  helpers_.ParallelFor(shares, [&](size_t share) {
    store::Batch batch(step.before());
    const size_t end = std::min(changes.size(), (share + 1) * kDocumentsPerShare);
    for (size_t i = share * kDocumentsPerShare; i < end; ++i) Apply(collection, changes[i], batch);
    step.WriteAhead(batch);
  });
  step.DeferFrom(id_, cursor.Valid() ? std::optional(std::string(cursor.key())) : std::nullopt);
  return changes.size();
}

}  // namespace underway::job
