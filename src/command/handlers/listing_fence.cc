#include "command/handlers/listing_fence.h"

namespace underway::command {

void ListingFence::Expire(Clock::time_point now) {
  std::erase_if(awaited_, [now](const auto& item) { return item.second.until <= now; });
}

std::vector<ListingFence::OpenRequest> ListingFence::NoteListing(Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  Expire(now);
  ++listings_;
  std::vector<OpenRequest> requests;
  requests.reserve(awaited_.size());
  for (const auto& [key, awaited] : awaited_) requests.push_back(awaited.request);
  return requests;
}

bool ListingFence::Passes(const OpenRequest& request, std::string session, Stamp last_reply,
                          Term writable_term, Clock::time_point now) {
  const std::lock_guard lock(mutex_);
  Expire(now);
  const std::pair key(std::move(session), request.ns);
  const auto earlier = awaited_.extract(key);
  const uint64_t lacked_by = earlier ? earlier.mapped().listings : listings_.load();
  if (last_reply.term == writable_term && last_reply.listings >= lacked_by) return true;
  if (awaited_.size() < kMaxAwaited) awaited_[key] = {request, lacked_by, now + kResendPatience};
  return false;
}

}  // namespace underway::command
