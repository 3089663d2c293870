#include "bench/supervisor.h"

#include <sstream>

#include "bench/report.h"
#include "bson/json.h"

namespace underway::bench {
namespace {

using namespace std::chrono_literals;

constexpr auto kLineInterval = 10s;
constexpr double kMaxRatePerSecond = 1e7;

}  // namespace

Supervisor::Supervisor(Traffic& traffic, const Tally& tally, SupervisorFiles files)
    : traffic_(traffic),
      tally_(tally),
      files_(std::move(files)),
      recorded_(traffic.timeline().start()) {
  if (!files_.progress.empty()) {
    progress_.open(files_.progress, std::ios::app);
    if (!progress_) FailErrno("open " + files_.progress);
  }
  thread_ = std::thread(&Supervisor::Run, this);
}

Deadline Supervisor::Await(Deadline time) const {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, time, [this] { return told_to_stop_; });
  return std::min(time, Clock::now());
}

void Supervisor::Stop() {
  {
    const std::lock_guard lock(mutex_);
    if (std::exchange(stopping_, true)) return;
  }
  changed_.notify_all();
  thread_.join();
  Record(Clock::now());
}

void Supervisor::Run() {
  std::unique_lock lock(mutex_);
  while (!changed_.wait_for(lock, 1s, [this] { return stopping_; })) {
    Steer();
    // By a tick later, the traffic has handed in its samples.
    const Deadline due = recorded_ + kLineInterval;
    if (Clock::now() > due + Timeline::kTick) Record(due);
  }
}

void Supervisor::Steer() {
  std::string word;
  std::ifstream(files_.rate) >> word;
  double rate = 0;
  if (std::istringstream(word) >> rate && rate >= 0 && rate <= kMaxRatePerSecond) {
    traffic_.SetRate(rate);
  }
  told_to_stop_ = told_to_stop_ || word == "stop";
  changed_.notify_all();
}

void Supervisor::Record(Deadline to) {
  if (!progress_.is_open()) return;
  const Window window = traffic_.timeline().Between(std::exchange(recorded_, to), to);
  checked_ += window.answered[kRead] + window.answered[kWrite];
  bson::Builder line;
  line.Add("version", 1).Add("endedAtMs", WallMillis() - (Clock::now() - to) / 1ms);
  line.Add("offeredPerSecond", traffic_.rate()).Add("behindMs", traffic_.TakeTimeBehind() / 1ms);
  AddWindow(line, window);
  AddCounts(line, checked_, tally_, traffic_);
  line.OpenArray("problems");
  for (const std::string& problem : tally_.Examples()) line.Push(problem);
  progress_ << bson::ToJson(line.Close().Finish().view()) << '\n' << std::flush;
}

}  // namespace underway::bench
