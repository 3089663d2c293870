#include "bench/traffic.h"

#include <sys/prctl.h>

#include <algorithm>
#include <deque>

#include "bench/links.h"
#include "runtime/core_times.h"

namespace underway::bench {

using namespace std::chrono_literals;

namespace {

struct Slot {
  Session session;
  Link* link = nullptr;  // Where it awaits its answer.
  Deadline scheduled;
  Deadline begun;
  Clock::duration session_wait{};
  std::string last_error;
};

constexpr auto kChoreInterval = 10ms;  // Also the pause before a retry.
constexpr auto kShortestPause = 1ms;   // Shorter gaps between writes are not recorded.
// A timer and a wake-up for each operation would double its cost. So a thread that has at least two
// due in each beat sleeps between beats. That adds about one beat to the latency that it reports.
constexpr auto kBeat = 200us;
// What a thread begins at once, in beats' worth. It leaves any more to the others.
constexpr double kMostBeatsAtOnce = 2;

// Raises `value`, and returns what it held.
template <class T>
T RaiseTo(std::atomic<T>& value, T to) {
  T seen = value.load(std::memory_order_relaxed);
  while (seen < to && !value.compare_exchange_weak(seen, to, std::memory_order_relaxed)) {
  }
  return seen;
}

// The open-loop schedule of one direction on one thread.
struct Schedule {
  Deadline Due() const {
    if (rate == 0) return kNoDeadline;
    return start + std::chrono::duration_cast<Clock::duration>(Seconds(turn / rate));
  }

  Deadline start;
  double rate = 0;
  double turn = 0;  // Starts as a fraction, which staggers the threads.
  size_t in_flight = 0;
  bool full = false;    // All its sessions were in use at the last look.
  Deadline full_until;  // What was due before this has waited for a session.
};

}  // namespace

class Traffic::Worker {
 public:
  Worker(Traffic& traffic, SharedState& shared, const TrafficOptions& options,
         const client::ClusterClock& clock, int index)
      : traffic_(traffic),
        tally_(shared.tally),
        workload_(shared, options.mix, clock, index),
        slots_(std::max(2, options.sessions / options.threads)),
        slots_per_schedule_(options.mix.write_share == 1 ? slots_.size() : slots_.size() / 2),
        links_(*traffic.topology_, slots_.size(),
               options.rate > 0 ? slots_per_schedule_ : slots_.size(),
               options.multiplex_micros != 0, options.read_from,
               [this](Link& link) { Receive(link); }),
        linger_(std::chrono::microseconds(options.multiplex_micros)),
        shares_{(1 - options.mix.write_share) * shared.firms.share() / options.threads,
                options.mix.write_share * shared.firms.share() / options.threads},
        stagger_(static_cast<double>(index) / options.threads),
        patience_(traffic.topology_->uri().selection_timeout) {
    for (Slot& slot : slots_) idle_.push_back(&slot);
  }

  void Connect() { links_.Refresh(true); }

  void Run() {
    prctl(PR_SET_TIMERSLACK, 1000);  // By default a timer may ring 50 µs late.
    SetRate(traffic_.rate_, traffic_.timeline_->start());
    while (!traffic_.stopping_) KeepsBeat() ? Beat() : Turn(BeginDue());
    const Deadline stopped = Clock::now();
    for (const Direction direction : kDirections) RecordUnsent(direction, stopped);
    while (idle_.size() < slots_.size()) Turn(kNoDeadline);
    traffic_.timeline_->Add(samples_);
  }

 private:
  // What was due under the old schedule counts as unsent.
  void SetRate(double rate, Deadline start) {
    rate_ = rate;
    for (const Direction direction : kDirections) {
      RecordUnsent(direction, start);
      Schedule& schedule = schedules_[direction];
      schedule = {start, rate * shares_[direction], stagger_, schedule.in_flight};
    }
  }

  Deadline Due(Direction direction) const { return schedules_[direction].Due(); }
  bool NeedsLeader(const Slot& slot) const {
    return slot.session.direction() == kWrite || workload_.ReadsOnLeader();
  }

  bool KeepsBeat() const {
    const double rate = schedules_[kRead].rate + schedules_[kWrite].rate;
    return linger_ == Clock::duration::zero() && rate * Seconds(kBeat).count() >= 2;
  }

  void Beat() {
    const Deadline next = Clock::now() + kBeat;
    Turn(Deadline());
    BeginDue();
    Turn(Deadline());
    std::this_thread::sleep_until(next);
  }

