#include "job/migration/replay.h"

#include <algorithm>
#include <atomic>

#include "bson/overlay.h"
#include "effect/patch.h"
#include "job/drain.h"
#include "job/migration/in_place.h"
#include "job/scan.h"
#include "runtime/disk_ledger.h"
#include "store/batch.h"
#include "store/documents/deferred.h"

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
  size_t new_bytes = 0;  // At least those of the document that it gives.
  std::optional<std::string> stored;
  size_t cost = 0;  // About the bytes that it writes. Zero until `stored` is read.
};

size_t CostOf(size_t document_bytes, const store::CollectionView& collection) {
  const size_t indexes = collection.definition().indexes.size();
  return document_bytes + indexes * document_bytes * document_bytes / kSquaredBytesPerByte;
}

// Reads the documents that the changes replace, in order, until those would fill a step. Returns
// how many changes fit in it, which is at least one if there is any.
size_t ReadStored(const store::CollectionView& collection, std::vector<Deferred>& changes,
                  Pool& helpers) {
  std::atomic<size_t> next = 0, bytes = 0;
  helpers.ParallelFor(changes.size() / kDocumentsPerShare + 1, [&](size_t /*share*/) {
    store::Record stored;
    while (bytes <= kMostStepBytes) {
      const size_t number = next++;
      if (number >= changes.size()) return;
      Deferred& change = changes[number];
      if (collection.FindStored(change.id_key, stored)) change.stored = stored.bytes();
      const size_t old_bytes = change.stored ? change.stored->size() : 0;
      change.cost = CostOf(std::max(old_bytes, change.new_bytes), collection);
      bytes += change.cost;
    }
  });
  size_t count = std::min(next.load(), changes.size());
  while (count > 1 && bytes > kMostStepBytes) bytes -= changes[--count].cost;
  return count;
}

void Apply(const store::CollectionView& collection, const Deferred& deferred, store::Batch& batch) {
  const auto change = DeferredChange::Decode(deferred.change);
  std::optional<bson::View> old, document;
  if (deferred.stored) old = bson::View(*deferred.stored);
  std::string patched;
  if (change.kind == DeferredChange::kPut) document = bson::View(change.document);
  if (change.kind == DeferredChange::kPatched) {
    patched = deferred.stored.value_or("");
    store::Record patch;
    for (uint64_t number = 0; number < change.patches; ++number) {
      const bool found =
          collection.snapshot().Get(collection.layout().deferral->buffer,
                                    DeferredChange::PatchKey(deferred.id_key, number), patch);
      patched = effect::ApplyPatch(patched, found ? patch.bytes() : "");
    }
    if (!change.overlay.empty()) {
      const std::string before = std::move(patched);
      if (before.empty()) bson::FailWithoutDocument();
      bson::Overlay(change.overlay).Apply(bson::View(before), patched);
    }
    document = bson::View(patched);
  }
  if (!old && !document) return;
  batch.ChangeStored({.collection = &collection,
                      .id_key = deferred.id_key,
                      .existed = old.has_value(),
                      .document = document,
                      .old_fields = old});
}

}  // namespace

Replay::Replay(const Environment& env, catalog::CollectionId collection)
    : env_(env), id_(collection), helpers_("replay", kHelpers) {}

