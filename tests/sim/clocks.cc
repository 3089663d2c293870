#include "sim/clocks.h"

#include <bit>
#include <list>

#include "replica/clock_rounds.h"
#include "sim/oracle.h"
#include "sim/scheduler.h"

namespace underway::sim {
namespace {

using replica::ClockRounds;

constexpr int64_t kEpochMs = 1'800'000'000'000;
constexpr int64_t kHourMs = 3'600'000;
constexpr Micros kTick = 50 * kMilli;
constexpr Micros kPatience = ClockRounds::kPatienceTicks * kTick;
constexpr Micros kStormLasts = 30 * kSecond;
constexpr Micros kLongestFault = 8 * kSecond;
constexpr Micros kCalmLasts = 3 * kSecond;

struct Machine {
  MemberId id;
  std::optional<ClockRounds> rounds;  // Nothing while it is dead.
  int64_t error_ms = 0;               // Of its wall clock.
  int64_t steady_error_ms = 0;
  uint64_t ticks = 0;
  Micros paused_until = 0;
  Micros muted_until = 0;  // What it sends arrives only then.
};

struct Message {
  enum Kind : uint8_t { kGossip, kQuestion, kAnswer } kind;
  size_t from;
  size_t to;
  uint64_t id = 0;
  int64_t wall_ms = 0;
};

struct Request {
  size_t asker;
  uint64_t ticket;
  Micros asked_at;
  // A bit for each voter whose clock has been slow, or fast, since.
  unsigned slow = 0;
  unsigned fast = 0;
};

class Trial {
 public:
  Trial(uint64_t seed, Coverage& coverage, bool trace)
      : random_(~seed), coverage_(coverage), tracing_(trace), machines_(voters_ + 1) {
    for (size_t i = 0; i < machines_.size(); ++i) machines_[i].id = {static_cast<char>('a' + i)};
    for (size_t i = 0; i < machines_.size(); ++i) {
      Boot(i);
      scheduler_.After(random_.Below(kTick), [this, i] { Tick(i); });
    }
  }

  uint64_t Run() {
    for (stormy_ = true; scheduler_.now() < kStormLasts;) {
      if (random_.Percent(8)) Strike();
      Ask(random_.Below(machines_.size()));
      scheduler_.RunFor(random_.Below(random_.OneOf({kMilli, 200 * kMilli})));
    }
    stormy_ = false;
    scheduler_.RunFor(4 * kLongestFault);
    Require(requests_.empty(), "clocks: a request for the time was never settled");
    Calm();
    return scheduler_.digest();
  }

 private:
  int64_t Majority() const { return static_cast<int64_t>(voters_ / 2 + 1); }
  static int64_t TrueMillis(Micros time) { return kEpochMs + static_cast<int64_t>(time / kMilli); }
  LocalTime Read(size_t i) const {
    const int64_t true_ms = TrueMillis(scheduler_.now());
    return {true_ms + machines_[i].error_ms, true_ms + machines_[i].steady_error_ms};
  }

  void Trace(size_t i, std::string_view what, int64_t number) const {
    if (!tracing_) return;
    fmt::print("{:10.6f} clocks: {} {} {}\n", static_cast<double>(scheduler_.now()) / kSecond,
               machines_[i].id, what, number);
  }

  void Boot(size_t i) {
    std::vector<MemberId> voters(voters_);
    for (size_t each = 0; each < voters_; ++each) voters[each] = machines_[each].id;
    Kill(i);
    machines_[i].rounds.emplace(machines_[i].id, random_.Next()).SetVoters(std::move(voters));
  }

  void Kill(size_t i) {
    machines_[i].rounds.reset();
    requests_.remove_if([i](const Request& request) { return request.asker == i; });
  }

  void SetError(size_t i, int64_t error_ms) {
    Trace(i, "has a clock that is ahead by", error_ms);
    machines_[i].error_ms = error_ms;
    for (Request& request : requests_) NoteErrors(request);
  }

  void NoteErrors(Request& request) const {
    for (size_t i = 0; i < voters_; ++i) {
      if (machines_[i].error_ms < 0) request.slow |= 1U << i;
      if (machines_[i].error_ms > 0) request.fast |= 1U << i;
    }
  }

