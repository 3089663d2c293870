// Sends a follower's readers to the other members while it lacks a committed index and cannot keep
// up with them. Its log and apply may be healthy, and its queue too short to count as an overload,
// so nothing else would. See journal/bugs/kb21-slow-member-keeps-its-readers.md.
//
// Invariant: it steps aside only while another follower serves, so every read preference still has
// a member. Used by one thread.
#pragma once

#include <optional>

#include "base/types.h"

namespace underway::command {

class Service;

class ReadRelief {
 public:
  // Which reads to turn away. Those that come while drivers know that this member is aside have no
  // other member, so they are answered, however often it steps aside again.
  class Announcement {
   public:
    void Make(Clock::time_point now) { at_ = at_.value_or(now); }
    void End(Clock::time_point now);
    bool TurnsAway(Clock::time_point started, bool waits_long) const;

   private:
    std::optional<Clock::time_point> at_;  // When drivers had been told.
    Clock::time_point last_ended_;
  };

  explicit ReadRelief(Service& service) : service_(service) {}

  // Call about once a second.
  void Tick();

 private:
  bool OthersCanDoBetter() const;
  bool ReadsWait(Clock::time_point now) const;
  void TurnReadsAway(Clock::time_point now);

  Service& service_;
  bool reads_waited_ = false;  // At the last tick. Once may be due to a pause of the process.
  std::optional<Deadline> aside_until_;
  Announcement announcement_;
};

}  // namespace underway::command
