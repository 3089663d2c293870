#include "engine/entry_tree.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <thread>

#include "base/coding.h"

namespace underway::engine {
namespace {

constexpr size_t kCacheLineBytes = 64;

// A field that readers load while a writer may be changing it.
template <class T>
class Shared {
 public:
  operator T() const { return value_.load(std::memory_order_acquire); }
  void Set(T value) { value_.store(value, std::memory_order_release); }

 private:
  std::atomic<T> value_{};
};

// The eight bytes from `skip` on, padded with zeros. Among keys that agree before that, a lesser
// head means a lesser key.
uint64_t Head(std::string_view key, size_t skip) {
  if (key.size() >= skip + 8) return LoadBigEndian64(key.data() + skip);
  if (key.size() >= 8 && key.size() > skip) {
    return LoadBigEndian64(key.end() - 8) << 8 * (skip + 8 - key.size());
  }
  char padded[8] = {};
  if (key.size() > skip) key.copy(padded, sizeof padded, skip);
  return LoadBigEndian64(padded);
}

}  // namespace

VersionedKey VersionedKey::FromInternal(std::string_view internal) {
  const size_t size = internal.size() - sizeof(uint64_t);
  return {{internal.data(), size}, Load<uint64_t>(internal.data() + size)};
}

VersionedKey VersionedKey::FromEntry(const char* entry) {
  const auto first = static_cast<uint8_t>(*entry);
  if (first < 0x80) [[likely]] {
    return FromInternal({entry + 1, first});
  }
  constexpr size_t kMaxVarintBytes = 5;
  Reader reader({entry, kMaxVarintBytes});
  const size_t size = reader.Varint();
  return FromInternal({reader.rest().data(), size});
}

// Divides the entries into those before it and the rest.
struct EntryTree::Search {
  enum Edge { kBefore, kAfter, kAfterAll };

  bool IsPast(const char* entry) const {
    const VersionedKey other = VersionedKey::FromEntry(entry);
    if (const int order = sought.key.compare(other.key); order != 0) return order > 0;
    return sought.version == other.version ? edge == kAfter : sought.version < other.version;
  }

  VersionedKey sought;
  Edge edge;
};

// A leaf's entries are the memtable's. A branch's are the first of each child but its first.
// All that can come to a node lie between its fences, so they share their first `skip` bytes.
struct EntryTree::Node {
  explicit Node(bool leaf = true) : is_leaf(leaf) {}

  // Waits out any writer.
  uint32_t BeginRead() const {
    for (int spins = 0;; ++spins) {
      const uint32_t seen = version.load(std::memory_order_acquire);
      if (seen % 2 == 0) return seen;
      if (spins > 200) std::this_thread::yield();
    }
  }
  bool IsStill(uint32_t seen) const { return version.load(std::memory_order_acquire) == seen; }
  bool TryLock(uint32_t seen) { return version.compare_exchange_strong(seen, seen + 1); }
  void Unlock() {
    version.store(version.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  }

  // The number of entries before the search. Safe, though meaningless, during a write.
  int Rank(const Search& search) const {
    const int size = count;
    if (search.edge == Search::kAfterAll) return size;
    const uint64_t sought = Head(search.sought.key, skip);
    int first = 0;
    int last = 0;
    for (int i = 0; i < size; ++i) {
      const uint64_t head = heads[i];
      first += head < sought;
      last += head <= sought;
    }
    // Ties are mostly versions of one key, and both readers and writers want the newest.
    for (int middle = first; first < last; middle = (first + last) / 2) {
      search.IsPast(entries[middle]) ? first = middle + 1 : last = middle;
    }
    return first;
  }

  // The entry that Rank will compare first, if any.
  void PrefetchTie(const Search& search) const {
    const uint64_t sought = Head(search.sought.key, skip);
    const int size = count;
    int first = 0;
    for (int i = 0; i < size; ++i) first += heads[i] < sought;
    if (first < size && heads[first] == sought) __builtin_prefetch(entries[first]);
  }

  void InsertAt(int at, const char* entry) {
    const int size = count;
    for (int i = size; i > at; --i) {
      heads[i].Set(heads[i - 1]);
      entries[i].Set(entries[i - 1]);
    }
    heads[at].Set(Head(VersionedKey::FromEntry(entry).key, skip));
    entries[at].Set(entry);
    count.Set(size + 1);
  }

  // Takes entries [first, last) of `from`, which may be this node, between new fences.
  void Assign(const Node& from, int first, int last, const char* new_low, const char* new_high) {
    low = new_low;
    high = new_high;
    if (low != nullptr && high != nullptr) {
      const std::string_view least = VersionedKey::FromEntry(low).key;
      skip.Set(std::ranges::mismatch(least, VersionedKey::FromEntry(high).key).in1 - least.begin());
    }
    for (int i = first; i < last; ++i) {
      const char* entry = from.entries[i];
      entries[i - first].Set(entry);
      heads[i - first].Set(Head(VersionedKey::FromEntry(entry).key, skip));
    }
    count.Set(last - first);
  }

  std::atomic<uint32_t> version = 0;  // Odd while a writer holds the node.
  Shared<int> count;
  Shared<uint32_t> skip;
  const bool is_leaf;
  Shared<Node*> right;        // Of a leaf.
  const char* low = nullptr;  // The fences are for writers only. Null is no limit.
  const char* high = nullptr;
  std::array<Shared<uint64_t>, kWidth> heads;
  std::array<Shared<const char*>, kWidth> entries;
};

struct EntryTree::Branch : Node {
  Branch() : Node(false) {}

