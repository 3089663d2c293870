// Applies the writes that a migration in place has deferred, in the order of their ids.
#include <algorithm>
#include <atomic>

#include "base/pool.h"
#include "effect/patch.h"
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
constexpr size_t kMostStepDocuments = 1 << 15;
constexpr size_t kMostStepBytes = 8 << 20;
constexpr std::chrono::seconds kRoundTime{3};  // Between barriers.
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
      if (collection.FindById(change.id_key, stored)) change.stored = stored.bytes();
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
    document = bson::View(patched);
  }
  if (!old && !document) return;
  batch.ChangeStored({.collection = &collection,
                      .id_key = deferred.id_key,
                      .existed = old.has_value(),
                      .document = document,
                      .old_fields = old});
}

void ApplySome(store::Step& step, catalog::CollectionId id, Pool& helpers) {
  const store::CollectionView& collection = FindCollection(step.before(), id);
  const store::Deferral& deferral = *collection.layout().deferral;
  std::vector<Deferred> changes;
  store::Cursor cursor =
      step.before().Scan(deferral.buffer, {deferral.from, ""}, store::Access::kCached);
  for (size_t bytes = 0;
       cursor.Valid() && changes.size() < kMostStepDocuments && bytes < kMostStepBytes;) {
    Deferred& change = changes.emplace_back(std::string(cursor.key()), std::string(cursor.value()),
                                            cursor.value().size());
    for (cursor.Next(); cursor.Valid() && cursor.key().starts_with(change.id_key); cursor.Next()) {
      change.new_bytes = std::max(change.new_bytes, effect::PatchedSize(cursor.value()));
    }
    bytes += CostOf(change.new_bytes, collection);
  }
  std::optional<std::string> rest;
  if (cursor.Valid()) rest = cursor.key();
  if (const size_t count = ReadStored(collection, changes, helpers); count < changes.size()) {
    rest = changes[count].id_key;
    changes.resize(count);
  }

  const size_t shares = (changes.size() + kDocumentsPerShare - 1) / kDocumentsPerShare;
  helpers.ParallelFor(shares, [&](size_t share) {
    store::Batch batch(step.before());
    const size_t end = std::min(changes.size(), (share + 1) * kDocumentsPerShare);
    for (size_t i = share * kDocumentsPerShare; i < end; ++i) Apply(collection, changes[i], batch);
    step.WriteAhead(batch);
  });
  step.DeferFrom(id, rest);
}

// A flush cannot be given up, so each step must leave room for one. The replay leaves dead
// versions.
void MakeRoom(store::Store& store) {
  const auto room = [&] { return store.UpdateLedger().Room(runtime::Claim::kCompactions); };
  while (room() <= 2 * kMostStepBytes) {
    store.Barrier();
    store.FreeGarbage();
    if (room() > 2 * kMostStepBytes || store.FreeDeleted(room)) continue;
    Fail(Code::kOutOfDiskSpace, "the disk has no room to finish a migration in place");
  }
}

}  // namespace

void ReplayDeferred(store::Store& store, catalog::CollectionId collection) try {
  Pool helpers("replay", kHelpers);
  const auto deferral = [&] {
    return FindCollection(*store.Current(), collection).layout().deferral;
  };
  while (deferral()) {
    const Deadline deadline = Clock::now() + kRoundTime;
    do {
      MakeRoom(store);
      store.Run([&](store::Step& step) { ApplySome(step, collection, helpers); });
    } while (deferral() && Clock::now() < deadline);
    store.Barrier();
    if (const auto left = deferral()) store.FreeBelow(left->buffer, left->from);
  }
} catch (const Error& error) {
  if (error.code() != Code::kDataCorruptionDetected) throw;
  FailInPlace(store, error.what());
}

}  // namespace underway::job
