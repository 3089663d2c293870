// This member's own linearizable reads, from request to result.
//
// Invariant: a read is settled only by the answer to a question asked after the read arrived. No
// id is ever asked twice, in this run or another, so a late answer cannot confirm a newer read.
#pragma once

#include <deque>
#include <optional>

#include "raft/node_state.h"

namespace underway::raft {

class ReadTickets {
 public:
  explicit ReadTickets(NodeState& state) : node_(state), id_base_(state.random()) {}

  uint64_t Request() {
    wanted_ = true;
    return open_ticket_;
  }
  // The id to put to the leader now, if any. A `remote` leader is asked one question at a time,
  // unless the answer is overdue or the reads are hurried.
  std::optional<uint64_t> TakeQuestion(bool remote);
  bool queued() const { return wanted_; }
  void Hurry() { hurried_ = true; }
  void OnAnswer(uint64_t id, Position position);
  void FailOverdue();
  void FailAll();

 private:
  struct Question {
    uint64_t ticket;
    uint64_t asked;
    bool has_reads;  // Otherwise it only repeats the ones before it.
  };

  void Settle(uint64_t ticket, std::optional<Position> position);

  NodeState& node_;
  const uint64_t id_base_;
  uint64_t open_ticket_ = 1;
  bool wanted_ = false;
  bool hurried_ = false;
  std::deque<Question> questions_;  // Consecutive tickets. The first has reads.
};

}  // namespace underway::raft
