// Makes RocksDB order its memtables with an EntryTree.
#pragma once

#include <functional>
#include <memory>
#include <vector>

namespace rocksdb {
class MemTableRepFactory;
}

namespace underway::engine {

class EntryTree;

// For families with the default comparator and no prefix extractor.
std::shared_ptr<rocksdb::MemTableRepFactory> NewMemtableFactory();

// Those that `make_iterator` opens, in order. RocksDB's own iterators hide their tombstones.
std::vector<const EntryTree*> OpenedMemtables(const std::function<void()>& make_iterator);

}  // namespace underway::engine