  // A message waits out its receiver's pause, and is lost if that member is dead.
  void Deliver(Micros delay, const Message& message) {
    scheduler_.After(delay, [this, message] { Receive(message); });
  }

  void Receive(const Message& message) {
    const auto& [kind, from, to, id, wall_ms] = message;
    Machine& machine = machines_[to];
    const Micros now = scheduler_.now();
    if (machine.paused_until > now) return Deliver(machine.paused_until - now, message);
    if (!machine.rounds) return;
    if (kind == Message::kGossip) machine.rounds->OnHeard(machines_[from].id);
    if (kind == Message::kQuestion) Send({Message::kAnswer, to, from, id, Read(to).wall_ms});
    if (kind == Message::kAnswer) machine.rounds->OnAnswer(machines_[from].id, id, wall_ms);
    Pump(to);
  }

  void Send(const Message& message) {
    const Micros now = scheduler_.now();
    const Micros held = std::max(machines_[message.from].muted_until, now) - now;
    const uint64_t copies = stormy_ ? random_.OneOf({0, 1, 1, 1, 1, 1, 1, 2}) : 1;
    for (uint64_t copy = 0; copy < copies; ++copy) {
      const bool straggles = stormy_ && random_.Percent(5);
      Deliver(held + random_.Below(straggles ? kLongestFault : latency_), message);
    }
  }

  void Tick(size_t i) {
    scheduler_.After(kTick, [this, i] { Tick(i); });
    Machine& machine = machines_[i];
    if (!machine.rounds || machine.paused_until > scheduler_.now()) return;
    machine.rounds->Tick();
    Pump(i);
    Send({Message::kGossip, i, ++machine.ticks % machines_.size()});
  }

  void Ask(size_t i) {
    Machine& machine = machines_[i];
    if (!machine.rounds || machine.paused_until > scheduler_.now()) return;
    NoteErrors(requests_.emplace_back(i, machine.rounds->Request(), scheduler_.now()));
    Pump(i);
  }

  void Pump(size_t i) {
    ClockRounds& rounds = *machines_[i].rounds;
    for (SendQuestion(i); const auto result = rounds.TakeResult(Read(i)); SendQuestion(i)) {
      requests_.remove_if([&](const Request& request) {
        if (request.asker != i || request.ticket > result->ticket) return false;
        Judge(request, result->time);
        return true;
      });
    }
  }

  void SendQuestion(size_t i) {
    const std::optional<uint64_t> id = machines_[i].rounds->TakeQuestion();
    for (size_t voter = 0; id && voter < voters_; ++voter) {
      if (voter != i) Send({Message::kQuestion, i, voter, *id});
    }
  }

  void Judge(const Request& request, const std::optional<SetTime>& time) {
    const MemberId& id = machines_[request.asker].id;
    if (!time) {
      Require(!calm_, "clocks: {} could not tell the time, though a majority ran", id);
      return coverage_.Count(Outcome::kTimeRefused);
    }
    const int64_t asked_ms = TrueMillis(request.asked_at), now_ms = TrueMillis(scheduler_.now());
    const int64_t date_ms = time->Date(), reached_ms = time->reached_ms.value();
    Trace(request.asker, "has a date that is ahead by", date_ms - now_ms);
    coverage_.Count((request.slow | request.fast) != 0 ? Outcome::kTimeBesideWrongClock
                                                       : Outcome::kTimeByRightClocks);
    // Its own clock is believed if that is nearly right.
    const int64_t own_error_ms = machines_[request.asker].error_ms;
    const int64_t slack_ms = own_error_ms != 0 ? kClockToleranceMs : 0;
    Require(std::popcount(request.slow) >= Majority() || date_ms >= asked_ms - slack_ms,
            "clocks: {} gave a date {} ms before it was asked for", id, asked_ms - date_ms);
    Require(std::popcount(request.fast) >= Majority() || reached_ms <= now_ms,
            "clocks: {} would expire documents {} ms early", id, reached_ms - now_ms);
    if (!calm_) return;
    const Micros took = scheduler_.now() - request.asked_at;
    const bool may_wait =
        request.asked_at < died_at_ + 2 * kPatience && (request.slow | request.fast) != 0;
    Require(took <= (may_wait ? 2 * kPatience : 4 * latency_),
            "clocks: {} took {} microseconds to tell the time", id, took);
    Require(!right_majority_ ||
                (date_ms <= now_ms + slack_ms && reached_ms >= asked_ms - kClockToleranceMs),
            "clocks: {} was {} ms ahead and {} ms behind, though a majority's clocks are right", id,
            date_ms - now_ms, asked_ms - reached_ms);
  }

