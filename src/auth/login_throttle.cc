#include "auth/login_throttle.h"

#include <absl/hash/hash.h>

namespace underway::auth {

LoginThrottle::Origin LoginThrottle::OriginOf(std::string_view address, std::string_view user_id) {
  return absl::Hash<std::pair<std::string_view, std::string_view>>()(
      {address.substr(0, address.rfind(':')), user_id});
}

void LoginThrottle::Expire(Clock::time_point now) {
  while (!by_age_.empty() &&
         (by_age_.size() > kMaxOrigins || by_age_.front().last + kMemory <= now)) {
    by_origin_.erase(by_age_.front().origin);
    by_age_.pop_front();
  }
}

LoginThrottle::Failures* LoginThrottle::Slowed(Origin origin, Clock::time_point now) {
  Expire(now);
  const auto found = by_origin_.find(origin);
  const bool slowed = found != by_origin_.end() && found->second->count == kFreeFailures;
  return slowed ? &*found->second : nullptr;
}

bool LoginThrottle::IsSlowed(Origin origin, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  return Slowed(origin, now) != nullptr;
}

bool LoginThrottle::TakeTurn(Origin origin, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  Failures* const failures = Slowed(origin, now);
  if (failures == nullptr) return true;
  if (now < failures->last + kGap) return false;
  failures->last = now;
  return true;
}

void LoginThrottle::NoteFailure(Origin origin, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  Expire(now);
  Failures failures{origin, 1, now};
  const auto [place, is_new] = by_origin_.try_emplace(origin);
  if (!is_new) {
    failures.count = std::min(place->second->count + 1, kFreeFailures);
    by_age_.erase(place->second);
  }
  place->second = by_age_.insert(by_age_.end(), failures);
}

void LoginThrottle::NoteSuccess(Origin origin) {
  const std::lock_guard lock(mutex_);
  if (const auto found = by_origin_.extract(origin)) by_age_.erase(found.mapped());
}

}  // namespace underway::auth
