#include "raft/read_tickets.h"

#include <utility>

namespace underway::raft {

std::optional<uint64_t> ReadTickets::TakeQuestion(bool remote) {
  const bool hurried = std::exchange(hurried_, false) && wanted_;
  const bool awaits_answer = remote && !questions_.empty() && !hurried;
  const bool ask = awaits_answer ? node_.now - questions_.back().asked >= kRetryTicks : wanted_;
  if (!ask) return std::nullopt;
  questions_.push_back({open_ticket_, node_.now, std::exchange(wanted_, false)});
  return id_base_ + open_ticket_++;
}

void ReadTickets::OnAnswer(uint64_t id, Position position) {
  const uint64_t ticket = id - id_base_;
  if (questions_.empty() || ticket < questions_.front().ticket || ticket >= open_ticket_) return;
  Settle(ticket, position);
}

void ReadTickets::FailOverdue() {
  while (!questions_.empty() &&
         node_.now - questions_.front().asked > node_.limits().quorum_ticks) {
    Settle(questions_.front().ticket, std::nullopt);
  }
}

void ReadTickets::FailAll() {
  if (std::exchange(wanted_, false) || !questions_.empty()) Settle(open_ticket_++, std::nullopt);
}

void ReadTickets::Settle(uint64_t ticket, std::optional<Position> position) {
  node_.out.reads.push_back({ticket, position});
  while (!questions_.empty() &&
         (questions_.front().ticket <= ticket || !questions_.front().has_reads)) {
    questions_.pop_front();
  }
}

}  // namespace underway::raft
