// How far a member that is catching up applies before it first answers reads.
//
// The leader moves on during a long replay, and clients that came at its end would only wait. So
// the member aims again, for as long as a lap is long and clearly shorter than the one before.
//
// Invariant: the chase ends, even for a member that is slower than the leader. Not thread-safe.
#pragma once

#include "raft/entry.h"

namespace underway::replica {

class Chase {
 public:
  // The leader of `commit.term` has announced its commit position.
  void Hear(raft::LogPoint commit, Position applied, Clock::time_point now) {
    latest_ = commit.position;
    if (std::exchange(term_, commit.term) != commit.term) Aim(applied, now);
  }

  bool Reached(Position applied, Clock::time_point now) {
    if (applied < target_) return false;
    const Position lap = std::exchange(lap_, 0);
    if (lap == 0 || applied >= latest_ || now - began_ < kShortLap) return true;
    if (latest_ - applied > lap / 4 * 3) return true;
    Aim(applied, now);
    return false;
  }

 private:
  static constexpr std::chrono::milliseconds kShortLap{500};

  void Aim(Position applied, Clock::time_point now) {
    target_ = latest_;
    lap_ = target_ > applied ? target_ - applied : 0;
    began_ = now;
  }

  Term term_ = 0;
  Position latest_ = 0;
  Position target_ = 0;
  Position lap_ = 0;  // The entries that were left at `began_`. Zero once the chase has ended.
  Clock::time_point began_;
};

}  // namespace underway::replica
