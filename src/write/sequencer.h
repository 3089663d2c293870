// Puts the work of parallel evaluators into one order: the log's. Thread-safe.
//
// Invariant: an evaluator's snapshot plus the tail is the state at the end of the log. A
// submission is logged only if nothing that it read has changed, so it would read the same at its
// own position.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <span>

#include "base/spinning.h"
#include "catalog/change.h"
#include "effect/entry.h"
#include "replica/replica.h"
#include "store/store.h"
#include "write/caller.h"
#include "write/feed.h"
#include "write/options.h"
#include "write/rules/key_holders.h"
#include "write/rules/long_keys.h"
#include "write/rules/rules.h"
#include "write/tail.h"
#include "write/timestamp_lease.h"

namespace underway::write {

class Pacer;

// Thrown when work cannot go on yet. Nothing was logged: try again once `position` is applied, or
// after a moment if it is 0.
struct Wait {
  Position position = 0;
  const char* reason = "";
  bool brief = false;      // The moment also ends with the next entry applied.
  Pacer* pacer = nullptr;  // If given, it is that one's turn which ends the wait.
};

inline Wait HeldBack() { return {0, "a statement with a filter holds the collection", true}; }

// What an evaluator stands on. The tail keeps every later entry until it is closed.
struct Basis {
  Term term = 0;
  std::string_view ns;
  std::shared_ptr<const store::Snapshot> snapshot;
  std::shared_ptr<const Rules> rules;  // Null if there is no such collection.
  int set_version = kLeastSetVersion;  // The newest that every member reads.

  catalog::CollectionId collection() const { return rules ? rules->collection().id : 0; }
};

// A slot that was read, and the position as of which its value is known.
struct Read {
  std::string slot;
  Position position;
};

struct Submission {
  std::span<const Read> reads;
  const Feed* feed = nullptr;  // Of a filter, which has read the whole collection.
  std::string payload;         // Empty if there is nothing to log.
  std::shared_ptr<Batch> batch;
  const Caller* caller = nullptr;
};

enum class Verdict {
  kAccepted,
  kConflict,   // Something that it read has changed.
  kOutrun,     // The tail outgrew its limit and no longer reaches back to the basis.
  kRedefined,  // The collection's definition has changed.
  kHeldBack,   // By another statement's feed.
};

struct Sequenced {
  Verdict verdict = Verdict::kAccepted;
  Position position = 0;  // The end of the log then: it must commit before any reply.
};

class Sequencer {
 public:
  Sequencer(store::Store& store, replica::Replica& replica, const Options& options = {})
      : store_(store),
        replica_(replica),
        tail_bytes_(options.tail_bytes),
        long_keys_(options.long_key_bytes) {}

  // AwaitRoom, Open, Submit and Log throw Wait, or kNotWritablePrimary once `term` is over.
  // Before a write is evaluated: it waits while too much is logged and not yet applied.
  void AwaitRoom(Term term);
  Basis Open(Term term, std::string_view ns);
  void Close(const Basis& basis);

  // Without a batch if the basis's snapshot holds the slot's latest value.
  Latest Find(const Basis& basis, std::string_view slot);
  void Prefetch(std::string_view slot) const { tail_.Prefetch(slot); }

  History& history() { return tail_.history(); }

  // Also throws what its caller's `authorize` does.
  Sequenced Submit(const Basis& basis, Submission submission);
  // One entry for several collections, accepted only if every part is. The first has its payload.
  struct Part {
    const Basis* basis;
    Submission submission;
  };
  Sequenced Submit(std::span<Part> parts);

  LongKeys& long_keys() { return long_keys_; }
  IndexLenders& lenders() { return lenders_; }

  // For a transaction. Null if there is no such collection.
  std::shared_ptr<const Rules> RulesFor(const catalog::Catalog& catalog, std::string_view ns);

  // Logs an entry that reads no document. Writes to or by `redefined` wait until it is applied,
  // so that their snapshots always hold the definition in force.
  Position Log(Term term, std::string payload, std::span<const std::string> redefined = {});
  // The same for a catalog change.
  Position LogChange(Term term, const effect::Entry& entry, std::span<const std::string> redefined);

  // Logs effect::Tick if the clock has left the last entry behind. Throws as Log does.
  void Tick(Term term);

  // One entry for the independent writes of several requests. Under the lock, `seal` asks which of
  // them Submit would accept, and returns the payload and batch of those. Nothing if none is
  // logged, also where Submit would throw.
  using Test = absl::FunctionRef<bool(std::span<const Read>, const Caller*)>;
  std::optional<Position> SubmitPassing(const Basis& basis,
                                        absl::FunctionRef<Submission(Test)> seal);

 private:
  friend class Feed;

  bool Leads(Term term) const;
  void Enter(Term term);
  void Trim(Batches& forgotten, size_t added);
  Position Propose(std::string payload);
  Position Append(std::string payload);
  int64_t StampMillis(LocalTime now) const;
  Position Redefine(Position position, std::span<const std::string> redefined);
  void Authorize(const Caller& caller) const;
  Verdict Judge(const Basis& basis, const Submission& submission) const;
  bool HoldsBack(catalog::CollectionId collection, const Feed* own) const;
  bool Changed(std::span<const Read> reads) const;
  bool Authorizes(const Caller& caller) const;
  void Append(std::span<Part> parts);
  Position RedefinedAt(std::string_view ns) const;
  // With whether they were made while the collection migrated.
  using RulesCache =
      absl::flat_hash_map<std::string, std::pair<std::shared_ptr<const Rules>, bool>>;
  std::shared_ptr<const Rules> RulesOf(const catalog::Catalog& catalog, std::string_view ns,
                                       RulesCache& cache);

  store::Store& store_;
  replica::Replica& replica_;
  const size_t tail_bytes_;
  LongKeys long_keys_;
  IndexLenders lenders_{store_, replica_};

  // A usual write takes this once, to submit.
  Spinning<std::mutex> mutex_;
  Position last_ = 0;                  // Of the last entry logged here.
  std::optional<int64_t> setback_ms_;  // Of the last entry of this term.
  Stamp stamp_;                        // Of the last entry in the log.
  int64_t stamped_at_ms_ = 0;          // By the steady clock: when that was, or this term began.
  Position floor_ = 0;                 // The tail holds every entry after this.
  Position redefined_through_ = 0;     // No user has changed after this.
  Tail tail_;
  std::vector<Feed*> feeds_;
  TimestampLease timestamps_;
  // Unless 0, unapplied entries up to here keep the tail past its limit. Read without the lock.
  alignas(64) std::atomic<Position> crowded_at_;

  // Taken after `mutex_`, and never held while an entry is judged or logged.
  alignas(64) Spinning<std::mutex> bases_mutex_;
  absl::btree_map<Position, int> open_;  // How many bases stand at each position.
  // Writers take new rules for a redefinition, so a transaction's older catalog must not evict any.
  RulesCache rules_;
  RulesCache transactions_rules_;
  // As of the last Open. No later basis stands before either.
  std::atomic<Position> oldest_open_;
  std::atomic<Position> newest_open_;

  // Changing these takes both locks; reading them, either.
  Term term_ = 0;
  absl::flat_hash_map<std::string, Position> redefined_;
};

}  // namespace underway::write
