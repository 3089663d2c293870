// How long a leader goes on taking writes after it has told drivers that it will hand over.
//
// Drivers retry most writes on the successor. The notice is for the rest: it lasts until those have
// stopped arriving, and have finished. Thread-safe, and takes no lock.
#pragma once

#include <atomic>
#include <memory>

#include "base/types.h"

namespace underway::replica {

class HandoverNotice {
  struct Release {
    void operator()(HandoverNotice* notice) const { --notice->holds_; }
  };

 public:
  // For clients that do not listen for news, and go on writing until they are refused.
  static constexpr std::chrono::seconds kLongest{1};

  using Hold = std::unique_ptr<HandoverNotice, Release>;

  // To be kept while a write runs that its driver would not retry. Null once the notice has ended:
  // the write must then wait, unrun, for the outcome of the handover.
  Hold Prolong(Clock::time_point now);
  // For each write of a driver that cannot be asked to send a refused one again.
  void NoteOldDriver(Clock::time_point now);

  // The rest belong to the consensus thread.

  // Call it often during a notice. Once it returns true, no more holds are given.
  bool TryToEnd(Clock::time_point now);
  // Call it when no handover is under way.
  void Reset();

 private:
  std::atomic<int64_t> holds_ = 0;
  std::atomic<bool> ended_ = false;
  std::atomic<Clock::time_point> held_at_{};
  std::atomic<Deadline> old_drivers_until_{};
  Deadline began_ = kNoDeadline;
};

}  // namespace underway::replica
