// Keeps any text out of the error with which RocksDB stops.
//
// In RocksDB 7.8 an unordered write copies that error without a lock, while a graver one may
// replace it and free its text. A listener is shown each error first, and may change it, unless the
// error is marked as a loss of data. So this takes the mark off what files report.
#pragma once

#include <rocksdb/file_system.h>

#include <memory>

namespace underway::engine {

std::shared_ptr<rocksdb::FileSystem> WithoutLossMarks(
    const std::shared_ptr<rocksdb::FileSystem>& files);

// For the listener. RocksDB treats the result as it would `error`.
rocksdb::Status WithoutText(const rocksdb::Status& error);

}  // namespace underway::engine
