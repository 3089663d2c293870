#include "engine/value_cache.h"

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>
#include <thread>

#include "base/coding.h"

namespace underway::engine {
namespace {

constexpr size_t kWays = 5;
constexpr size_t kBucketBytes = 6144;  // Of its items together.
constexpr size_t kOverlappedWrites = 16;
constexpr size_t kHandAhead = 4;           // Buckets.
constexpr size_t kPrefetchedBytes = 1024;  // Of an item, before its size is known.

}  // namespace

// Followed in memory by its key and its value.
struct ValueCache::Item {
  struct Deleter {
    void operator()(Item* item) const { ::operator delete(item); }
  };
  using Owner = std::unique_ptr<Item, Deleter>;

  // Null if it would be too large.
  static Owner Make(std::string_view key, std::string_view value, Epoch since) {
    if (key.size() + value.size() > kMaxItemBytes) return nullptr;
    Owner item(new (::operator new(sizeof(Item) + key.size() + value.size())) Item{
        since, static_cast<uint16_t>(key.size()), static_cast<uint16_t>(value.size())});
    char* bytes = reinterpret_cast<char*>(item.get() + 1);
    value.copy(bytes + key.copy(bytes, key.size()), value.size());
    return item;
  }

  std::string_view key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }
  std::string_view value() const { return {key().end(), value_size}; }
  uint16_t size() const { return sizeof(Item) + key_size + value_size; }

  Epoch since;
  uint16_t key_size;
  uint16_t value_size;
};

// One cache line, which alone answers most misses. Eviction is by the clock rule.
struct alignas(64) ValueCache::Bucket {
  bool try_lock() { return !busy.exchange(true, std::memory_order_acquire); }
  void lock() {
    while (!try_lock()) std::this_thread::yield();
  }
  void unlock() { busy.store(false, std::memory_order_release); }

  // kWays if it is absent.
  size_t Find(uint8_t tag, std::string_view key) const {
    size_t way = 0;
    while (way < kWays && !(tags[way] == tag && items[way] && items[way]->key() == key)) ++way;
    return way;
  }

  // The first `bytes` of each item that may be the one sought.
  void Prefetch(uint8_t tag, size_t bytes) const {
    for (size_t way = 0; way < kWays; ++way) {
      if (tags[way] == tag) PrefetchWay(way, bytes);
    }
  }
  void PrefetchWay(size_t way, size_t bytes) const {
    if (!items[way]) return;
    const char* item = reinterpret_cast<const char*>(items[way].get());
    for (size_t at = 0; at < bytes; at += alignof(Bucket)) __builtin_prefetch(item + at);
  }

  void Remove(size_t way) {
    if (items[way]) SetBytes(Bytes() - items[way]->size());
    items[way].reset();
  }

  size_t Victim() {
    for (;; read &= ~(1 << hand)) {
      hand = (hand + 1) % kWays;
      if (items[hand] && (read >> hand & 1) == 0) return hand;
    }
  }

  void Add(uint8_t tag, Item::Owner item, bool was_read) {
    const auto vacancy = [&] { return std::ranges::find(items, Item::Owner()) - items.begin(); };
    while (Bytes() + item->size() > kBucketBytes || vacancy() == kWays) Remove(Victim());
    const auto way = vacancy();
    SetBytes(Bytes() + item->size());
    items[way] = std::move(item);
    tags[way] = tag;
    read = (read & ~(1 << way)) | was_read << way;
  }

  size_t Bytes() const { return bytes.load(std::memory_order_relaxed); }
  void SetBytes(size_t now) { bytes.store(now, std::memory_order_relaxed); }

  std::atomic<bool> busy = false;
  uint8_t hand = 0;
  uint8_t read = 0;  // A bit for each way that was hit since the hand last passed.
  std::array<uint8_t, kWays> tags{};
  std::atomic<uint16_t> bytes = 0;
  Epoch last_write = 0;
  std::array<Item::Owner, kWays> items;
};

ValueCache::ValueCache(uint64_t capacity_bytes) : buckets_(1 + capacity_bytes / kBucketBytes) {
  static_assert(sizeof(Bucket) == 64 && sizeof(Item) + kMaxItemBytes <= kBucketBytes);
}

ValueCache::~ValueCache() = default;

ValueCache::Bucket& ValueCache::BucketOf(uint64_t hash) {
  return buckets_[(hash >> 32) * buckets_.size() >> 32];
}

