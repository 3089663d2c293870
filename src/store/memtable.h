// Private to the store: makes RocksDB order its memtables with an EntryTree.
#pragma once

#include <memory>

namespace rocksdb {
class MemTableRepFactory;
}

namespace underway::store {

// For families with the default comparator and no prefix extractor.
std::shared_ptr<rocksdb::MemTableRepFactory> NewMemtableFactory();

}  // namespace underway::store
