// The latest values of much-read keys. A hit costs a tenth of RocksDB's.
//
// Invariant: an item is its key's latest value, and has been since its epoch, which counts steps. A
// snapshot may use it only if it is no older. Every write passes through here before its step is
// published, and a reader may add what it read only if no key of that bucket has been written since
// its snapshot. Thread-safe; readers never wait.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace underway::engine {

using Epoch = uint64_t;

class ValueCache {
 public:
  static constexpr size_t kMaxItemBytes = 4096;  // Key and value.

  struct Change {
    std::string_view key;
    std::optional<std::string_view> value;  // None deletes.
  };

  explicit ValueCache(uint64_t capacity_bytes);
  ~ValueCache();

  bool Get(std::string_view key, Epoch snapshot, std::string& value);
  void Offer(std::string_view key, Epoch snapshot, std::string_view value, bool read = false);
  // Makes an Offer of that key, some time later, quicker.
  void Prefetch(std::string_view key);
  // Several at a time, so that their misses of the processor's cache overlap.
  void Write(std::span<const Change> changes, Epoch step);
  void Write(std::string_view key, Epoch step, std::optional<std::string_view> value) {
    Write(std::array{Change{key, value}}, step);
  }

  // For a caller that will offer them under other keys: one bucket's values whose keys begin with
  // `prefix`. It takes all of them out, or copies those read lately, which then count as unread.
  // It is quickest for ascending numbers.
  struct Exported {
    std::string value;
    bool read = false;
  };
  std::vector<Exported> Export(size_t number, std::string_view prefix, Epoch snapshot, bool take);
  size_t bucket_count() const;

  // Drops about this much of what was read least lately. One thread at a time may call it.
  void Evict(uint64_t bytes);

  uint64_t bytes() const;

 private:
  struct Item;
  struct Bucket;

  Bucket& BucketOf(uint64_t hash);

  std::vector<Bucket> buckets_;
  size_t hand_ = 0;  // Where Evict goes on.
};

}  // namespace underway::engine
