// Where apply may stop buffering: a scan that has yet to reach a document will see its changes.
// The mark, Target::skip_from, rises in a few stages, well ahead of the scan. One thread.
//
// Why that is exact. The scan reads a key only in a state that is no older than the mark's passing
// it, so each change of that document is either in that state or buffered. And no record of it is
// older than a skipped change, since the mark only rises.
//
// Across a crash. The mark is not stored, so replay and all that follows are buffered. A skipped
// change that the crash kept is in the table files, and its key is still to scan: no checkpoint
// leaves out a key until a barrier covers the mark's passing it. So the keys past the last document
// stay in the checkpoint until the mark is gone.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "job/round.h"

namespace underway::job {

using Mark = std::optional<std::string>;  // None: everything is buffered.

// The share of the collection that a scan can expect to read in a round. It may be above 1.
double FirstRoundShare(const Environment& env, const store::CollectionView& collection,
                       bool migration);

class Stages {
 public:
  // The mark to begin with. A scan that may end in its first round has none: each stage costs a
  // barrier.
  Mark First(const Environment& env, const store::CollectionView& collection, bool migration);
  // The mark that should follow `mark`, after a round that scanned `round_documents`. It is higher
  // if the scan has nothing left before `mark`.
  Mark Next(const store::CollectionView& collection, const std::string& mark, const RangeSet& left,
            const Tally& tally, uint64_t round_documents);

 private:
  Mark Beyond(const store::CollectionView& collection, double share);

  std::optional<std::vector<std::string>> ends_;  // Of all stages but the last.
};

}  // namespace underway::job