bool ValueCache::Get(std::string_view key, Epoch snapshot, std::string& value) {
  const uint64_t hash = Checksum(key);
  Bucket& bucket = BucketOf(hash);
  const std::unique_lock lock(bucket, std::try_to_lock);
  if (!lock) return false;
  bucket.Prefetch(hash, std::min(bucket.Bytes(), kPrefetchedBytes));
  const size_t way = bucket.Find(hash, key);
  if (way == kWays || bucket.items[way]->since > snapshot) return false;
  bucket.read |= 1 << way;
  value.assign(bucket.items[way]->value());
  return true;
}

void ValueCache::Offer(std::string_view key, Epoch snapshot, std::string_view value, bool read) {
  Item::Owner item = Item::Make(key, value, snapshot);
  if (!item) return;
  const uint64_t hash = Checksum(key);
  Bucket& bucket = BucketOf(hash);
  const std::unique_lock lock(bucket, std::try_to_lock);
  if (!lock || bucket.last_write > snapshot || bucket.Find(hash, key) != kWays) return;
  item->since = bucket.last_write;
  bucket.Add(hash, std::move(item), read);
}

void ValueCache::Prefetch(std::string_view key) { __builtin_prefetch(&BucketOf(Checksum(key)), 1); }

void ValueCache::Write(std::span<const Change> changes, Epoch step) {
  std::array<uint64_t, kOverlappedWrites> hashes;
  while (!changes.empty()) {
    const size_t count = std::min(changes.size(), hashes.size());
    for (size_t i = 0; i < count; ++i) {
      hashes[i] = Checksum(changes[i].key);
      __builtin_prefetch(&BucketOf(hashes[i]), 1);
    }
    for (size_t i = 0; i < count; ++i) {
      Bucket& bucket = BucketOf(hashes[i]);
      if (const std::unique_lock lock(bucket, std::try_to_lock); lock)
        bucket.Prefetch(hashes[i], 1);
    }
    for (size_t i = 0; i < count; ++i) {
      const auto& [key, value] = changes[i];
      Item::Owner item = value ? Item::Make(key, *value, step) : nullptr;
      Bucket& bucket = BucketOf(hashes[i]);
      const std::lock_guard lock(bucket);
      bucket.last_write = step;
      const size_t way = bucket.Find(hashes[i], key);
      if (way != kWays) bucket.Remove(way);
      if (item) bucket.Add(hashes[i], std::move(item), way != kWays);
    }
    changes = changes.subspan(count);
  }
}

std::vector<ValueCache::Exported> ValueCache::Export(size_t number, std::string_view prefix,
                                                     Epoch snapshot, bool take) {
  // The heads of a later bucket's items, and once their sizes are known, the rest.
  for (const size_t ahead : {2 * kHandAhead, kHandAhead}) {
    Bucket& next = buckets_[std::min(number + ahead, buckets_.size() - 1)];
    const std::unique_lock lock(next, std::try_to_lock);
    for (size_t way = 0; lock && way < kWays; ++way) {
      if (!next.items[way] || !(take || (next.read >> way & 1) != 0)) continue;
      next.PrefetchWay(way, ahead == kHandAhead ? next.items[way]->size() : 1);
    }
  }
  std::vector<Exported> exported;
  Bucket& bucket = buckets_[number];
  const std::lock_guard lock(bucket);
  for (size_t way = 0; way < kWays; ++way) {
    const Item* item = bucket.items[way].get();
    const bool read = (bucket.read >> way & 1) != 0;
    if (item == nullptr || !(take || read) || !item->key().starts_with(prefix)) continue;
    if (item->since <= snapshot) exported.push_back({std::string(item->value()), read});
    bucket.read &= ~(1 << way);
    if (take) bucket.Remove(way);
  }
  return exported;
}

size_t ValueCache::bucket_count() const { return buckets_.size(); }

void ValueCache::Evict(uint64_t bytes) {
  uint64_t dropped = 0;
  for (size_t visits = 0; dropped < bytes && visits < 2 * buckets_.size(); ++visits) {
    Bucket& bucket = buckets_[hand_++ % buckets_.size()];
    const std::unique_lock lock(bucket, std::try_to_lock);
    if (!lock) continue;
    const size_t before = bucket.Bytes();
    for (size_t way = 0; way < kWays; ++way) {
      if ((bucket.read >> way & 1) == 0) bucket.Remove(way);
    }
    bucket.read = 0;
    dropped += before - bucket.Bytes();
  }
}

// From a sample, since a shared counter would slow every miss.
uint64_t ValueCache::bytes() const {
  const size_t sampled = std::min<size_t>(buckets_.size(), 1024);
  uint64_t total = 0;
  for (size_t i = 0; i < sampled; ++i) total += buckets_[i * buckets_.size() / sampled].Bytes();
  return total * buckets_.size() / sampled;
}

}  // namespace underway::engine
