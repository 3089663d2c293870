// Requests for the time, from arrival until a round of the voters' clocks settles them.
//
// A member of 0.6.1 skips the questions. So before set version 9, unless a majority answers soon
// and agrees, a date is the later of this member's clock and the estimate. A time counts as reached
// only by answers.
//
// Add is for any thread. The rest belong to the consensus thread.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "replica/clock_rounds.h"
#include "replica/majority_clock.h"
#include "replica/peer/relay.h"
#include "replica/status.h"

namespace underway::replica {

class TimeRequests {
 public:
  TimeRequests(const MemberId& self, uint64_t random, Relay& relay, const MajorityClock& estimate)
      : self_(self), relay_(relay), estimate_(estimate), rounds_(self, random) {}

  // Returns whether the consensus thread has work to do for it.
  bool Add(TimeDone done);

  void SetMembers(const std::vector<MemberStatus>& members, int set_version);
  // Takes each message from another member.
  void Receive(const MemberId& from, Topic topic, std::string_view body);
  void Tick() { rounds_.Tick(); }
  // Settles what it can, and starts one round for all that have arrived.
  void Advance();
  // Fails every request, and every later one.
  void Stop();

 private:
  enum class Way : uint8_t { kAsk, kAlone, kGuess };

  struct Waiting {
    uint64_t ticket;
    std::vector<TimeDone> requests;
  };

  SetTime Guess() const;
  SetTime WithGuess(const std::optional<SetTime>& answer) const;
  void SendQuestion();

  const MemberId self_;
  Relay& relay_;
  const MajorityClock& estimate_;
  ClockRounds rounds_;
  std::deque<Waiting> waiting_;
  std::vector<MemberId> answering_;  // The voters within reach whose release answers.
  bool upgrading_ = true;
  std::atomic<Way> way_ = Way::kGuess;

  std::mutex mutex_;  // Guards the two below.
  std::vector<TimeDone> arrived_;
  bool stopped_ = false;
};

}  // namespace underway::replica
