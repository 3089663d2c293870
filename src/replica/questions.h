// Lets a leader ask the other members about their stores. What is asked is up to the layer above.
//
// Each question has a connection to itself until it is answered. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <semaphore>

#include "replica/peer/transport.h"
#include "replica/replica.h"
#include "replica/status_tracker.h"

namespace underway::replica {

class Questions {
 public:
  Questions(const Handshake& handshake, Transport& transport, const StatusTracker& tracker);

  // See Replica::OnQuestion and Replica::Ask.
  void SetAnswerer(Answerer answerer);
  std::optional<std::string> Ask(std::string_view question);

 private:
  // Each connection takes a thread of the member that answers.
  static constexpr int kMostAtOnce = 16;

  struct Source {
    std::vector<Channel> idle;
    Deadline shunned_until;
  };

  void Serve(const Channel& channel);
  std::optional<std::string> AskOne(const MemberId& member, std::string_view question);

  const Handshake& handshake_;
  const StatusTracker& tracker_;
  std::counting_semaphore<kMostAtOnce> turns_{kMostAtOnce};
  std::mutex mutex_;
  Answerer answerer_;
  std::map<MemberId, Source> sources_;
  MemberId last_to_answer_;
};

}  // namespace underway::replica
