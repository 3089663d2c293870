#include "job/migration/in_place.h"

#include "base/logging.h"
#include "job/build.h"

namespace underway::job {
namespace {

using store::DurableSnapshot;

constexpr auto kReleased = DurableSnapshot::Use::kReleased;

void MakeNewCopy(store::Store& store, const Options& options, catalog::CollectionId id) {
  MemoryPool memory(options.memory_bytes);
  Throttle throttle;
  Progress progress;
  const Environment env{store,
                        options,
                        memory,
                        throttle,
                        progress,
                        /*migration=*/true,
                        /*in_place=*/true};
  RecoverRuns(store);
  store.Barrier();
  store.FreeGarbage();  // The old indexes, and the store's own names for the tables.
  const Work work = MigrationOf(FindCollection(*store.Current(), id));
  Builder builder(env, work);
  while (builder.Advance()) continue;
  builder.Close();
}

}  // namespace

void FinishMigrationsInPlace(store::Store& store, const Options& options) {
  std::vector<catalog::CollectionId> deferring;
  for (const auto opened = store.Current();
       const store::CollectionView& each : opened->unfinished()) {
    if (!each.layout().deferral) continue;
    deferring.push_back(each.definition().id);
    LogInfo("this member first finishes the migration of {} that an earlier release began in place",
            each.definition().ns);
  }
  for (const catalog::CollectionId id : deferring) {
    if (FindCollection(*store.Current(), id).layout().released()) MakeNewCopy(store, options, id);
    ReplayDeferred(store, id);
  }
  // A crash may have left the tables of a collection that has since switched, or been dropped.
  for (const catalog::CollectionId id : DurableSnapshot::List(store, kReleased)) {
    DurableSnapshot::Remove(store, id, kReleased);
  }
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

void FailInPlace(store::Store& store, std::string_view why) {
  const Error damage(Code::kDataCorruptionDetected,
                     fmt::format("a migration in place cannot be finished: {}", why));
  store.ReportDamage(damage);
  throw Error(damage);
}

}  // namespace underway::job
