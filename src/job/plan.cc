#include "job/plan.h"

#include <algorithm>
#include <set>

#include "index/keys.h"
#include "job/checkpoint.h"

namespace underway::job {
namespace {

constexpr size_t kSampleDocuments = 16;

double Median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[(values.size() - 1) / 2];
}

// The runs and the finished index, before compression. It errs low: a job that runs out of room
// pauses, but one that is thought too large never begins. So odd documents must not sway it. The
// sample is spread over the stored bytes, and is scaled both by documents and by their size.
uint64_t BytesToBuild(const store::CollectionView& collection, catalog::JobId job) {
  std::vector<index::KeyGenerator> generators;
  for (const catalog::Index& index : collection.definition().indexes) {
    if (index.job == job) generators.emplace_back(index.spec);
  }
  std::vector<std::string> places = collection.SplitPoints({}, kSampleDocuments);
  places.emplace_back();
  std::vector<double> per_document, per_byte;
  index::Keys keys;
  for (const std::string& place : places) {
    const store::Cursor cursor = collection.ScanDocuments({place, ""});
    if (!cursor.Valid()) continue;
    uint64_t bytes = 0;
    for (const index::KeyGenerator& generator : generators) {
      generator.Generate(cursor.document(), keys);
      for (size_t i = 0; i < keys.size(); ++i) bytes += keys[i].size() + cursor.key().size();
    }
    per_document.push_back(static_cast<double>(bytes));
    per_byte.push_back(per_document.back() / static_cast<double>(cursor.value().size()));
  }
  if (per_document.empty()) return 0;
  return static_cast<uint64_t>(
      2 * std::min(Median(per_document) * static_cast<double>(collection.count()),
                   Median(per_byte) * static_cast<double>(collection.bytes())));
}

// The new copy, and the runs that are not yet freed when it is nearly whole.
uint64_t BytesToMigrate(const store::CollectionView& collection) {
  uint64_t bytes = 0;
  for (const store::Target& target : collection.layout().live.targets) {
    bytes += collection.snapshot().StoredBytes(target.prefix);
  }
  return bytes + bytes / 2;
}

uint64_t Buffered(const store::CollectionView& collection) {
  uint64_t records = 0;
  for (const store::BoundTarget& bound : collection.targets()) {
    if (bound.target.side) records += *bound.buffered;
  }
  return records;
}

class Planner {
 public:
  Planner(const store::Snapshot& snapshot, const Circumstances& circumstances)
      : snapshot_(snapshot), circumstances_(circumstances) {
    for (store::Cursor cursor = snapshot.ScanJobRecords(); cursor.Valid(); cursor.Next()) {
      orphans_.emplace(cursor.key());
    }
  }

  Plan Make() && {
    for (const store::CollectionView& collection : snapshot_.collections()) Add(collection);
    for (const auto& [id, job] : snapshot_.catalog().jobs) {
      if (!job.running()) continue;
      const std::string record = RecordKey(RecordKind::kVerdict, id);
      orphans_.erase(record);
      if (!job.paused && std::ranges::count(circumstances_.verdicts, id) > 0) {
        plan_.work.push_back({Work::Kind::kVerdict, record, job.collection, id});
      }
    }
    for (const std::string& record : orphans_) {
      plan_.work.push_back({.kind = Work::Kind::kDiscard, .record = record});
    }
    return std::move(plan_);
  }

 private:
  // The collection's unfinished jobs: the one that is begun, then builds, oldest first, then the
  // migration.
  std::vector<Work> Candidates(const store::CollectionView& collection, const std::string& record) {
    const catalog::Collection& definition = collection.definition();
    std::vector<Work> candidates;
    const auto add = [&](Work::Kind kind, catalog::JobId job, bool begun) {
      if (!plan_.unfinished.try_emplace(job, Unfinished{definition.id, begun}).second) return;
      candidates.insert(begun ? candidates.begin() : candidates.end(),
                        {kind, record, definition.id, job});
    };
    for (const catalog::Index& index : definition.indexes) {
      if (collection.CompleteIndex(index.id) != nullptr) continue;
      add(Work::Kind::kBuild, index.job, collection.layout().live.FindIndex(index.id) != nullptr);
    }
    if (collection.format() != definition.format) {
      const std::optional<store::Copy>& next = collection.layout().next;
      add(Work::Kind::kMigrate, definition.migration, next && next->format == definition.format);
    }
    return candidates;
  }

