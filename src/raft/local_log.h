// This member's term, vote and log, and how much of them is on disk.
//
// Invariant: the entries up to durable() are on disk exactly as the index describes them. Replacing
// entries lowers the claim of every write in flight, so a late completion never vouches for an
// entry that it did not carry. Entries past durable() are always cached.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "raft/options.h"

namespace underway::raft {

class LocalLog {
 public:
  LocalLog(HardState state, LogIndex index, size_t cache_bytes);

  const HardState& state() const { return state_; }
  const LogIndex& index() const { return index_; }
  Position last() const { return index_.last().position; }
  Position durable() const { return durable_; }
  // Whether the current term and vote are on disk.
  bool vote_durable() const { return persisted_write_ >= vote_write_; }
  // How long the oldest unfinished write has been waiting.
  uint64_t StalledTicks(uint64_t now) const;

  void SetVote(Term term, MemberId vote);
  void ForgetTerm();  // And the vote. Only for a log without entries, under a new nonce.
  void SetKnowsCommit();
  void SetCommitted(LogPoint point);  // It is written with the next write, and causes none.
  // Call it just before the SetVote that enters the epoch, which writes both.
  void SetEpochSet(uint64_t set_id) { state_.epoch_set_id = set_id; }
  void Add(Entry entry);  // As LogIndex::Append.
  void Compact(Position position);
  void Replace(LogIndex index);  // By one that is already on disk.

  std::optional<Write> TakeWrite(uint64_t now);
  void OnPersisted(uint64_t write_id);

  // The first position that needs no load.
  Position first_cached() const { return last() + 1 - cache_.size(); }
  // Appends cached entries from `first`, up to `last` or until their weight, which it returns,
  // reaches `max_bytes`.
  size_t Copy(Position first, Position last, size_t max_bytes, std::vector<Entry>& out) const;
  // Keeps those of `loaded` that continue the current log at `first`. Returns their weight.
  size_t KeepCurrent(Position first, std::vector<Entry>& loaded) const;

 private:
  struct PendingWrite {
    uint64_t id;
    Position last;
    uint64_t began;
  };

  void Truncate(Position last_kept);
  void EvictOldest();

  HardState state_;
  LogIndex index_;
  std::deque<Entry> cache_;  // Ends at last().
  size_t cached_bytes_ = 0;
  const size_t max_cached_bytes_;

  Position durable_;
  Position written_;  // Handed to the driver.
  bool state_changed_ = false;
  bool committed_changed_ = false;
  uint64_t next_write_ = 1;
  uint64_t persisted_write_ = 0;
  uint64_t vote_write_ = 0;
  std::deque<PendingWrite> pending_;
};

}  // namespace underway::raft