  // Returns when the next operation that has a free session is due.
  Deadline BeginDue() {
    if (rate_ == 0) {
      while (!idle_.empty()) Begin(workload_.PickDirection(), Clock::now());
      return kNoDeadline;
    }
    const Deadline now = Clock::now();
    Deadline next = kNoDeadline;
    for (const Direction direction : kDirections) {
      Schedule& schedule = schedules_[direction];
      // Just after a closed loop, the other direction may hold more than its half.
      const auto has_room = [&] {
        return schedule.in_flight < slots_per_schedule_ && !idle_.empty();
      };
      if (schedule.full) schedule.full_until = now;
      Overflow& overflow = traffic_.overflow_[direction];
      double share = 1 + kMostBeatsAtOnce * schedule.rate * Seconds(kBeat).count();
      for (; has_room() && Due(direction) <= now; ++schedule.turn, --share) {
        const bool late = share <= 0 && KeepsBeat() && traffic_.workers_.size() > 1 &&
                          Due(direction) > schedule.full_until;
        if (!late || !overflow.Offer(Due(direction))) Begin(direction, Due(direction));
      }
      for (; has_room() && share > 0; --share) {
        const std::optional<Deadline> due = overflow.Take();
        if (!due) break;
        Begin(direction, *due);
      }
      schedule.full = !has_room();
      if (!schedule.full) next = std::min(next, Due(direction));
    }
    return next;
  }

  void Turn(Deadline until) {
    SendUnsent();
    if (!sending_.empty()) until = std::min(until, Clock::now() + kShortestPause);
    if (linger_ != Clock::duration::zero()) until = std::max(until, next_send_);
    do {
      links_.Wait(std::min(until, next_chores_));
      until = next_send_;
    } while (Clock::now() < std::min(next_send_, next_chores_));
    if (Clock::now() >= next_chores_) DoChores();
  }

  void Begin(Direction direction, Deadline scheduled) {
    Slot& slot = *idle_.back();
    idle_.pop_back();
    ++schedules_[direction].in_flight;
    slot.scheduled = scheduled;
    slot.begun = Clock::now();
    slot.session_wait = std::max(schedules_[direction].full_until, scheduled) - scheduled;
    slot.last_error = "no member";
    workload_.Begin(slot.session, direction);
    Send(slot);
  }

  void Send(Slot& slot) {
    Link* link = links_.Take(NeedsLeader(slot), workload_.random());
    if (link == nullptr) return waiting_.push_back(&slot);
    slot.link = link;
    if (link->unsent.empty()) sending_.push_back(link);
    link->unsent += workload_.Encode(slot.session, static_cast<int32_t>(&slot - slots_.data()));
    if (linger_ == Clock::duration::zero()) SendUnsent();
  }

  void SendUnsent() {
    if (linger_ != Clock::duration::zero()) next_send_ = Clock::now() + linger_;
    for (size_t i = sending_.size(); i-- > 0;) {
      Link& link = *sending_[i];
      try {
        link.connection->SendSome(link.unsent);
        if (link.unsent.empty()) std::erase(sending_, &link);
      } catch (const Error& error) {
        Break(link, error.what());
      }
    }
  }

  void Receive(Link& link) {
    try {
      while (const std::optional<bson::View> reply = link.connection->TryReceive()) {
        const auto index = static_cast<size_t>(link.connection->answered());
        if (index >= slots_.size() || slots_[index].link != &link) {
          Fail(Code::kProtocolError, "a reply answers no request");
        }
        Land(slots_[index], *reply);
        if (!link.connection->HasBuffered()) break;
      }
    } catch (const Error& error) {
      Break(link, error.what());
    }
  }

  void Land(Slot& slot, bson::View reply) {
    const Deadline now = Clock::now();
    links_.Release(*std::exchange(slot.link, nullptr));
    try {
      workload_.Finish(slot.session, reply);
    } catch (const Error& error) {
      return client::MayRetry(error) ? Retry(slot, error.what()) : GiveUp(slot, error.what());
    }
    if (slot.session.direction() == kWrite) {
      traffic_.OnWriteAcknowledged(now, slot.session.operation_time);
    }
    End(slot, true, now);
  }

  void Break(Link& link, const std::string& why) {
    for (Slot& slot : slots_) {
      if (slot.link != &link) continue;
      links_.Release(*std::exchange(slot.link, nullptr));
      Retry(slot, why);
    }
    std::erase(sending_, &link);
    links_.Close(link);
  }

  void Retry(Slot& slot, const std::string& why) {
    ++tally_.retried;
    slot.last_error = why;
    waiting_.push_back(&slot);
  }

  void GiveUp(Slot& slot, const std::string& why) {
    workload_.GiveUp(slot.session, why);
    End(slot, false, Clock::now());
  }

  void End(Slot& slot, bool answered, Deadline now) {
    samples_.push_back({slot.session.direction(), answered, slot.scheduled, now, slot.session_wait,
                        slot.begun - slot.scheduled - slot.session_wait});
    --schedules_[slot.session.direction()].in_flight;
    idle_.push_back(&slot);
  }

  void DoChores() {
    const Deadline now = Clock::now();
    next_chores_ = now + kChoreInterval;
    if (const double rate = traffic_.rate_; rate != rate_) SetRate(rate, now);
    RaiseTo(traffic_.behind_, now - std::min({now, Due(kRead), Due(kWrite)}));
    FlushSamples();
    links_.Refresh();
    const auto overdue = [&](const Slot& slot) { return now - slot.begun > patience_; };
    for (const Slot& slot : slots_) {
      if (slot.link == nullptr) continue;
      if (overdue(slot) || links_.IsHopeless(*slot.link, NeedsLeader(slot))) {
        Break(*slot.link, "no answer");
      }
    }
    for (Slot* slot : std::exchange(waiting_, {})) {
      overdue(*slot) ? GiveUp(*slot, slot->last_error) : Send(*slot);
    }
  }

