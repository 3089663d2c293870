// The part of `run` in a finish: it blocks the source's writes, and seals that block or lifts it.
#pragma once

#include <optional>
#include <string>
#include <thread>

#include "mirror/long_writes.h"
#include "mirror/members.h"
#include "mirror/writers.h"

namespace underway::mirror {

class Pause {
 public:
  using Refusal = std::optional<std::string>;  // Why the finish must fail.

  Pause(Link& source, Link& target) : source_(source), target_(target) {}

  // Call it with each reading of the control record. It ends a pause that is no longer due, and
  // throws Halt if the target's block has been lifted.
  void Follow(const Control& control);
  // The three steps, in their order. Only after Seal may the record say kAgreed.
  Refusal Prepare(const Control& control);
  Refusal Block(const Control& control, Members& members, LongWrites& long_writes);
  Refusal Seal(const Control& control);
  // Call it after Block, once the source is known to have no job.
  void NoteStopped();

  explicit operator bool() const { return number_ != 0; }
  // Every write of the source is before it. 0 until NoteStopped.
  uint64_t time() const { return time_; }
  bool overdue() const { return Clock::now() > deadline_; }

 private:
  Refusal WhyLifted() const;

  Link& source_;
  Link& target_;
  Rivals rivals_;
  Deadline check_at_;
  int64_t number_ = 0;  // Of the pause whose block this process has reserved, which it does once.
  Deadline deadline_;
  uint64_t blocked_at_ = 0;
  uint64_t time_ = 0;
  std::jthread limit_;
};

}  // namespace underway::mirror
