// Keeps a `runAsJob` request from running after a listing of jobs that lacked it, since its client
// may then have repeated it. A proxy can hold a request for any length of time, so all that a
// member knows is that it was sent after its connection's last reply. One that may be older than a
// listing is refused, and only a client that still waits sends it again. Thread-safe. No I/O.
//
// Invariant: if a request passes, this member has led in one term since it was sent, and each of
// its listings since then has shown the request. Those of other leaders are unknown.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/types.h"
#include "write/statements/statement_turns.h"

namespace underway::command {

class ListingFence {
 public:
  using OpenRequest = write::StatementTurns::Holder;

  // A refused request stays listed this long, so that frequent listings do not refuse its resend.
  static constexpr std::chrono::seconds kResendPatience{2};

  // Take it before each reply.
  struct Stamp {
    Term term = 0;
    uint64_t listings = 0;
  };
  Stamp Now(Term writable_term) const { return {writable_term, listings_}; }

  // Call it before a listing reads the open requests. It must show the result among them.
  std::vector<OpenRequest> NoteListing(Clock::time_point now);
  // Call it once the request is among the open ones.
  bool Passes(const OpenRequest& request, std::string session, Stamp last_reply, Term writable_term,
              Clock::time_point now);

 private:
  static constexpr size_t kMaxAwaited = 1000;  // Further refused requests are not listed.

  struct Awaited {
    OpenRequest request;
    uint64_t listings = 0;  // Before it was listed.
    Deadline until;
  };

  void Expire(Clock::time_point now);

  std::mutex mutex_;
  std::atomic<uint64_t> listings_ = 0;                              // Changed under the lock.
  std::map<std::pair<std::string, std::string>, Awaited> awaited_;  // By session and collection.
};

}  // namespace underway::command
