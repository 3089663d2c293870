#include "wire/newcomers.h"

#include <algorithm>

namespace underway::wire {
namespace {

std::string_view HostOf(std::string_view address) { return address.substr(0, address.rfind(':')); }

}  // namespace

void Newcomers::NoteStep(int64_t number, std::string_view address, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  newcomers_[number] = {std::string(HostOf(address)), now};
  last_ = std::max(last_, number);
}

void Newcomers::Remove(int64_t number) {
  const std::lock_guard lock(mutex_);
  newcomers_.erase(number);
}

int64_t Newcomers::last() const {
  const std::lock_guard lock(mutex_);
  return last_;
}

bool Newcomers::AnyFrom(std::string_view address, int64_t last, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(newcomers_,
                [&](const auto& each) { return now - each.second.stepped > kPatience; });
  return std::any_of(newcomers_.begin(), newcomers_.upper_bound(last),
                     [&](const auto& each) { return each.second.host == HostOf(address); });
}

}  // namespace underway::wire
