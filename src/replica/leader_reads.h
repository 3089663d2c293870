// Linearizable reads, from arrival until the node gives each a position to wait for.
//
// Invariant: a read shares only a quorum round that was requested after the read arrived.
//
// Add is for any thread, and never takes the node's lock. The rest belong to the consensus thread.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "raft/node.h"
#include "replica/waits.h"

namespace underway::replica {

class LeaderReads {
 public:
  explicit LeaderReads(Waits& waits) : waits_(waits) {}

  void Add(Done done);
  // Starts one round for all that have arrived.
  void Request(raft::Node& node);
  void Settle(const raft::ReadResult& result);
  // Fails every read, and every later one.
  void Stop();

 private:
  struct Round {
    uint64_t ticket;
    std::vector<Done> reads;
  };

  Waits& waits_;
  std::deque<Round> rounds_;

  std::mutex mutex_;
  std::vector<Done> arrived_;
  bool stopped_ = false;
};

}  // namespace underway::replica
