#include "bench/traffic.h"

#include <sys/prctl.h>

#include <algorithm>
#include <deque>

#include "bench/links.h"

namespace underway::bench {

using namespace std::chrono_literals;

namespace {

struct Flight {
  Session session;
  Link* link = nullptr;  // Where it awaits its answer.
  Deadline scheduled;
  Deadline begun;
  std::string last_error;
};

constexpr auto kChoreInterval = 10ms;  // Also the pause before a retry.
constexpr auto kShortestPause = 1ms;   // Shorter gaps between writes are not recorded.

// Raises `value`, and returns what it held.
template <class T>
T RaiseTo(std::atomic<T>& value, T to) {
  T seen = value.load(std::memory_order_relaxed);
  while (seen < to && !value.compare_exchange_weak(seen, to, std::memory_order_relaxed)) {
  }
  return seen;
}

// The open-loop schedule of one direction on one thread.
struct Lane {
  Deadline Due() const {
    if (rate == 0) return kNoDeadline;
    return start + std::chrono::duration_cast<Clock::duration>(Seconds(turn / rate));
  }

  Deadline start;
  double rate = 0;
  double turn = 0;  // Starts as a fraction, which staggers the threads.
  size_t in_flight = 0;
};

}  // namespace

class Traffic::Worker {
 public:
  Worker(Traffic& traffic, World& world, const TrafficOptions& options,
         const client::ClusterClock& clock, int index)
      : traffic_(traffic),
        tally_(world.tally),
        workload_(world, options.mix, clock, index),
        flights_(std::max(2, options.sessions / options.threads)),
        lane_flights_(options.mix.write_share == 1 ? flights_.size() : flights_.size() / 2),
        links_(*traffic.topology_, flights_.size(),
               options.rate > 0 ? lane_flights_ : flights_.size(), options.multiplex_micros != 0,
               options.read_from, [this](Link& link) { Receive(link); }),
        linger_(std::chrono::microseconds(options.multiplex_micros)),
        shares_{(1 - options.mix.write_share) * world.firms.share() / options.threads,
                options.mix.write_share * world.firms.share() / options.threads},
        stagger_(static_cast<double>(index) / options.threads),
        patience_(traffic.topology_->uri().selection_timeout) {
    for (Flight& flight : flights_) idle_.push_back(&flight);
  }

  void Connect() { links_.Refresh(true); }

  void Run() {
    prctl(PR_SET_TIMERSLACK, 1000);  // By default a timer may ring 50 µs late.
    Schedule(traffic_.rate_, traffic_.timeline_->start());
    while (!traffic_.stopping_) Turn(BeginDue());
    const Deadline stopped = Clock::now();
    for (const Direction direction : kDirections) RecordUnsent(direction, stopped);
    while (idle_.size() < flights_.size()) Turn(kNoDeadline);
    traffic_.timeline_->Add(samples_);
  }

 private:
  // What was due under the old schedule counts as unsent.
  void Schedule(double rate, Deadline start) {
    rate_ = rate;
    for (const Direction direction : kDirections) {
      RecordUnsent(direction, start);
      Lane& lane = lanes_[direction];
      lane = {start, rate * shares_[direction], stagger_, lane.in_flight};
    }
  }

  Deadline Due(Direction direction) const { return lanes_[direction].Due(); }
  bool NeedsLeader(const Flight& flight) const {
    return flight.session.direction() == kWrite || workload_.ReadsOnLeader();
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
      Lane& lane = lanes_[direction];
      // Just after a closed loop, the other direction may hold more than its half.
      const auto has_room = [&] { return lane.in_flight < lane_flights_ && !idle_.empty(); };
      for (; has_room() && Due(direction) <= now; ++lane.turn) Begin(direction, Due(direction));
      if (has_room()) next = std::min(next, Due(direction));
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
    Flight& flight = *idle_.back();
    idle_.pop_back();
    ++lanes_[direction].in_flight;
    flight.scheduled = scheduled;
    flight.begun = Clock::now();
    flight.last_error = "no member";
    workload_.Begin(flight.session, direction);
    Send(flight);
  }

