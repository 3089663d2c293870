// What the disks of a majority can take, as a leader sees it. Thread-safe.
//
// A member's report shows a write only once that member has applied it, since the log tells little
// of its size. So the leader counts what it logs, and takes from each report what came after it.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <span>
#include <utility>

#include "replica/status.h"

namespace underway::replica {

class MajorityRoom {
 public:
  // See RoomOfMajority.
  Room reported() const { return {writes_, deletes_, copies_}; }
  // What must be taken from that for inserts and updates, or else for deletes. Read it first.
  uint64_t Unreported(bool grows) const {
    const uint64_t covered = grows ? covered_writes_ : covered_deletes_;
    return counted_ - covered;
  }

  // Of a write that is in the log, or never will be.
  void Count(uint64_t bytes) { counted_ += bytes; }
  uint64_t counted() const { return counted_; }

  // `counted` was read before the log ended at `last`. One thread at a time.
  void Update(std::span<const MemberStatus> members, const MemberId& self, const Room& own,
              uint64_t counted, Position last);

 private:
  uint64_t CountedThrough(Position position) const;

  std::deque<std::pair<Position, uint64_t>> marks_ = {{Position(0), 0}};  // Both rise.
  std::atomic<uint64_t> writes_ = UINT64_MAX, deletes_ = UINT64_MAX, copies_ = UINT64_MAX;
  std::atomic<uint64_t> covered_writes_ = 0, covered_deletes_ = 0;
  alignas(64) std::atomic<uint64_t> counted_ = 0;
};

}  // namespace underway::replica
