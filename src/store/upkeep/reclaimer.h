// Private to the store: frees garbage, on a thread of its own.
//
// Invariant: a prefix is freed only once its leaving the layout is durable and no snapshot from
// its lifetime is open. It is forgotten only after that, so a crash just repeats the freeing.
// Likewise, documents that have moved are freed only once their frontier is durable, and no open
// snapshot has an earlier one.
#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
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
  // See Store::FreeGarbage.
  bool FreeGarbage();
  // Returns whether none are left.
  bool FreeMoved();
  bool KeepsMoved() const;
  // The garbage and the moved documents that an open snapshot may see, each with the sequence
  // number of its drop.
  std::map<Prefix, uint64_t> Seen(const Database& database);

 private:
  // Of the snapshots that share a schema, which lives as long as any of them.
  struct Era {
    std::weak_ptr<const Schema> schema;
    uint64_t began;        // RocksDB's sequence number.
    uint32_t next_prefix;  // It knows none from this on.
  };

  // The documents below a frontier, until they are freed.
  struct Moved {
    std::shared_ptr<const MovedDocuments> documents;
    uint64_t since;  // RocksDB's sequence number.
  };

  void ObserveFrontiers(const Snapshot& published);
  bool HasWork() const { return !garbage_since_.empty() || !moved_.empty(); }
  bool IsSeen(Prefix prefix, uint64_t since, uint64_t oldest_snapshot) const;
  uint64_t OldestSnapshot(const Database& database);
  void ForgetEras();
  void Work();
  void MarkTorn(Database& database, std::span<const Prefix> unseen) const;
  uint64_t NewestGarbage() const;
  bool OnlySideBuffersAwaitFlush() const;
  std::vector<Prefix> Unseen(const Database& database);

  Store& store_;
  std::mutex freeing_moved_;  // Held throughout FreeMoved, which so waits for no compaction.
  std::mutex freeing_;        // Held throughout FreeGarbage.
  std::atomic<bool> put_off_ = false;  // Its last call could not finish some prefix.
  mutable std::mutex mutex_;
  std::condition_variable wake_;
  const Database* database_ = nullptr;
  Garbage observed_;
  std::vector<Era> eras_;                      // In order.
  std::map<Prefix, uint64_t> garbage_since_;   // RocksDB's sequence number.
  uint64_t newest_garbage_ = 0;                // The greatest of those.
  std::map<uint32_t, std::string> frontiers_;  // As last observed, by the id of a prefix.
  std::vector<Moved> moved_;                   // In order.
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace underway::store
