// This member's role as drivers see it, and the `hello` requests that wait for it to change.
//
// Invariant: two views with the same counter say the same. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

#include "bson/builder.h"
#include "command/drivers/set_signature.h"
#include "replica/replica.h"

namespace underway::command {

class Topology {
 public:
  struct View {
    // Whether drivers may choose this member.
    bool advertised() const { return primary || secondary; }
    bool hidden() const;
    void AddVersion(bson::Builder& reply) const;
    // The fields of `hello` that describe the set. `primary_field` differs by its spelling.
    void AddRole(bson::Builder& reply, std::string_view primary_field) const;

    bson::OwnedValue process_id;
    int64_t counter = 0;
    replica::Status status;
    bool primary = false;
    bool secondary = false;
  };

  explicit Topology(replica::Replica& replica);

  std::shared_ptr<const View> Current() const;
  // One atomic load.
  const SetSignature& signature() const { return *signature_; }
  // Looks at the replica now, and wakes the waiters if drivers would see a difference.
  std::shared_ptr<const View> Refresh();

  // From now on this member is neither primary nor secondary, so that drivers turn to the others.
  void Withdraw();

  // Whether a write may come from a driver that chose this member while it led. That holds just
  // after the lead is lost. Slow requests can hold a pool for longer, so it also holds just after
  // the first refusal on a connection from before. `informed` is when the write's connection was
  // opened, or last refused.
  bool JustDeposed(Clock::time_point informed);

  // Calls `done` once the counter is past `counter`. A connection has one wait at a time.
  void AwaitChange(int64_t connection, int64_t counter, Done done);
  void Forget(int64_t connection);

  // Call about once a second.
  void Tick();
  // The last wall time, to about a second, at which `applied` was all that had committed. It is by
  // the leader's clock, since drivers compare it between members.
  int64_t CurrentAsOf(Position applied) const;

 private:
  replica::Replica& replica_;
  std::atomic<bool> withdrawn_ = false;
  mutable std::mutex mutex_;
  bool takes_writes_ = false;
  Clock::time_point deposed_at_;
  Deadline deposed_until_;
  std::shared_ptr<const View> view_;
  std::deque<SetSignature>
      signatures_;  // One for each list of voters, kept for readers with no lock.
  std::atomic<const SetSignature*> signature_;
  std::unordered_map<int64_t, Done> waiters_;

  // For each position that was committed at a tick, the last such tick.
  std::map<Position, int64_t> committed_at_ms_;
  int64_t leader_ahead_ms_ = 0;
};

}  // namespace underway::command
