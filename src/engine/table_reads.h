// Keeps network threads from waiting for the disk.
//
// For an Operation that avoids the disk, a table's bytes come from the kernel's cache or not at
// all: the read fails, and the operation records it. RocksDB overlooks some failed reads, so
// whoever calls it must ThrowIfDiskAvoided before believing any result.
#pragma once

#include <rocksdb/env.h>

#include "base/operation.h"

namespace underway::engine {

// The machine's own files, read that way.
rocksdb::Env& LocalEnv();

inline void ThrowIfDiskAvoided() {
  if (const Operation* operation = Operation::Current()) operation->ThrowIfDiskAvoided();
}

// Whether a read or an opening failed only for that reason.
bool IsRefusal(const rocksdb::Status& status);

// Whether this thread has lately been refused so many reads that the next is likely to need the
// disk too. A caller that acts on that must say so: the guess wears off, and is then tested again.
bool ExpectsDisk();
void NoteDiskExpected();
// Such a guess was right.
void NoteDiskNeeded();

// Whether copying this much would hold up a network thread. It then counts as avoiding the disk.
bool TooLargeToRead(size_t bytes);

}  // namespace underway::engine
