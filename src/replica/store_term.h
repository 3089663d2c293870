// Remembers, beside the store, the set and the term that its last entry is from. Should the log be
// lost, that shows a log whose end is no more than a deposed leader's uncommitted tail.
//
// Invariant: the note never runs ahead of the store. It may trail it, or be missing.
#pragma once

#include "raft/log_index.h"
#include "replica/directory.h"

namespace underway::replica {

class StoreTerm {
 public:
  StoreTerm(const Directory& directory, Position applied);

  // Both are as at start, and zero if unknown. Any thread.
  uint64_t set_id() const { return at_start_.first; }
  Term term() const { return at_start_.second; }
  // The store was past what the note covers, so its term may be a later one.
  bool may_trail() const { return may_trail_; }

  // For a store that is durable at `position`, or about to be. It may wait for the disk, and never
  // throws an Error. One thread at a time.
  void Note(const raft::LogIndex& log, Position position);

 private:
  const std::filesystem::path path_;
  std::pair<uint64_t, Term> at_start_;
  bool may_trail_ = true;
  std::pair<uint64_t, Term> noted_;
  // The entries from one to the other are of the noted term.
  Position first_;
  Position last_;
};

}  // namespace underway::replica
