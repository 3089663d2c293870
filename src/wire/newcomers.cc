#include "wire/newcomers.h"

#include <algorithm>

namespace underway::wire {
namespace {

std::string_view HostOf(std::string_view address) { return address.substr(0, address.rfind(':')); }

}  // namespace

void Newcomers::Add(int64_t number, std::string_view address, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  newcomers_[number] = {std::string(HostOf(address)), now, now + kPatience};
  last_ = std::max(last_, number);
}

void Newcomers::NoteStep(int64_t number, ClientId client, bool ready, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  // One that is not listed has been silent for all its patience.
  Newcomer& newcomer =
      newcomers_.try_emplace(number, Newcomer{.arrived = now - kPatience}).first->second;
  newcomer.client = client;
  newcomer.until = now + kPatience;
  if (ready) {
    newcomer.until =
        std::min(newcomer.until, now + kPatienceOnceReady + 2 * (now - newcomer.arrived));
  }
}

void Newcomers::NoteIfProbe(const Newcomer& leaving, Clock::time_point now) {
  if (leaving.client || now - leaving.arrived <= kPatienceBesideProbe) return;
  if (now >= next_purge_) {  // In a storm, thousands of hosts give up each second.
    std::erase_if(probed_, [&](const auto& each) { return now - each.second > kProbeMemory; });
    next_purge_ = now + kProbeMemory;
  }
  Clock::time_point& probed = probed_[leaving.host];
  probed = std::max(probed, std::min(now, leaving.until));
}

void Newcomers::Remove(int64_t number, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  if (const auto removed = newcomers_.extract(number)) NoteIfProbe(removed.mapped(), now);
}

int64_t Newcomers::last() const {
  const std::lock_guard lock(mutex_);
  return last_;
}

bool Newcomers::AnyFrom(std::string_view address, ClientId client, int64_t last,
                        Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(newcomers_, [&](const auto& each) {
    if (now <= each.second.until) return false;
    NoteIfProbe(each.second, now);
    return true;
  });
  const std::string host(HostOf(address));
  const auto probed = probed_.find(host);
  const bool probes = probed != probed_.end() && now - probed->second <= kProbeMemory;
  return std::any_of(newcomers_.begin(), newcomers_.upper_bound(last), [&](const auto& each) {
    const Newcomer& newcomer = each.second;
    if (newcomer.client) return newcomer.client == client;
    return newcomer.host == host && (!probes || now - newcomer.arrived <= kPatienceBesideProbe);
  });
}

}  // namespace underway::wire
