#include "job/migration/in_place.h"

#include <algorithm>

#include "base/logging.h"
#include "job/build.h"

namespace underway::job {
namespace {

using store::DurableSnapshot;

constexpr auto kReleased = DurableSnapshot::Use::kReleased;
// A table goes only once every piece of the scan that it overlaps is done, so pieces are small.
constexpr uint64_t kPieceBytes = 16 << 20;
constexpr uint64_t kLeastPieces = 64, kMostPieces = 8192;

// Whether the next copy can be finished from the old documents' tables alone.
bool GoesOnInPlace(const store::CollectionView& collection, const Work& work) {
  const store::Layout& layout = collection.layout();
  const auto saved = DecodeCheckpoint(collection.snapshot().JobRecord(work.record));
  return saved && !saved->references && !saved->unproven && layout.MissingIndexes().empty() &&
         layout.next->documents().mode != store::Mode::kDirect;
}

}  // namespace

bool Release::Advance() {
  const store::Layout layout = FindCollection(*env_.store.Current(), work_.collection).layout();
  if (layout.released()) {
    env_.store.Barrier();
    env_.store.FreeGarbage();  // The old indexes, and the store's own names for the tables.
    return false;
  }
  if (!layout.deferral) {
    Defer();
  } else if (layout.deferral->replaying()) {
    Fail(Code::kIndexBuildAborted, "the deferred writes are being replayed");
  } else if (!sum_) {
    if (!layout.next) env_.progress.SetPhase(Phase::kScan);
    sum_.emplace(env_, work_.collection);
  } else if (!sum_->Advance()) {
    TakeTables();
  }
  return true;
}

void Release::Defer() {
  const std::shared_ptr<const store::Snapshot> snapshot = env_.store.Current();
  const store::CollectionView& collection = FindCollection(*snapshot, work_.collection);
  if (const auto& next = collection.layout().next; next && !GoesOnInPlace(collection, work_)) {
    Discard(env_.store, {.record = work_.record,
                         .collection = work_.collection,
                         .discarded = {next->documents().prefix}});
  }
  env_.store.Run([&](store::Step& step) { step.Defer(work_.collection); });
  LogInfo("job {} migrates {} in place, for lack of room for two copies", work_.job,
          collection.definition().ns);
}

void Release::TakeTables() {
  const uint64_t checksums = sum_->old_checksums();
  const std::shared_ptr<const store::Snapshot> snapshot = env_.store.Current();
  const store::CollectionView& collection = FindCollection(*snapshot, work_.collection);
  const uint64_t growth = GrowthMeter::Growth(collection, sum_->growth());
  if (!fits_(collection, growth)) {
    Fail(Code::kIndexBuildAborted, "the new copy would not fit");  // The next plan turns back.
  }
  const store::Prefix documents = collection.layout().live.documents().prefix;
  const uint64_t pieces =
      std::clamp(snapshot->StoredBytes(documents) / kPieceBytes, kLeastPieces, kMostPieces);
  std::string cuts;
  for (const std::string& cut : collection.SplitPoints({}, pieces)) PutBytes(cuts, cut);
  DurableSnapshot::Take(env_.store, work_.collection, {&documents, 1}, kReleased)->SetNote(cuts);
  env_.store.Run([&](store::Step& step) { step.ReleaseLive(work_.collection, checksums); });
  env_.store.Barrier();
  sum_.reset();
  DurableSnapshot::Remove(env_.store, work_.collection);
}

OldTables::OldTables(store::Store& store, const store::CollectionView& collection,
                     const RangeSet& unscanned)
    : documents_(collection.layout().deferral->released),
      tables_(DurableSnapshot::OpenReleased(store, collection.definition().id, unscanned)) {
  if (!tables_) FailInPlace(store, "a table of the old copy is missing");
}

std::unique_ptr<store::DocumentSource> OldTables::Read(const column::Paths& paths) const {
  return std::make_unique<store::DocumentSource>(*tables_, documents_, paths);
}

std::vector<std::string> OldTables::Cuts() const {
  const std::string note = tables_->Note().value_or("");
  std::vector<std::string> cuts;
  for (Reader in(note); !in.done();) cuts.emplace_back(in.Bytes());
  return cuts;
}

void OldTables::RemoveUnused(store::Store& store, const std::vector<Work>& busy) {
  for (const catalog::CollectionId id : DurableSnapshot::List(store, kReleased)) {
    if (std::ranges::count(busy, id, &Work::collection) != 0) continue;
    const std::shared_ptr<const store::Snapshot> snapshot = store.Current();
    const store::CollectionView* collection = snapshot->FindCollection(id);
    if (collection != nullptr && collection->layout().released()) continue;
    store.Barrier();  // Or a crash could bring back a layout that needs them.
    DurableSnapshot::Remove(store, id, kReleased);
  }
}

void FailInPlace(store::Store& store, std::string_view why) {
  const Error damage(Code::kDataCorruptionDetected,
                     fmt::format("a migration in place cannot be finished: {}", why));
  store.ReportDamage(damage);
  throw Error(damage);
}

}  // namespace underway::job
