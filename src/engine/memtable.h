// Makes RocksDB order its memtables with an EntryTree.
#pragma once

#include <functional>
#include <memory>
#include <string_view>
#include <vector>

namespace rocksdb {
class MemTableRepFactory;
}

namespace underway::engine {

class EntryTree;
struct VersionedKey;

// For families with the default comparator and no prefix extractor.
std::shared_ptr<rocksdb::MemTableRepFactory> NewMemtableFactory();

// Rises with the first write to any memtable of the process.
uint64_t UsedMemtables();

// Of an entry whose key is VersionedKey::FromEntry.
std::string_view ValueOfEntry(const VersionedKey& key);

// While one exists, this thread's entries may enter their memtables late, several at a time.
// Nothing may read them or seal a memtable meanwhile.
class GroupedInserts {
 public:
  GroupedInserts();
  ~GroupedInserts();
  GroupedInserts(const GroupedInserts&) = delete;
  GroupedInserts& operator=(const GroupedInserts&) = delete;
};

// Those that `make_iterator` opens, in order. RocksDB's own iterators hide their tombstones.
std::vector<const EntryTree*> OpenedMemtables(const std::function<void()>& make_iterator);

}  // namespace underway::engine
