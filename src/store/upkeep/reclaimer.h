// Private to the store: frees garbage, on a thread of its own.
//
// Invariant: a prefix is freed only once its leaving the layout is durable and no snapshot from
// its lifetime is open. It is forgotten only after that, so a crash just repeats the freeing.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>
#include <vector>

#include "store/snapshot.h"

namespace underway::store {

class Store;

class Reclaimer {
 public:
  explicit Reclaimer(Store& store);
  // Before the store closes.
  void Stop();

  // For each snapshot whose schema differs from the last one's, in order.
  void Observe(const Snapshot& published);
  // For a result of Store::Without, while the snapshot that it was made of is still open.
  void ObservePart(const Snapshot& part);
  // Whether a schema from before that sequence number is in use, or a part that has one of these.
  bool HasReaders(uint64_t before, const std::set<catalog::CollectionId>& collections);
  // See Store::FreeGarbage.
  bool FreeGarbage();
  // The garbage that an open snapshot may see, each with the sequence number of its drop.
  std::map<Prefix, uint64_t> Seen(const Database& database);

 private:
  // Of the snapshots that share a schema, which lives as long as any of them.
  struct Era {
    std::weak_ptr<const Schema> schema;
    uint64_t began;        // RocksDB's sequence number.
    uint32_t next_prefix;  // It knows none from this on.
  };

  bool IsSeen(Prefix prefix, uint64_t since, uint64_t oldest_snapshot) const;
  uint64_t OldestSnapshot(const Database& database);
  void ForgetEras();
  void Work();
  void MarkTorn(Database& database, std::span<const Prefix> unseen) const;
  uint64_t NewestGarbage() const;
  bool OnlySideBuffersAwaitFlush() const;
  std::vector<Prefix> Unseen(const Database& database);

  Store& store_;
  std::mutex freeing_;                 // Held throughout FreeGarbage.
  std::atomic<bool> put_off_ = false;  // Its last call could not finish some prefix.
  mutable std::mutex mutex_;
  std::condition_variable wake_;
  const Database* database_ = nullptr;
  Garbage observed_;
  std::vector<Era> eras_;                           // In order.
  std::vector<std::weak_ptr<const Schema>> parts_;  // They see only their own targets.
  std::map<Prefix, uint64_t> garbage_since_;        // RocksDB's sequence number.
  uint64_t newest_garbage_ = 0;                     // The greatest of those.
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace underway::store
