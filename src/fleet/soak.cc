#include "fleet/soak.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "fleet/observe.h"

namespace underway::fleet {
namespace {

using namespace std::chrono_literals;

constexpr Clock::duration kShortestWindow = 1s;
constexpr Clock::duration kLongSilence = 3s;
constexpr Clock::duration kLongestWindow = 5min;
constexpr Clock::duration kLongestSlice = 1min;
constexpr Clock::duration kMostSpare = 30s;
constexpr Clock::duration kPoll = 250ms;

}  // namespace

Soak::Soak(client::Client& client, double seconds)
    : client_(client),
      length_(std::chrono::duration_cast<Clock::duration>(std::chrono::duration<double>(seconds))),
      window_(std::clamp(length_ / 3, kShortestWindow, kLongestWindow)),
      spare_(std::min(kMostSpare, 10 * length_)) {}

Soak::Sample Soak::Take() { return {Clock::now(), TakeReadings(client_)}; }

void Soak::Note() {
  notes_.push_back(Take());
  if (notes_.size() > 2) notes_.pop_front();
}

Traffic Soak::Baseline(bool patient) {
  if (notes_.empty()) Note();
  const Sample& from = notes_.front();
  const Clock::duration silence = patient ? std::max(kLongSilence, window_) : kShortestWindow;
  int64_t requests = 0;
  for (Clock::time_point heard = from.at;; std::this_thread::sleep_for(kPoll)) {
    const Sample to = Take();
    const Traffic traffic = Traffic::Between(from.readings, to.readings);
    if (std::exchange(requests, traffic.requests) != traffic.requests) heard = to.at;
    const bool enough = requests >= kLeastBaseline;
    if (to.at >= from.at + window_ + (enough ? 0s : spare_)) return traffic;
    if (to.at >= heard + silence && !enough) return traffic;
  }
}

Verdict Soak::Watch(const Traffic& baseline, const std::function<void()>& check) {
  const Clock::duration slice = std::min<Clock::duration>(length_ / kSlices, kLongestSlice);
  const Deadline end = Clock::now() + length_;
  std::vector<Traffic> slices;
  Verdict verdict;
  while (!verdict.harm && (slices.size() < kSlices || Clock::now() < end)) {
    check();  // Between two slices, so that its request is in neither.
    const Sample from = Take();
    std::this_thread::sleep_until(from.at + slice);
    Traffic traffic = Traffic::Between(from.readings, Take().readings);
    while (!IsTelling(baseline, traffic) && Clock::now() < from.at + slice + spare_ / kSlices) {
      std::this_thread::sleep_for(kPoll);
      traffic = Traffic::Between(from.readings, Take().readings);
    }
    slices.push_back(traffic);
    verdict = Judge(baseline, slices);
  }
  return verdict;
}

}  // namespace underway::fleet
