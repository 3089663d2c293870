// Lets a member ask the other members about their stores. What is asked is up to the layer above.
//
// Each question has a connection to itself until it is answered. Thread-safe.
#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <semaphore>
#include <set>

#include "replica/peer/transport.h"
#include "replica/replica.h"
#include "replica/status_tracker.h"

namespace underway::replica {

class Questions {
 public:
  Questions(Lane lane, const Handshake& handshake, Transport& transport,
            const StatusTracker& tracker, TaskThreads& threads);

  // See Replica::OnQuestion and Replica::Ask.
  void SetAnswerer(Answerer answerer);
  std::optional<std::string> Ask(std::string_view question);
  // See Replica::AskForRuns. Each member is asked one of these at a time.
  std::optional<std::string> AskInTurn(const MemberId& member, std::string question,
                                       const std::function<bool()>& cancelled);

 private:
  // Each connection takes a thread of the member that answers.
  static constexpr int kMostAtOnce = 16;

  struct Source {
    std::vector<Channel> idle;
    Deadline shunned_until;
  };

  void Serve(const Channel& channel);
  std::optional<std::string> AskOne(const MemberId& member, std::string_view question);

  const Lane lane_;
  const Handshake& handshake_;
  const StatusTracker& tracker_;
  TaskThreads& threads_;
  std::counting_semaphore<kMostAtOnce> turns_{kMostAtOnce};
  std::mutex mutex_;
  Answerer answerer_;
  std::map<MemberId, Source> sources_;
  MemberId last_to_answer_;
  std::set<MemberId> in_turn_;  // Those that AskInTurn is asking.
  std::condition_variable turn_ended_;
};

}  // namespace underway::replica
