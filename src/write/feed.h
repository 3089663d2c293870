// The entries logged for one collection that a statement with a filter has yet to look at.
//
// Invariant: it omits none, however long the statement takes. Where the statement cannot keep up,
// the sequencer holds back the collection's other writers instead.
#pragma once

#include <atomic>
#include <functional>

#include "write/tail.h"

namespace underway::write {

class Sequencer;
struct Basis;

class Feed {
 public:
  // Of the entries that may wait. Feeds share them, so this bounds all feeds of a collection.
  static constexpr size_t kMaxBytes = size_t{256} << 20;

  // Begins after the basis's snapshot. Throws Wait if the tail no longer reaches back to that.
  // `disturbs` says whether an entry could change the statement's result.
  Feed(Sequencer& sequencer, const Basis& basis, std::function<bool(const Batch&)> disturbs);
  ~Feed() { Close(); }
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;

  // The entries since the last call, oldest first.
  Batches Take();
  // Other writers wait while more than this many changes do.
  void SetCapacity(size_t items) { capacity_.store(items, std::memory_order_relaxed); }
  // Whether another feed holds back this one's statement.
  bool HeldBack() const;
  // Holds back all other writers of the collection until Close. False if it is held back itself.
  bool TryLock();
  void Close();

 private:
  friend class Sequencer;

  void Add(const std::shared_ptr<const Batch>& batch);
  bool HoldsBackOthers() const;

  Sequencer& sequencer_;
  const catalog::CollectionId collection_;
  const std::function<bool(const Batch&)> disturbs_;
  std::atomic<size_t> capacity_ = SIZE_MAX;

  // Guarded by the sequencer's lock.
  Batches waiting_;
  size_t items_ = 0;
  size_t bytes_ = 0;
  bool locked_ = false;
};

}  // namespace underway::write
