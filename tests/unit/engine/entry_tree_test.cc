#include "engine/entry_tree.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

#include "base/coding.h"

namespace underway::engine {
namespace {

class Arena {
 public:
  void* operator()(size_t bytes) {
    const std::lock_guard lock(mutex_);
    return blocks_.emplace_back(bytes).data();
  }

 private:
  std::mutex mutex_;
  std::vector<std::vector<char>> blocks_;
};

// Keys with long common prefixes, zero bytes, prefixes of one another, and many versions of a few.
std::string RandomKey(std::mt19937_64& random) {
  std::string key(std::array{0, 3, 11, 11, 200}[random() % 5], 'p');
  for (auto length = random() % 14; length > 0; --length) key += "\0\0a\xff"[random() % 4];
  return key;
}

bool Less(VersionedKey a, VersionedKey b) {
  return a.key != b.key ? a.key < b.key : a.version > b.version;
}

std::vector<std::string> SortedEntries(size_t count, std::mt19937_64& random) {
  std::vector<std::string> entries(count);
  for (uint64_t i = 0; i < count; ++i) {
    std::string internal = RandomKey(random);
    PutFixed(internal, i);
    PutBytes(entries[i], internal);
  }
  std::ranges::sort(entries, Less, [](const auto& e) { return VersionedKey::FromEntry(e.data()); });
  return entries;
}

std::vector<const char*> Pointers(const std::vector<std::string>& entries) {
  std::vector<const char*> pointers(entries.size());
  std::ranges::transform(entries, pointers.begin(), [](const auto& e) { return e.data(); });
  return pointers;
}

std::vector<const char*> Walk(const EntryTree& tree, bool forward) {
  std::vector<const char*> seen;
  EntryTree::Iterator at(tree);
  forward ? at.SeekAtOrAfter({"", UINT64_MAX}) : at.SeekToLast();
  for (; at.Valid(); forward ? at.Next() : at.Prev()) seen.push_back(at.entry());
  if (!forward) std::ranges::reverse(seen);
  return seen;
}

TEST(EntryTreeTest, AgreesWithASortedList) {
  std::mt19937_64 random(1);
  for (const size_t count : {0, 1, 32, 33, 700, 701, 702, 30'000}) {
    const std::vector<std::string> entries = SortedEntries(count, random);
    const std::vector<const char*> sorted = Pointers(entries);
    std::vector<const char*> order = sorted;
    if (count % 3 == 0) std::ranges::shuffle(order, random);
    if (count % 3 == 1) std::ranges::reverse(order);
    Arena arena;
    EntryTree tree(std::ref(arena));
    for (const char* entry : order) tree.Insert(entry);
    ASSERT_EQ(Walk(tree, true), sorted);
    ASSERT_EQ(Walk(tree, false), sorted);

    EntryTree::Iterator at(tree);
    const auto found = [&] { return at.Valid() ? at.entry() : nullptr; };
    for (size_t i = 0; i < 2 * count + 10; ++i) {
      const std::string key = RandomKey(random);
      const VersionedKey sought = i < count ? VersionedKey::FromEntry(sorted[i])
                                            : VersionedKey{key, random() % (count + 1)};
      const auto [first, last] =
          std::ranges::equal_range(sorted, sought, Less, VersionedKey::FromEntry);
      at.SeekAtOrAfter(sought);
      ASSERT_EQ(found(), first == sorted.end() ? nullptr : *first);
      at.SeekAtOrBefore(sought);
      ASSERT_EQ(found(), last == sorted.begin() ? nullptr : last[-1]);
      ASSERT_NEAR(tree.EstimateEntriesBefore(sought), first - sorted.begin(), 0.4 * count);
    }
  }
}

TEST(EntryTreeTest, ThreadsThatInsertGroupsLeaveEveryTreeInOrder) {
  constexpr size_t kPerGroup = EntryTree::kMostInsertions / 2;
  constexpr size_t kThreads = 3;
  std::mt19937_64 random(5);
  const std::vector<std::string> entries = SortedEntries(3000 * kPerGroup, random);
  std::vector<const char*> order = Pointers(entries);
  std::ranges::shuffle(order, random);
  Arena arena;
  EntryTree first(std::ref(arena));
  EntryTree second(std::ref(arena));
  std::vector<std::jthread> threads(kThreads);
  for (size_t thread = 0; thread < kThreads; ++thread) {
    threads[thread] = std::jthread([&, thread] {
      for (size_t at = thread * kPerGroup; at < order.size(); at += kThreads * kPerGroup) {
        std::vector<EntryTree::Insertion> group;
        for (const char* entry : std::span(order).subspan(at, kPerGroup)) {
          group.insert(group.end(), {{&first, entry}, {&second, entry}});
        }
        EntryTree::InsertAll(group);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(Walk(first, true), Pointers(entries));
  EXPECT_EQ(Walk(second, true), Pointers(entries));
}

TEST(EntryTreeTest, ReadersMissNothingWhileOthersInsert) {
  std::mt19937_64 random(2);
  for (int round = 0; round < 30; ++round) {
    const std::vector<std::string> entries = SortedEntries(6000, random);
    std::vector<const char*> order = Pointers(entries);
    if (round % 2 == 0) std::ranges::shuffle(order, random);
    const size_t early = round * 10;
    Arena arena;
    EntryTree tree(std::ref(arena));
    for (size_t i = 0; i < early; ++i) tree.Insert(order[i]);

    std::atomic<size_t> next = early;
    const auto write = [&] {
      EntryTree::Iterator at(tree);
      for (size_t i = next++; i < order.size(); i = next++) {
        tree.Insert(order[i]);
        at.SeekAtOrAfter(VersionedKey::FromEntry(order[i]));
        ASSERT_TRUE(at.Valid() && at.entry() == order[i]);
      }
    };
    std::vector<const char*> known(order.begin(), order.begin() + early);
    std::ranges::sort(known, Less, VersionedKey::FromEntry);
    {
      const std::jthread writers[] = {std::jthread(write), std::jthread(write),
                                      std::jthread(write)};
      for (bool forward = true; next < order.size(); forward = !forward) {
        const std::vector<const char*> seen = Walk(tree, forward);
        ASSERT_EQ(std::ranges::adjacent_find(seen, std::not_fn(Less), VersionedKey::FromEntry),
                  seen.end());
        ASSERT_TRUE(std::ranges::includes(seen, known, Less, VersionedKey::FromEntry,
                                          VersionedKey::FromEntry));
        known = seen;
      }
    }
    ASSERT_EQ(Walk(tree, true), Pointers(entries));
  }
}

}  // namespace
}  // namespace underway::engine