  void Add(const store::CollectionView& collection) {
    const std::string record = RecordKey(RecordKind::kBuild, collection.definition().id);
    const std::vector<Work> candidates = Candidates(collection, record);
    const bool begun = !candidates.empty() && plan_.unfinished[candidates.front().job].begun;
    const bool recorded = orphans_.erase(record) > 0;
    // Below half of the reserve, the side buffer itself would soon fill the disk.
    const bool no_room = circumstances_.free_bytes < circumstances_.reserve_bytes / 2;
    if (begun ? no_room : recorded || collection.layout().next) {
      plan_.work.push_back({Work::Kind::kDiscard, record, collection.definition().id});
      return;
    }
    catalog::JobId holder = 0;
    for (const Work& work : candidates) {
      Unfinished& unfinished = plan_.unfinished[work.job];
      if (unfinished.begun) unfinished.buffered = Buffered(collection);
      unfinished.stalled = holder != 0;
      unfinished.note = holder != 0 ? fmt::format("held behind job {}", holder)
                                    : Obstacle(collection, work, unfinished);
      if (unfinished.note.empty()) plan_.work.push_back(work);
      if (holder == 0 && (unfinished.begun || unfinished.note.empty())) holder = work.job;
    }
  }

  std::string Obstacle(const store::CollectionView& collection, const Work& work,
                       Unfinished& unfinished) const {
    const catalog::Job* job = snapshot_.catalog().FindJob(work.job);
    if (job != nullptr && job->paused) return "paused";
    if (circumstances_.copying) return "waiting for the copy of another member's store";
    const bool migration = work.kind == Work::Kind::kMigrate;
    uint64_t needed = circumstances_.reserve_bytes;
    if (!unfinished.begun) {
      needed += migration ? BytesToMigrate(collection) : BytesToBuild(collection, work.job);
    }
    // A drain needs no more room, and frees the side buffer.
    const std::vector<store::Target> targets = UnfinishedTargets(collection.layout());
    const bool draining = !targets.empty() && targets.front().mode == store::Mode::kDrain;
    if (needed > circumstances_.free_bytes && !draining) {
      unfinished.stalled = true;
      return fmt::format("waiting for disk space: it needs {} MiB, and {} MiB are free",
                         needed >> 20, circumstances_.free_bytes >> 20);
    }
    if (migration && !circumstances_.may_migrate(snapshot_.catalog(), collection.definition())) {
      return "waiting for this member's turn";
    }
    return {};
  }

  const store::Snapshot& snapshot_;
  const Circumstances& circumstances_;
  std::set<std::string> orphans_;  // Records that nothing has claimed yet.
  Plan plan_;
};

}  // namespace

Plan MakePlan(const store::Snapshot& snapshot, const Circumstances& circumstances) {
  return Planner(snapshot, circumstances).Make();
}

bool IsComplete(const store::Snapshot& snapshot, const catalog::Job& job) {
  const store::CollectionView* collection = snapshot.FindCollection(job.collection);
  if (collection == nullptr) return true;
  const catalog::Collection& definition = collection->definition();
  if (job.kind == catalog::JobKind::kMigration) {
    return definition.migration != job.id || collection->format() == definition.format;
  }
  return std::ranges::all_of(definition.indexes, [&](const catalog::Index& index) {
    return index.job != job.id || collection->CompleteIndex(index.id) != nullptr;
  });
}

std::vector<store::Target> UnfinishedTargets(const store::Layout& layout) {
  std::vector<store::Target> targets = layout.next ? layout.next->targets : layout.live.targets;
  std::erase_if(targets, [](const store::Target& t) { return t.mode == store::Mode::kDirect; });
  return targets;
}

}  // namespace underway::job
