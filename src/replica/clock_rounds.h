// Tells the time by asking the voters' clocks, for dates and for expiry. No I/O; not thread-safe.
//
// A reading that was sent unasked says nothing certain: it may have waited out a pause, or its
// clock may have been stepped or shut down since. So whoever needs the time opens a round, and the
// voters answer that round's question with their clocks. A date is the majority-th earliest
// reading, and expiry goes by the majority-th latest.
//
// Invariant: a request is settled only by readings that were taken after it was made, and no
// reading outlives its round. No question's id is used twice, in this run or another. So a date is
// early, or an expiry premature, only if a majority's clocks are wrong during the round.
//
// Any member may ask, with or without a leader.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "base/set_time.h"
#include "base/types.h"

namespace underway::replica {

class ClockRounds {
 public:
  // A majority that disagrees waits this long for the others, which may outvote the wrong clock.
  // It does not wait for one that has been silent this long.
  static constexpr uint32_t kPatienceTicks = 20;
  // Then a round without a majority fails. A leader that hears none has resigned by then.
  static constexpr uint32_t kGiveUpTicks = 60;

  // Settles the requests that got `ticket`. Results come in ticket order.
  struct Result {
    uint64_t ticket = 0;
    std::optional<SetTime> time;  // Nothing if no majority answered.
  };

  ClockRounds(MemberId self, uint64_t random) : self_(std::move(self)), id_base_(random) {}

  // This member is among them if it votes.
  void SetVoters(std::vector<MemberId> voters) { voters_ = std::move(voters); }
  const std::vector<MemberId>& voters() const { return voters_; }

  // In place of kGiveUpTicks.
  void set_give_up_ticks(uint32_t ticks) { give_up_ticks_ = ticks; }

  // Requests that share a round share a ticket.
  uint64_t Request();
  // The id to send to the other voters now, if any. Call it again after each result.
  std::optional<uint64_t> TakeQuestion();
  void OnAnswer(const MemberId& from, uint64_t id, int64_t wall_ms);
  // `member` runs, so it is worth waiting for. Members hear each other several times a second.
  void OnHeard(const MemberId& member) { heard_at_[member] = ticks_; }
  // Every raft::kTickInterval.
  void Tick();
  // Call it until it gives nothing. `now` is this member's own reading.
  std::optional<Result> TakeResult(LocalTime now);

 private:
  struct Round {
    uint64_t ticket = 0;
    uint64_t asked_at = 0;  // In ticks.
    std::optional<uint64_t> disagrees_since;
    std::map<MemberId, int64_t> readings;
  };

  Result Close(std::optional<SetTime> time);

  const MemberId self_;
  const uint64_t id_base_;
  std::vector<MemberId> voters_;
  std::map<MemberId, uint64_t> heard_at_;  // In ticks.
  std::deque<Round> rounds_;               // With consecutive tickets.
  uint32_t give_up_ticks_ = kGiveUpTicks;
  uint64_t open_ticket_ = 1;
  bool wanted_ = false;
  uint64_t ticks_ = 0;
  uint64_t last_asked_at_ = 0;
};

}  // namespace underway::replica
