// A migration in place, for a member without room for two copies. The member steps aside meanwhile
// (step_aside.h). It goes on applying the log, but only into a buffer, so both copies stand still.
//
// 1. Release defers the writes, sums and measures the old copy, and takes its tables out of the
//    store if the new one will fit.
// 2. A Builder makes the new copy as usual. It unlinks each old table that it has scanned, and
//    compares the new copy with the sum.
// 3. Replay (replay.h) applies the deferred writes to the new copy.
//
// Invariant: every document is durably in an old table, a run or the new copy. After the release
// there is no way back, so damage to any of those is damage to the store.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "job/migration/digest.h"
#include "job/plan.h"

namespace underway::job {

// One thread. After a throw, use another.
class Release {
 public:
  // Whether the collection's new copy fits, if it is larger by `growth`.
  using Fits = std::function<bool(const store::CollectionView& collection, uint64_t growth)>;

  // Begins or resumes. `env` and `work` must outlive it.
  Release(const Environment& env, const Work& work, Fits fits)
      : env_(env), work_(work), fits_(std::move(fits)) {}

  // One round. False once the old copy is durably released.
  bool Advance();

 private:
  void Defer();
  void TakeTables();

  const Environment& env_;
  const Work& work_;
  const Fits fits_;
  std::optional<Comparison> sum_;
};

// The tables of a released copy's documents.
class OldTables {
 public:
  // Reports damage, and throws, unless all that hold `unscanned` keys are there.
  OldTables(store::Store& store, const store::CollectionView& collection,
            const RangeSet& unscanned);

  std::unique_ptr<store::DocumentSource> Read(const column::Paths& paths) const;
  // Where to cut the scan.
  std::vector<std::string> Cuts() const;
  // Unlinks the others. A checkpoint with no more than these left to scan must be durable.
  void KeepOnly(const RangeSet& unscanned) { tables_->KeepOnly(unscanned); }

  // Removes those of collections that have been dropped or have switched. `busy` ones may be about
  // to be released.
  static void RemoveUnused(store::Store& store, const std::vector<Work>& busy);

 private:
  const store::Prefix documents_;
  const std::unique_ptr<store::DurableSnapshot> tables_;
};

// Has the store replaced, since a part of its only copy of a collection is gone.
[[noreturn]] void FailInPlace(store::Store& store, std::string_view why);

}  // namespace underway::job
