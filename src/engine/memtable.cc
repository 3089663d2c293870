#include "engine/memtable.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/memtablerep.h>

#include <utility>

#include "base/coding.h"
#include "engine/entry_tree.h"
#include "engine/table_reads.h"

namespace underway::engine {
namespace {

using rocksdb::MemTableRep;
using rocksdb::Slice;

thread_local std::vector<const EntryTree*>* opened = nullptr;

struct Group {
  void Add(EntryTree::Insertion insertion) {
    insertions[size++] = insertion;
    if (size == insertions.size()) Finish();
  }
  void Finish() { EntryTree::InsertAll({insertions.data(), std::exchange(size, 0)}); }

  bool open;
  size_t size;
  std::array<EntryTree::Insertion, EntryTree::kMostInsertions> insertions;
};
thread_local Group group;
std::atomic<uint64_t> used_memtables = 0;

VersionedKey Sought(const Slice& internal_key, const char* entry) {
  return entry != nullptr ? VersionedKey::FromEntry(entry)
                          : VersionedKey::FromInternal(internal_key.ToStringView());
}

// RocksDB may delete an iterator, only destroy it, or forget it, and does not publish the arena in
// which it expects some of them. So `delete` frees nothing, and whoever makes one sees to that.
class TreeIterator : public MemTableRep::Iterator {
 public:
  explicit TreeIterator(const EntryTree& tree) : inner_(tree) {}
  static void* operator new(size_t size) { return ::operator new(size); }
  static void operator delete(void* /*memory*/) {}

  bool Valid() const override { return inner_.Valid(); }
  const char* key() const override { return inner_.entry(); }
  void Next() override { inner_.Next(); }
  void Prev() override { inner_.Prev(); }
  void Seek(const Slice& internal_key, const char* entry) override {
    inner_.SeekAtOrAfter(Sought(internal_key, entry));
  }
  void SeekForPrev(const Slice& internal_key, const char* entry) override {
    inner_.SeekAtOrBefore(Sought(internal_key, entry));
  }
  void SeekToFirst() override { inner_.SeekAtOrAfter({"", UINT64_MAX}); }
  void SeekToLast() override { inner_.SeekToLast(); }

 private:
  EntryTree::Iterator inner_;
};

// Its memory is freed when its thread destroys the next one, or ends.
class HeapIterator final : public TreeIterator {
 public:
  using TreeIterator::TreeIterator;
  ~HeapIterator() override {
    using Free = decltype([](void* memory) { ::operator delete(memory); });
    thread_local std::unique_ptr<void, Free> destroyed;
    destroyed.reset(this);
  }
};

class TreeMemtable : public MemTableRep {
 public:
  explicit TreeMemtable(rocksdb::Allocator* arena)
      : MemTableRep(arena), tree_([this](size_t bytes) {
          char* memory = nullptr;
          return MemTableRep::Allocate(bytes, &memory);
        }) {}

  void Insert(rocksdb::KeyHandle handle) override {
    const auto* entry = static_cast<const char*>(handle);
    if (!used_.load(std::memory_order_relaxed) && !used_.exchange(true)) ++used_memtables;
    group.open ? group.Add({&tree_, entry}) : tree_.Insert(entry);
  }
  void InsertConcurrently(rocksdb::KeyHandle entry) override { Insert(entry); }

  bool Contains(const char* entry) const override {
    const VersionedKey sought = VersionedKey::FromEntry(entry);
    EntryTree::Iterator found(tree_);
    found.SeekAtOrAfter(sought);
    return found.Valid() && VersionedKey::FromEntry(found.entry()) == sought;
  }

  // Only the base class can read a LookupKey. It asks for an iterator, and is lent this one.
  void Get(const rocksdb::LookupKey& key, void* state, bool (*visit)(void*, const char*)) override {
    TreeIterator iterator(tree_);
    lent_ = &iterator;
    std::pair visitor(state, visit);
    MemTableRep::Get(key, &visitor, [](void* given, const char* entry) {
      const auto [state, visit] = *static_cast<decltype(visitor)*>(given);
      return !TooLargeToRead(ValueOfEntry(VersionedKey::FromEntry(entry)).size()) &&
             visit(state, entry);
    });
    lent_ = nullptr;
  }
  Iterator* GetDynamicPrefixIterator(rocksdb::Arena* arena) override {
    return lent_ != nullptr ? lent_ : GetIterator(arena);
  }
  Iterator* GetIterator(rocksdb::Arena* /*arena*/) override {
    if (opened != nullptr) opened->push_back(&tree_);
    return new HeapIterator(tree_);
  }

  uint64_t ApproximateNumEntries(const Slice& begin, const Slice& end) override {
    const uint64_t before = tree_.EstimateEntriesBefore(Sought(begin, nullptr));
    return std::max(before, tree_.EstimateEntriesBefore(Sought(end, nullptr))) - before;
  }
  size_t ApproximateMemoryUsage() override { return 0; }  // Besides the arena.

 private:
  static inline thread_local Iterator* lent_ = nullptr;

  EntryTree tree_;
  std::atomic<bool> used_ = false;
};

class Factory : public rocksdb::MemTableRepFactory {
 public:
  const char* Name() const override { return "underway.tree"; }
  bool IsInsertConcurrentlySupported() const override { return true; }

  using MemTableRepFactory::CreateMemTableRep;
  MemTableRep* CreateMemTableRep(const MemTableRep::KeyComparator& /*order*/,
                                 rocksdb::Allocator* allocator,
                                 const rocksdb::SliceTransform* /*prefixes*/,
                                 rocksdb::Logger* /*log*/) override {
    return new TreeMemtable(allocator);
  }
};

}  // namespace

uint64_t UsedMemtables() { return used_memtables; }

// The value's size follows the key and its version, in at most five bytes.
std::string_view ValueOfEntry(const VersionedKey& key) {
  Reader reader({key.key.end() + sizeof key.version, 5});
  const uint64_t bytes = reader.Varint();
  return {reader.rest().data(), bytes};
}

GroupedInserts::GroupedInserts() { group.open = true; }

GroupedInserts::~GroupedInserts() {
  group.Finish();
  group.open = false;
}

std::vector<const EntryTree*> OpenedMemtables(const std::function<void()>& make_iterator) {
  std::vector<const EntryTree*> trees;
  opened = &trees;
  const absl::Cleanup stop = [] { opened = nullptr; };
  make_iterator();
  return trees;
}

std::shared_ptr<rocksdb::MemTableRepFactory> NewMemtableFactory() {
  return std::make_shared<Factory>();
}

}  // namespace underway::engine