  void FlushSamples() {
    traffic_.timeline_->Add(samples_);
    samples_.clear();
  }

  // Leaving them out would hide the worst latencies of a set that fell behind.
  void RecordUnsent(Direction direction, Deadline stopped) {
    for (; Due(direction) < stopped - kChoreInterval; ++schedules_[direction].turn) {
      AddUnsent(direction, Due(direction), stopped);
    }
    while (const std::optional<Deadline> due = traffic_.overflow_[direction].Take()) {
      if (*due < stopped - kChoreInterval) AddUnsent(direction, *due, stopped);
    }
  }

  void AddUnsent(Direction direction, Deadline due, Deadline stopped) {
    constexpr size_t kSamplesAtOnce = 4096;
    samples_.push_back({direction, false, due, stopped, stopped - due});
    ++traffic_.unsent_;
    if (samples_.size() >= kSamplesAtOnce) FlushSamples();
  }

  Traffic& traffic_;
  Tally& tally_;
  Workload workload_;
  std::vector<Slot> slots_;
  const size_t slots_per_schedule_;  // What one direction of an open loop may have in flight.
  Links links_;
  const Clock::duration linger_;
  const std::array<double, 2> shares_;  // Of the whole rate, by Direction.
  const double stagger_;
  const Clock::duration patience_;
  double rate_ = 0;
  std::array<Schedule, 2> schedules_;
  std::vector<Slot*> idle_;
  std::vector<Slot*> waiting_;  // For a link, or to be retried.
  std::vector<Sample> samples_;
  std::vector<Link*> sending_;  // Those with something unsent.
  Deadline next_send_;
  Deadline next_chores_;
};

Traffic::Traffic(client::Client& client, SharedState& shared, const TrafficOptions& options,
                 std::chrono::sys_seconds start_at)
    : topology_(client.topology()), rate_(options.rate) {
  for (int i = 0; i < options.threads; ++i) {
    workers_.push_back(std::make_unique<Worker>(*this, shared, options, client.clock(), i));
  }
  client::InParallel(topology_, workers_.size(), [&](size_t i, auto&) { workers_[i]->Connect(); });
  std::this_thread::sleep_until(start_at);
  timeline_ = std::make_unique<Timeline>(Clock::now());
  last_write_ = options.mix.write_share > 0 ? timeline_->start() : kNoDeadline;
  for (const auto& worker : workers_) threads_.emplace_back(&Worker::Run, worker.get());
  threads_.emplace_back(&Traffic::ProbeApplyLag, this);
  threads_.emplace_back(&Traffic::ProbeStolenTime, this);
}

Traffic::~Traffic() { Stop(); }

void Traffic::Stop() {
  if (stopping_.exchange(true)) return;
  const Deadline stopped = Clock::now();
  for (std::thread& thread : threads_) thread.join();
  if (last_write_.load() < stopped) timeline_->AddWritePause(last_write_, stopped);
}

void Traffic::OnWriteAcknowledged(Deadline now, uint64_t operation_time) {
  RaiseTo(acknowledged_time_, operation_time);
  const Deadline previous = RaiseTo(last_write_, now);
  if (now - previous >= kShortestPause) timeline_->AddWritePause(previous, now);
}

// A member's lag is the age of the oldest acknowledged write that its `hello` shows it to lack.
void Traffic::ProbeApplyLag() {
  using Mark = std::pair<uint64_t, Deadline>;  // This cluster time was acknowledged by then.
  std::deque<Mark> marks;
  for (; !stopping_; std::this_thread::sleep_for(kChoreInterval)) {
    const uint64_t acknowledged = acknowledged_time_;
    if (marks.empty() || marks.back().first < acknowledged) {
      marks.emplace_back(acknowledged, Clock::now());
    }
    uint64_t applied_by_all = acknowledged;
    for (const client::Server& server : topology_->Current().servers) {
      applied_by_all = std::min(applied_by_all, server.applied_time);
      if (!server.serves() || server.applied_time == 0) continue;
      const auto lacked = std::ranges::upper_bound(marks, server.applied_time, {}, &Mark::first);
      if (lacked != marks.end())
        timeline_->AddApplyLag(server.asked, server.asked - lacked->second);
    }
    while (!marks.empty() && marks.front().first <= applied_by_all) marks.pop_front();
  }
}

void Traffic::ProbeStolenTime() {
  for (Seconds before = runtime::CoreTimes::OfMachine().stolen; !stopping_;) {
    std::this_thread::sleep_for(Timeline::kTick);
    const Seconds stolen = runtime::CoreTimes::OfMachine().stolen;
    timeline_->AddStolen(Clock::now(), stolen - std::exchange(before, stolen));
  }
}

}  // namespace underway::bench