  // `child` follows the one at `at`.
  void AddChild(int at, Node* child) {
    for (int i = count; i > at; --i) children[i + 1].Set(children[i]);
    children[at + 1].Set(child);
    InsertAt(at, child->low);
  }

  std::array<Shared<Node*>, kWidth + 1> children;
};

// Where a descent ended, and the versions that it saw.
struct EntryTree::Path {
  Node* node = nullptr;
  uint32_t version = 0;
  Branch* parent = nullptr;
  uint32_t parent_version = 0;
  int slot = 0;  // Of `node` in `parent`.
  // The part of all entries that lies before `node`, and in it, if the tree were even.
  double before = 0;
  double share = 1;
};

template <class Kind>
Kind* EntryTree::New() {
  size_t room = sizeof(Kind) + kCacheLineBytes - 1;
  void* memory = allocate_(room);
  return new (std::align(kCacheLineBytes, sizeof(Kind), memory, room)) Kind();
}

EntryTree::EntryTree(Allocate allocate) : allocate_(std::move(allocate)), root_(New<Node>()) {}

inline bool EntryTree::Begin(Path& path) const {
  path = {.node = root_};
  path.version = path.node->BeginRead();
  return path.node == root_;
}

inline void EntryTree::Leave(const Search& search, Path& path) {
  path.parent = static_cast<Branch*>(path.node);
  path.parent_version = path.version;
  path.slot = path.parent->Rank(search);
  path.node = path.parent->children[path.slot];
  for (size_t offset = 0; offset < sizeof(Node); offset += kCacheLineBytes) {
    __builtin_prefetch(reinterpret_cast<const char*>(path.node) + offset);
  }
}

inline bool EntryTree::Arrive(Path& path) {
  path.version = path.node->BeginRead();
  return path.parent->IsStill(path.parent_version);
}

bool EntryTree::Descend(const Search& search, bool stop_if_full, Path& path) const {
  if (!Begin(path)) return false;
  while (!path.node->is_leaf && !(stop_if_full && path.node->count == kWidth)) {
    Leave(search, path);
    path.share /= path.parent->count + 1;
    path.before += path.share * path.slot;
    if (!Arrive(path)) return false;
  }
  return true;
}

// All descend a level in turn. One that meets a change or a full leaf starts over by itself.
void EntryTree::InsertAll(std::span<const Insertion> insertions) {
  struct Descent {
    Search search;
    Path path;
    bool sound;
    bool arrived;
  };
  absl::InlinedVector<Descent, kMostInsertions> descents;
  for (const auto& [tree, entry] : insertions) {
    Descent& each = descents.emplace_back(Search{VersionedKey::FromEntry(entry), Search::kAfter});
    each.sound = each.arrived = tree->Begin(each.path);
  }
  for (bool moving = true; std::exchange(moving, false);) {
    for (auto& [search, path, sound, arrived] : descents) {
      if (sound && !std::exchange(arrived, true)) sound = Arrive(path);
      if (!sound || path.node->is_leaf) continue;
      Leave(search, path);
      arrived = false;
      moving = true;
    }
  }
  for (const Descent& each : descents) {
    if (each.sound) each.path.node->PrefetchTie(each.search);
  }
  for (size_t i = 0; i < descents.size(); ++i) {
    const Descent& each = descents[i];
    Node& leaf = *each.path.node;
    if (each.sound && leaf.count < kWidth && leaf.TryLock(each.path.version)) {
      leaf.InsertAt(leaf.Rank(each.search), insertions[i].entry);
      leaf.Unlock();
    } else {
      insertions[i].tree->Insert(insertions[i].entry);
    }
  }
}

// Full nodes are split on the way down, so a parent always has room.
void EntryTree::Insert(const char* entry) {
  const Search search{VersionedKey::FromEntry(entry), Search::kAfter};
  for (Path path;;) {
    if (!Descend(search, true, path)) continue;
    Node& node = *path.node;
    if (!node.is_leaf || node.count == kWidth) {
      Split(path);
    } else if (node.TryLock(path.version)) {
      node.InsertAt(node.Rank(search), entry);
      node.Unlock();
      return;
    }
  }
}

// Does nothing if either node has changed since the descent.
void EntryTree::Split(const Path& path) {
  Node& left = *path.node;
  if (!left.TryLock(path.version)) return;
  if (path.parent != nullptr && !path.parent->TryLock(path.parent_version)) return left.Unlock();

  constexpr int kHalf = kWidth / 2;
  for (const char* entry : left.entries) __builtin_prefetch(entry);
  const char* separator = left.entries[kHalf];
  Node* right = left.is_leaf ? New<Node>() : New<Branch>();
  right->Assign(left, left.is_leaf ? kHalf : kHalf + 1, kWidth, separator, left.high);
  if (left.is_leaf) {
    right->right.Set(left.right);
    left.right.Set(right);
  } else {
    for (int i = 0; i <= right->count; ++i) {
      static_cast<Branch*>(right)->children[i].Set(
          static_cast<Branch&>(left).children[kHalf + 1 + i]);
    }
  }
  left.Assign(left, 0, kHalf, left.low, separator);

  if (path.parent != nullptr) {
    path.parent->AddChild(path.slot, right);
    path.parent->Unlock();
  } else {
    auto* root = New<Branch>();
    root->children[0].Set(&left);
    root->AddChild(0, right);
    root_ = root;
  }
  left.Unlock();
  splits_.fetch_add(1, std::memory_order_relaxed);
}

uint64_t EntryTree::EstimateEntriesBefore(VersionedKey key) const {
  const Search search{key, Search::kBefore};
  Path path;
  while (!Descend(search, false, path)) continue;
  const int rank = path.node->Rank(search);
  if (path.parent == nullptr) return rank;
  const double entries = static_cast<double>(splits_ + 1) * kWidth * 0.6;
  return static_cast<uint64_t>(entries * (path.before + path.share * rank / path.node->count));
}

void EntryTree::Iterator::Copy(const Node& leaf) {
  count_ = leaf.count;
  right_ = leaf.right;
  std::copy_n(leaf.entries.begin(), count_, entries_.begin());
}

void EntryTree::Iterator::Find(const Search& search) {
  for (Path path;;) {
    if (!tree_.Descend(search, false, path)) continue;
    at_ = path.node->Rank(search);
    Copy(*path.node);
    if (path.node->IsStill(path.version)) return;
  }
}

// A leaf keeps its first entry through every split, and only the first leaf can be empty.
void EntryTree::Iterator::LeaveEnd() {
  if (at_ < count_ || right_ == nullptr) return;
  const Node& leaf = *right_;
  uint32_t seen = 0;
  do {
    seen = leaf.BeginRead();
    Copy(leaf);
  } while (!leaf.IsStill(seen));
  at_ = 0;
}

void EntryTree::Iterator::SeekAtOrAfter(VersionedKey key) {
  Find({key, Search::kBefore});
  LeaveEnd();
}

void EntryTree::Iterator::SeekAtOrBefore(VersionedKey key) {
  Find({key, Search::kAfter});
  --at_;
}

void EntryTree::Iterator::SeekToLast() {
  Find({{}, Search::kAfterAll});
  --at_;
}

void EntryTree::Iterator::Next() {
  ++at_;
  LeaveEnd();
  for (int ahead = at_ + 1; ahead < std::min(at_ + 5, count_); ++ahead) {
    __builtin_prefetch(entries_[ahead]);
  }
}

void EntryTree::Iterator::Prev() {
  if (at_ == 0) Find({VersionedKey::FromEntry(entry()), Search::kBefore});
  --at_;
}

}  // namespace underway::engine
