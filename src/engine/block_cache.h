// The cache of tables' blocks.
#pragma once

#include <rocksdb/cache.h>

#include <memory>

namespace underway::engine {

// `cache`, as the families of documents use it. Once it is full, few of their data blocks stay.
//
// On data far larger than memory such a block is rarely read twice, and the cache of values has the
// document that was. They would push out the tables' indexes and filters, which every read needs.
std::shared_ptr<rocksdb::Cache> KeepFewDataBlocks(std::shared_ptr<rocksdb::Cache> cache);

}  // namespace underway::engine
