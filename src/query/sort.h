// Sorts documents in bounded memory. Documents with equal keys keep the order in which they came.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/memory_account.h"
#include "base/operation.h"
#include "bson/value.h"
#include "index/keys.h"
#include "query/stream.h"

namespace underway::query {

// Throws unless `order` is a sort order, such as {a: 1, "b.c": -1}.
void CheckSortOrder(bson::View order);

// Maps documents to bytes that order as the documents should. An array sorts by its least
// element, or its greatest when descending. Not thread-safe.
class SortKey {
 public:
  // Checks `order` and keeps a copy.
  explicit SortKey(bson::View order, const collation::Collator* collator = nullptr);

  // Valid until the next call. Throws for parallel arrays.
  std::string_view Of(bson::View document);

 private:
  index::KeyGenerator generator_;
  index::Keys keys_;
};

struct SortOptions {
  size_t memory_bytes = kQueryMemoryBytes;
  // Where to spill past that, in unnamed files that a crash cannot leave behind. If it is empty,
  // such a sort fails with kQueryExceededMemoryLimitNoDiskUseAllowed. Must outlive the sort.
  std::string_view spill_directory;
};

class Spill;

// Add everything, then call Next. It spills early if memory is short, and frees all at its end.
class Sorter : public Stream {
 public:
  // With a `limit` above 0, keeps only that many of the least documents.
  explicit Sorter(int64_t limit = 0, SortOptions options = {});
  ~Sorter() override;

  void Add(std::string_view key, bson::View document);
  // Whether the limit rules out every key that begins so.
  bool Excludes(std::string_view prefix) const { return cutoff_ && prefix >= *cutoff_; }
  std::optional<bson::View> Next(Operation& op) override;
  size_t Park() override;

 private:
  struct Item {
    uint32_t offset;  // in bytes_, of the key and then the document
    uint32_t key_size;
    uint64_t head = 0;  // while sorting: the key's first bytes past those that all keys share
  };

  std::string_view KeyOf(const Item& item) const;
  std::string_view DocumentOf(const Item& item) const;
  size_t MemoryBytes() const;
  void SortItems();
  void KeepLeast();
  void SpillItems();
  void FreeItems();
  std::nullopt_t End();

  const size_t limit_;
  const SortOptions options_;
  std::string bytes_;
  std::vector<Item> items_;
  MemoryCharge memory_;
  std::optional<std::string> cutoff_;  // `limit_` documents at or below this key came already
  std::unique_ptr<Spill> spill_;
  bool reading_ = false;
  size_t returned_ = 0;
};

}  // namespace underway::query