  void Send(Flight& flight) {
    Link* link = links_.Take(NeedsLeader(flight), workload_.random());
    if (link == nullptr) return waiting_.push_back(&flight);
    flight.link = link;
    if (link->unsent.empty()) sending_.push_back(link);
    link->unsent +=
        workload_.Encode(flight.session, static_cast<int32_t>(&flight - flights_.data()));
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
        if (index >= flights_.size() || flights_[index].link != &link) {
          Fail(Code::kProtocolError, "a reply answers no request");
        }
        Land(flights_[index], *reply);
        if (!link.connection->HasBuffered()) break;
      }
    } catch (const Error& error) {
      Break(link, error.what());
    }
  }

  void Land(Flight& flight, bson::View reply) {
    const Deadline now = Clock::now();
    links_.Release(*std::exchange(flight.link, nullptr));
    try {
      workload_.Finish(flight.session, reply);
    } catch (const Error& error) {
      return client::MayRetry(error) ? Retry(flight, error.what()) : GiveUp(flight, error.what());
    }
    if (flight.session.direction() == kWrite) {
      traffic_.OnWriteAcknowledged(now, flight.session.operation_time);
    }
    End(flight, true, now);
  }

  void Break(Link& link, const std::string& why) {
    for (Flight& flight : flights_) {
      if (flight.link != &link) continue;
      links_.Release(*std::exchange(flight.link, nullptr));
      Retry(flight, why);
    }
    std::erase(sending_, &link);
    links_.Close(link);
  }

  void Retry(Flight& flight, const std::string& why) {
    ++tally_.retried;
    flight.last_error = why;
    waiting_.push_back(&flight);
  }

  void GiveUp(Flight& flight, const std::string& why) {
    workload_.GiveUp(flight.session, why);
    End(flight, false, Clock::now());
  }

  void End(Flight& flight, bool answered, Deadline now) {
    samples_.push_back({flight.session.direction(), answered, flight.scheduled, now});
    --lanes_[flight.session.direction()].in_flight;
    idle_.push_back(&flight);
  }

  void DoChores() {
    const Deadline now = Clock::now();
    next_chores_ = now + kChoreInterval;
    if (const double rate = traffic_.rate_; rate != rate_) Schedule(rate, now);
    RaiseTo(traffic_.behind_, now - std::min({now, Due(kRead), Due(kWrite)}));
    FlushSamples();
    links_.Refresh();
    const auto overdue = [&](const Flight& flight) { return now - flight.begun > patience_; };
    for (const Flight& flight : flights_) {
      if (flight.link == nullptr) continue;
      if (overdue(flight) || links_.IsHopeless(*flight.link, NeedsLeader(flight))) {
        Break(*flight.link, "no answer");
      }
    }
    for (Flight* flight : std::exchange(waiting_, {})) {
      overdue(*flight) ? GiveUp(*flight, flight->last_error) : Send(*flight);
    }
  }

  void FlushSamples() {
    traffic_.timeline_->Add(samples_);
    samples_.clear();
  }

  // Leaving them out would hide the worst latencies of a set that fell behind.
  void RecordUnsent(Direction direction, Deadline stopped) {
    constexpr size_t kSamplesAtOnce = 4096;
    for (; Due(direction) < stopped - kChoreInterval; ++lanes_[direction].turn) {
      samples_.push_back({direction, false, Due(direction), stopped});
      ++traffic_.unsent_;
      if (samples_.size() >= kSamplesAtOnce) FlushSamples();
    }
  }

  Traffic& traffic_;
  Tally& tally_;
  Workload workload_;
  std::vector<Flight> flights_;
  const size_t lane_flights_;  // What one direction of an open loop may have in flight.
  Links links_;
  const Clock::duration linger_;
  const std::array<double, 2> shares_;  // Of the whole rate, by Direction.
  const double stagger_;
  const Clock::duration patience_;
  double rate_ = 0;
  std::array<Lane, 2> lanes_;
  std::vector<Flight*> idle_;
  std::vector<Flight*> waiting_;  // For a link, or to be retried.
  std::vector<Sample> samples_;
  std::vector<Link*> sending_;  // Those with something unsent.
  Deadline next_send_;
  Deadline next_chores_;
};

Traffic::Traffic(client::Client& client, World& world, const TrafficOptions& options,
                 std::chrono::sys_seconds start_at)
    : topology_(client.topology()), rate_(options.rate) {
  if (!options.read_from.empty() &&
      std::ranges::count(topology_->Current().servers, options.read_from,
                         &client::Server::address) == 0) {
    Fail(Code::kInvalidOptions, "{} is not a member of the set", options.read_from);
  }
  for (int i = 0; i < options.threads; ++i) {
    workers_.push_back(std::make_unique<Worker>(*this, world, options, client.clock(), i));
  }
  client::InParallel(topology_, workers_.size(), [&](size_t i, auto&) { workers_[i]->Connect(); });
  std::this_thread::sleep_until(start_at);
  timeline_ = std::make_unique<Timeline>(Clock::now());
  last_write_ = options.mix.write_share > 0 ? timeline_->start() : kNoDeadline;
  for (const auto& worker : workers_) threads_.emplace_back(&Worker::Run, worker.get());
  threads_.emplace_back(&Traffic::ProbeApplyLag, this);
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

}  // namespace underway::bench
