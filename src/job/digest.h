// Compares a migration's two copies at one snapshot, by sums of hashes that do not depend on the
// order of the documents.
//
// It reads each document's checksum from the column files where there are any. It keeps no
// checkpoint, since no snapshot outlives a crash, and so it does not obey the job's rate limit.
#pragma once

#include "job/round.h"

namespace underway::job {

// No target of the next copy may be buffering, or have anything left to drain. False if the job is
// interrupted first. Throws kDataCorruptionDetected unless both copies hold the same documents.
bool CompareCopies(const Environment& env, catalog::CollectionId id);

}  // namespace underway::job
