// Finishes a migration in place, which a release up to 0.6.1 may have left half done.
//
// Such a member applied the log only into a buffer (store::Deferral), and then released its old
// copy: it took the documents' tables out of the store, and kept a sum of them. What is left to do:
//
// 1. If the old copy is released, a Builder makes the new one as usual. It unlinks each old table
//    that it has scanned, and compares the new copy with the sum.
// 2. The deferred writes are replayed into whichever copy is then live.
//
// Invariant: every document is durably in an old table, a run or the new copy. There is no way
// back, so damage to any of those is damage to the store.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "job/options.h"
#include "store/documents/document_scan.h"
#include "store/files/durable_snapshot.h"

namespace underway::job {

// Before anything else uses the store. It returns at once unless some collection has a Deferral,
// and after a crash it goes on from its checkpoints.
void FinishMigrationsInPlace(store::Store& store, const Options& options);

// Step 2. Each step of the store applies the changes below some id, and ends the deferral there.
void ReplayDeferred(store::Store& store, catalog::CollectionId collection);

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

 private:
  const store::Prefix documents_;
  const std::unique_ptr<store::DurableSnapshot> tables_;
};

// Has the store replaced, since a part of its only copy of a collection is gone.
[[noreturn]] void FailInPlace(store::Store& store, std::string_view why);

}  // namespace underway::job
