#include "bench/links.h"

#include <unistd.h>

#include "base/check.h"
#include "base/error.h"

namespace underway::bench {

Links::Links(const client::Topology& topology, size_t per_member, std::string read_from)
    : topology_(topology),
      per_member_(per_member),
      read_from_(std::move(read_from)),
      epoll_fd_(epoll_create1(EPOLL_CLOEXEC)) {
  if (epoll_fd_ < 0) FailErrno("create an epoll set");
}

Links::~Links() { close(epoll_fd_); }

void Links::Refresh(bool wait) {
  picture_ = topology_.Current();
  while (pools_.size() < picture_.servers.size()) pools_.push_back(std::make_unique<Pool>());
  for (size_t server = 0; server < pools_.size(); ++server) {
    try {
      Fill(server, wait);
    } catch (const Error&) {
      continue;  // The member has just failed, and the next call tries again.
    }
  }
}

void Links::Fill(size_t server, bool wait) {
  // Few at a time, so that a restarted member gets traffic soon.
  constexpr size_t kBatchConnections = 16;
  Pool& pool = *pools_[server];
  const size_t missing = per_member_ - pool.links.size();
  if (!pool.opening.valid() && missing > 0 && picture_.servers[server].serves()) {
    const size_t count = wait ? missing : std::min(missing, kBatchConnections);
    pool.opening = std::async(std::launch::async, [&dialer = topology_.dialer(), count,
                                                   address = picture_.servers[server].address] {
      Batch batch;
      while (batch.size() < count) batch.push_back(dialer.Dial(address));
      return batch;
    });
  }
  if (!pool.opening.valid()) return;
  if (wait || pool.opening.wait_for(Clock::duration::zero()) == std::future_status::ready) {
    Adopt(server, pool.opening.get());
  }
}

void Links::Adopt(size_t server, Batch batch) {
  Pool& pool = *pools_[server];
  for (auto& connection : batch) {
    Link& link = pool.links.emplace_back(Link{std::move(connection), server});
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &link}};
    CHECK(epoll_ctl(epoll_fd_, EPOLL_CTL_ADD, link.connection->fd(), &event) == 0);
    pool.idle.push_back(&link);
  }
}

std::vector<Link*> Links::Busy() {
  std::vector<Link*> busy;
  for (const auto& pool : pools_) {
    for (Link& link : pool->links) {
      if (link.flight != nullptr) busy.push_back(&link);
    }
  }
  return busy;
}

bool Links::IsHopeless(const Link& link, bool needs_leader) const {
  return !picture_.servers[link.server].error.empty() ||
         (needs_leader && picture_.leader && picture_.leader != link.server);
}

Link* Links::Take(bool needs_leader, Random& random) {
  candidates_.clear();
  for (size_t server = 0; server < pools_.size(); ++server) {
    const client::Server& member = picture_.servers[server];
    const bool reads = member.serves() && (read_from_.empty() || member.address == read_from_);
    const bool suits = needs_leader ? picture_.leader == server : reads;
    if (suits && !pools_[server]->idle.empty()) candidates_.push_back(pools_[server].get());
  }
  if (candidates_.empty()) return nullptr;
  Pool* pool = candidates_[random.Below(candidates_.size())];
  Pool* other = candidates_[random.Below(candidates_.size())];
  if (other->idle.size() > pool->idle.size()) pool = other;
  Link* link = pool->idle.back();
  pool->idle.pop_back();
  return link;
}

void Links::Release(Link& link) {
  link.flight = nullptr;
  pools_[link.server]->idle.push_back(&link);
}

void Links::Close(Link& link) {
  // Closing alone would not do while a child process, not yet past exec, shares the socket.
  epoll_ctl(epoll_fd_, EPOLL_CTL_DEL, link.connection->fd(), nullptr);
  Pool& pool = *pools_[link.server];
  std::erase(pool.idle, &link);
  pool.links.remove_if([gone = &link](const Link& other) { return &other == gone; });
}

std::span<const epoll_event> Links::Wait(Clock::duration timeout) {
  const int64_t nanos = std::max<int64_t>(std::chrono::nanoseconds(timeout).count(), 0);
  const timespec limit{nanos / 1'000'000'000, nanos % 1'000'000'000};
  const int ready = epoll_pwait2(epoll_fd_, events_.data(), events_.size(), &limit, nullptr);
  CHECK(ready >= 0 || errno == EINTR);
  return std::span(events_).first(std::max(ready, 0));
}

}  // namespace underway::bench
