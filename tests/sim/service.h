// Serves writes and reads on one member, and has every answer checked.
#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "raft/effects.h"
#include "sim/store.h"

namespace underway::sim {

class Process;

class Service {
 public:
  // Is told the position of the reply's snapshot. A request that fails is simply not answered.
  using Reply = std::function<void(Position)>;

  explicit Service(Process& process) : process_(process) {}

  void Write(const Put& put, Reply reply);
  void Change(const catalog::Change& change);
  // Whether a change that this leader has logged is still to be applied.
  bool changing() const;

  // `query` names a collection, a field and the value to look for.
  void LeaderRead(const Put& query, Reply reply);
  void SessionRead(const Put& query, Position after, Reply reply);

  void OnApplied(const raft::Entry& entry);
  void OnReadResult(const raft::ReadResult& result);
  void AnswerWaitingReads();

 private:
  struct PendingWrite {
    raft::LogPoint point;
    Reply reply;
  };
  struct Read {
    Put query;
    Reply reply;
    Outcome kind;
    uint64_t ticket = 0;
    Position after = 0;
  };

  bool Writable();
  bool Admits(const Put& put);
  void Answer(const Read& read);

  Process& process_;
  Term term_ = 0;  // In which it last wrote.
  Data head_{};    // The documents with every write logged in that term: the tail.
  Position last_change_ = 0;
  std::deque<PendingWrite> writes_;
  std::deque<Read> unconfirmed_;
  std::vector<Read> waiting_;
};

}  // namespace underway::sim
