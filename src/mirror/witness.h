// Notices that a set has gone back in time, as when all its members return with old disks.
//
// Invariant: what the mirror has read from a set or written to it counts only once a count in that
// set has risen after it, on an unbroken connection, and only while the set still has that count.
// No set goes back without breaking its connections, so each new connection checks the count.
#pragma once

#include <atomic>
#include <mutex>

#include "mirror/link.h"

namespace underway::mirror {

// Thread-safe.
class Witness {
 public:
  // Of a mirror's target, whose records go back along with its data.
  Witness(const Set& target, const std::stop_token& stop);
  // Of its source. Throws Halt if that no longer has `count`.
  Witness(const Set& source, const Set& target, int64_t count, const std::stop_token& stop);

  // Its links throw Halt once the set has gone back, or another has taken its place.
  const Set& set() const { return guarded_; }
  int64_t count() const { return count_; }

  // Take it before the work that Confirm is to vouch for.
  int64_t Mark() const { return connections_; }
  // Throws an error that may be retried if the work must be done again.
  void Confirm(int64_t mark);

 private:
  Witness(const Set& set, std::string key, int64_t count, std::string complaint,
          const std::stop_token& stop);

  int64_t Check();
  void Raise();

  const std::string key_;
  const std::string complaint_;
  Set guarded_;
  std::mutex mutex_;
  Link link_;
  std::atomic<int64_t> count_;
  std::atomic<int64_t> connections_ = 0;
};

// MongoDB lists collections and indexes that no majority has, and no event tells of their rollback.
// Make one of these before a listing. With Underway it does nothing.
class LeadersTerm {
 public:
  explicit LeadersTerm(Link& link) : link_(link), election_id_(ElectionId()) {}

  // Throws an error that may be retried, unless all that the link has listed since is committed.
  void Confirm();

 private:
  std::string ElectionId();

  Link& link_;
  const std::string election_id_;
};

}  // namespace underway::mirror
