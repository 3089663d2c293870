#include "replica/time_requests.h"

#include <algorithm>

#include "base/coding.h"
#include "base/metrics.h"
#include "base/set_version.h"

namespace underway::replica {
namespace {

constexpr size_t kMessageBytes = 2 * sizeof(uint64_t);

metrics::Counter rounds("underway_clock_rounds_total",
                        "Rounds in which this member asked the voters' clocks.");

}  // namespace

bool TimeRequests::Add(TimeDone done) {
  if (const Way way = way_; way != Way::kAsk) {
    done(way == Way::kAlone ? SetTime::Own(LocalTime::Now()) : Guess());
    return false;
  }
  std::unique_lock lock(mutex_);
  if (stopped_) {
    lock.unlock();
    done(std::nullopt);
    return false;
  }
  arrived_.push_back(std::move(done));
  return true;
}

// The later, since a TTL index would delete a document with too early a date.
SetTime TimeRequests::Guess() const {
  const LocalTime now = LocalTime::Now();
  return {std::nullopt, std::max(now.wall_ms, estimate_.MedianMillis(now)), now};
}

// If the answers disagree, the members that cannot answer might have outvoted the wrong clock.
SetTime TimeRequests::WithGuess(const std::optional<SetTime>& answer) const {
  SetTime time = Guess();
  if (!answer || !answer->reached_ms) return time;
  if (answer->latest_ms - *answer->reached_ms <= kClockToleranceMs) return *answer;
  time.reached_ms = answer->reached_ms;
  time.latest_ms = std::clamp(time.latest_ms, *answer->reached_ms, answer->latest_ms);
  return time;
}

void TimeRequests::SetMembers(const std::vector<MemberStatus>& members, int set_version) {
  std::vector<MemberId> voters;
  answering_.clear();
  for (const MemberStatus& member : members) {
    if (!member.voter) continue;
    voters.push_back(member.id);
    if (member.reachable && member.set_version >= kSetVersion9) answering_.push_back(member.id);
  }
  upgrading_ = set_version < kSetVersion9;
  rounds_.set_give_up_ticks(upgrading_ ? ClockRounds::kPatienceTicks : ClockRounds::kGiveUpTicks);
  if (voters == std::vector{self_}) {
    way_ = Way::kAlone;
  } else {
    way_ = upgrading_ && 2 * answering_.size() <= voters.size() ? Way::kGuess : Way::kAsk;
  }
  rounds_.SetVoters(std::move(voters));
}

void TimeRequests::Receive(const MemberId& from, Topic topic, std::string_view body) {
  if (topic == Topic::kGossip && (!upgrading_ || raft::Contains(answering_, from))) {
    rounds_.OnHeard(from);
  }
  if (topic != Topic::kClockQuestion && topic != Topic::kClockAnswer) return;
  Reader reader(body);
  const auto id = reader.Fixed<uint64_t>();
  if (topic == Topic::kClockAnswer) return rounds_.OnAnswer(from, id, reader.Fixed<int64_t>());
  relay_.Send(from, Topic::kClockAnswer, Lane::kControl, kMessageBytes, [id](std::string& out) {
    PutFixed(out, id);
    PutFixed(out, LocalTime::Now().wall_ms);
  });
}

void TimeRequests::Advance() {
  std::unique_lock lock(mutex_);
  std::vector<TimeDone> requests = std::exchange(arrived_, {});
  lock.unlock();
  if (!requests.empty()) waiting_.push_back({rounds_.Request(), std::move(requests)});
  while (!waiting_.empty()) {
    SendQuestion();
    std::optional<ClockRounds::Result> result = rounds_.TakeResult(LocalTime::Now());
    if (!result) return;
    rounds.Add();
    if (upgrading_) result->time = WithGuess(result->time);
    for (; !waiting_.empty() && waiting_.front().ticket <= result->ticket; waiting_.pop_front()) {
      for (const TimeDone& done : waiting_.front().requests) done(result->time);
    }
  }
}

void TimeRequests::SendQuestion() {
  const std::optional<uint64_t> id = rounds_.TakeQuestion();
  if (!id) return;
  for (const MemberId& voter : rounds_.voters()) {
    if (voter == self_) continue;
    relay_.Send(voter, Topic::kClockQuestion, Lane::kControl, kMessageBytes,
                [id = *id](std::string& out) { PutFixed(out, id); });
  }
}

void TimeRequests::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopped_ = true;
    waiting_.push_back({0, std::exchange(arrived_, {})});
  }
  for (const Waiting& each : std::exchange(waiting_, {})) {
    for (const TimeDone& done : each.requests) done(std::nullopt);
  }
}

}  // namespace underway::replica