  int64_t AnyError() {
    return random_.OneOf<int64_t>({-1, 1}) * random_.OneOf<int64_t>({300, 2000, kHourMs});
  }

  void Pause(size_t i, Micros length) {
    Trace(i, "pauses for", static_cast<int64_t>(length / kMilli));
    machines_[i].paused_until = std::max(machines_[i].paused_until, scheduler_.now() + length);
  }

  // Both of its clocks miss the freeze. The wall clock is put right before or after it wakes.
  void Freeze(size_t i, Micros length) {
    Pause(i, length);
    const auto lost_ms = static_cast<int64_t>(length / kMilli);
    machines_[i].steady_error_ms -= lost_ms;
    if (random_.Percent(60)) return;
    SetError(i, machines_[i].error_ms - lost_ms);
    scheduler_.After(length + random_.Below(kLongestFault), [this, i] { SetError(i, 0); });
  }

  void Strike() {
    const size_t i = random_.Below(machines_.size());
    const Micros length = random_.Below(random_.OneOf({kSecond, kLongestFault}));
    switch (random_.Below(8)) {
      case 0:
        return Pause(i, length);
      case 1:
        for (size_t each = 0; each < machines_.size(); ++each) {
          scheduler_.After(random_.Below(300 * kMilli), [=, this] { Pause(each, length); });
        }
        return;
      case 2:
        for (size_t each = 0; each < machines_.size(); ++each) Freeze(each, length);
        return;
      case 3:
        machines_[i].muted_until = scheduler_.now() + length;
        return;
      case 4:
        Trace(i, "dies for", static_cast<int64_t>(length / kMilli));
        Kill(i);
        return scheduler_.After(length, [this, i] { Boot(i); });
      case 5:
        machines_[i].steady_error_ms += kHourMs;  // As when a virtual machine moves.
        return;
      default:
        SetError(i, AnyError());
        return scheduler_.After(length, [this, i] { SetError(i, 0); });
    }
  }

  // With a lasting minority of dead members and another of wrong clocks, times come promptly.
  void Calm() {
    const size_t minority = (voters_ - 1) / 2;
    for (uint64_t left = random_.In(0, minority); left > 0; --left) Kill(random_.Below(voters_));
    for (uint64_t left = random_.In(0, minority); left > 0; --left) {
      SetError(random_.Below(voters_), AnyError());
    }
    right_majority_ = std::count_if(machines_.begin(), machines_.end() - 1, [](const Machine& m) {
                        return m.rounds && m.error_ms == 0;
                      }) >= Majority();
    calm_ = true;
    died_at_ = scheduler_.now();
    for (size_t i = 0; i < machines_.size(); ++i) Ask(i);
    scheduler_.RunFor(kCalmLasts);
    for (int left = 20; left > 0; --left) {
      Ask(random_.Below(machines_.size()));
      scheduler_.RunFor(random_.Below(latency_));
    }
    scheduler_.RunFor(kCalmLasts);
    Require(requests_.empty(), "clocks: a request for the time was not settled in a calm");
  }

  Random random_;
  Coverage& coverage_;
  const bool tracing_;
  const size_t voters_ = random_.In(1, 7);
  const Micros latency_ = random_.OneOf({kMilli, 80 * kMilli});
  Scheduler scheduler_;
  std::vector<Machine> machines_;  // The voters, and then a member without a vote.
  std::list<Request> requests_;    // Those that are not settled.
  bool stormy_ = false;
  bool calm_ = false;
  bool right_majority_ = false;
  Micros died_at_ = 0;  // The members that are dead in the calm.
};

}  // namespace

uint64_t CheckClocks(uint64_t seed, Coverage& coverage, bool trace) {
  return Trial(seed, coverage, trace).Run();
}

}  // namespace underway::sim
