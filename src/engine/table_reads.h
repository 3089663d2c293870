// Keeps network threads from waiting for the disk.
//
// For an Operation that avoids the disk, a table's bytes come from memory or not at all (see
// block_reads.h): the read fails, and the operation records it. RocksDB overlooks some failed
// reads, so whoever calls it must ThrowIfDiskAvoided before believing any result.
#pragma once

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include "base/operation.h"

namespace underway::engine {

// The machine's own files, read that way.
rocksdb::Env& LocalEnv();

// The type of a read whose block many lookups pass, so that the kernel's cache should keep it.
inline constexpr rocksdb::IOType kWorthCaching = rocksdb::IOType::kIndex;

inline void ThrowIfDiskAvoided() {
  if (const Operation* operation = Operation::Current()) operation->ThrowIfDiskAvoided();
}

// Whether a read or an opening failed only for that reason.
bool IsRefusal(const rocksdb::Status& status);

// Whether copying this much would hold up a network thread. It then counts as avoiding the disk.
bool TooLargeToRead(size_t bytes);

}  // namespace underway::engine
