// A log that does not fit the store starts afresh. But the store may be the wrong one, as when its
// mount is late. So the log stays in `Directory::kept`, and returns if its own store does.
//
// Invariant: it only ever replaces a log without entries, and leaves the member unverified. So
// consensus sees no more than a member that has come back on an old disk.
#pragma once

#include "replica/directory.h"

namespace underway::replica {

// Call it before the log is reset. It replaces any log that was kept earlier.
void KeepLogForItsStore(const Directory& directory);

// Puts the kept log's files in the place of the log's. After a crash, either log is whole.
void PutKeptLogBack(const Directory& directory);

}  // namespace underway::replica
