// The cache of tables' blocks.
#pragma once

#include <rocksdb/cache.h>

#include <atomic>
#include <memory>

namespace underway::engine {

// Once the cache is full, few data blocks of documents stay. Thread-safe.
//
// On data far larger than memory such a block is rarely read twice, and the cache of values has the
// document that was. They would push out the tables' indexes and filters, which every read needs.
class DataBlockChoice {
 public:
  bool Keeps(const rocksdb::Cache& cache);

 private:
  std::atomic<bool> full_ = false;
};

// `cache`, with that choice made for whatever RocksDB adds.
std::shared_ptr<rocksdb::Cache> KeepFewDataBlocks(std::shared_ptr<rocksdb::Cache> cache);

}  // namespace underway::engine