// While writes outrun the limit, only the backlog may count, or they would keep the member aside
// for ever.
double Replay::Weight() {
  if (env_.throttle.rate() == 0) return 0;
  const std::shared_ptr<const store::Snapshot> snapshot = env_.store.Current();
  const store::CollectionView& collection = FindCollection(*snapshot, id_);
  if (!backlog_) backlog_ = CountSideRecords(*snapshot, collection.layout().deferral->buffer);
  env_.throttle.NoteWrites(collection.writes_for_jobs());
  return env_.throttle.Weight(1, applied_ < *backlog_ ? env_.progress.ScanShare(*backlog_) : 0);
}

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
  // A flush cannot be given up, so each step must leave room for one, unless it applies nothing.
  const auto has_room = [&] {
    if (env_.store.ledger()->RoomToFinish() > 2 * kMostStepBytes) return true;
    const std::shared_ptr<const store::Snapshot> snapshot = env_.store.Current();
    const std::optional<store::Deferral>& left = FindCollection(*snapshot, id_).layout().deferral;
    return left && !snapshot->Scan(left->buffer, {left->from, ""}, store::Access::kCached).Valid();
  };
  for (bool more = true; more && deferral() && has_room();) {
    const double weight = Weight();
    const Clock::time_point asked = Clock::now();
    Clock::time_point began;
    size_t documents = 0;
    try {
      env_.store.Run([&](store::Step& step) {
        began = Clock::now();
        documents = ApplySome(step, weight);
      });
    } catch (const Error& error) {
      if (error.code() != Code::kDataCorruptionDetected) throw;
      FailInPlace(env_.store, error.what());
    }
    const bool quick = Clock::now() - began < std::max(kStepTime, began - asked);
    step_documents_ =
        std::clamp<size_t>(quick ? 2 * documents : documents * 3 / 4, 1, kMostStepDocuments);
    env_.progress.Add(&Tally::drained, documents);
    if (backlog_) applied_ += documents;
    // Memtables take writes far faster than a slow disk, and the checkpoint must flush them all.
    const runtime::Seconds flush_time(
        static_cast<double>(env_.store.ledger()->need(runtime::Claim::kFlushes)) /
        env_.store.scheduler().disk_rate(runtime::kWrite));
    more = env_.throttle.Pass(static_cast<double>(documents) * weight, deadline) &&
           flush_time < env_.options.checkpoint_interval;
  }
  const std::optional<store::Deferral> left = deferral();
  env_.store.Barrier();
  env_.progress.Checkpointed();
  if (left) env_.store.FreeBelow(left->buffer, left->from);
  if (left && !has_room()) Fail(Code::kOutOfDiskSpace, "waiting for disk space");
  return left.has_value();
}

size_t Replay::ApplySome(store::Step& step, double weight) {
  const store::CollectionView& collection = FindCollection(step.before(), id_);
  const store::Deferral& deferral = *collection.layout().deferral;
  if (deferral.released) Fail(Code::kIndexBuildAborted, "the old copy has been released");
  const auto most =
      static_cast<size_t>(env_.throttle.Stride(weight, static_cast<int64_t>(step_documents_)));

  std::vector<Deferred> changes;
  store::Cursor cursor =
      step.before().Scan(deferral.buffer, {deferral.from, ""}, store::Access::kCached);
  for (size_t bytes = 0; cursor.Valid() && changes.size() < most && bytes < kMostStepBytes;) {
    Deferred& change = changes.emplace_back(std::string(cursor.key()), std::string(cursor.value()),
                                            cursor.value().size());
    if (const auto overlay = DeferredChange::Decode(change.change).overlay; !overlay.empty()) {
      change.new_bytes = bson::Overlay(overlay).result_bytes();
    }
    for (cursor.Next(); cursor.Valid() && cursor.key().starts_with(change.id_key); cursor.Next()) {
      change.new_bytes = std::max(change.new_bytes, effect::PatchedSize(cursor.value()));
    }
    bytes += CostOf(change.new_bytes, collection);
  }
  std::optional<std::string> rest;
  if (cursor.Valid()) rest = cursor.key();
  if (const size_t count = ReadStored(collection, changes, helpers_); count < changes.size()) {
    rest = changes[count].id_key;
    changes.resize(count);
  }

  const size_t shares = (changes.size() + kDocumentsPerShare - 1) / kDocumentsPerShare;
  helpers_.ParallelFor(shares, [&](size_t share) {
    store::Batch batch(step.before());
    const size_t end = std::min(changes.size(), (share + 1) * kDocumentsPerShare);
    for (size_t i = share * kDocumentsPerShare; i < end; ++i) Apply(collection, changes[i], batch);
    step.WriteAhead(batch);
  });
  step.DeferFrom(id_, rest);
  return changes.size();
}

}  // namespace underway::job
