// A B+ tree that orders the entries of one memtable.
//
// RocksDB's skip list misses the processor's cache at most of its thirty or so comparisons. Here
// each node holds eight telling bytes of every key, so a search reads a few nodes and rarely a key.
//
// Any number of threads may insert and read. Nothing is ever removed. A reader takes no lock: it
// checks that each node's version is the same after reading it, and otherwise starts again. It sees
// every entry whose insertion ended before its search began.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

namespace underway::engine {

// Ordered by `key`, then newest first.
struct VersionedKey {
  // From RocksDB's internal key: the key, then the version in eight bytes.
  static VersionedKey FromInternal(std::string_view internal);
  // From a memtable's entry, which begins with the size of its internal key and that key.
  static VersionedKey FromEntry(const char* entry);

  std::string_view key;
  uint64_t version = 0;

  bool operator==(const VersionedKey&) const = default;
};

class EntryTree {
 private:
  static constexpr int kWidth = 32;
  struct Node;
  struct Branch;
  struct Search;

 public:
  // Holds a copy of one leaf, so that insertions cannot disturb it.
  class Iterator {
   public:
    explicit Iterator(const EntryTree& tree) : tree_(tree) {}

    bool Valid() const { return at_ >= 0 && at_ < count_; }
    const char* entry() const { return entries_[at_]; }

    void SeekAtOrAfter(VersionedKey key);
    void SeekAtOrBefore(VersionedKey key);
    void SeekToLast();
    void Next();
    void Prev();

   private:
    // Stands just past what `search` counts as before it.
    void Find(const Search& search);
    void Copy(const Node& leaf);
    void LeaveEnd();

    const EntryTree& tree_;
    const Node* right_ = nullptr;
    int count_ = 0;
    int at_ = 0;
    std::array<const char*, kWidth> entries_;
  };

  // Thread-safe. Its memory outlives the tree, which never frees a node.
  using Allocate = std::function<void*(size_t bytes)>;
  explicit EntryTree(Allocate allocate);

  // The entry outlives the tree, and no other has the same key and version.
  void Insert(const char* entry);
  // The same for several entries, of any trees, whose misses of the processor's cache then overlap.
  struct Insertion {
    EntryTree* tree;
    const char* entry;
  };
  static constexpr size_t kMostInsertions = 16;
  static void InsertAll(std::span<const Insertion> insertions);

  uint64_t EstimateEntriesBefore(VersionedKey key) const;

 private:
  struct Path;

  // False if a writer got in the way. With `stop_if_full`, it ends at the first full node.
  bool Descend(const Search& search, bool stop_if_full, Path& path) const;
  // Its parts: to the root, and on to a child, which is only prefetched until Arrive.
  bool Begin(Path& path) const;
  static void Leave(const Search& search, Path& path);
  static bool Arrive(Path& path);
  void Split(const Path& path);
  template <class Kind>
  Kind* New();

  Allocate allocate_;
  std::atomic<Node*> root_;
  std::atomic<uint64_t> splits_ = 0;
};

}  // namespace underway::engine
