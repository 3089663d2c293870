// Lets RocksDB's writes draw on the member's reserve when they find the disk full. If that makes no
// room, a flush waits for some.
#pragma once

#include <rocksdb/file_system.h>

#include <atomic>
#include <memory>

#include "runtime/disk_claims.h"

namespace underway::engine {

// Every write draws as a flush does, so compactions must be limited above it. See CompactionRoom.
// `waiting` counts the writes that wait for room.
std::shared_ptr<rocksdb::FileSystem> WithReserve(const std::shared_ptr<rocksdb::FileSystem>& files,
                                                 runtime::DiskLedger& ledger,
                                                 std::atomic<int>& waiting);

}  // namespace underway::engine
