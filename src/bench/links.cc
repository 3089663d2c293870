#include "bench/links.h"

#include "base/error.h"
#include "bson/builder.h"

namespace underway::bench {
namespace {

auto Dial(const client::Dialer& dialer, const std::string& address, size_t count, bool multiplex) {
  const auto request = bson::Builder().Add("multiplex", true).Add("$db", "admin").Finish();
  std::vector<std::unique_ptr<client::Connection>> batch;
  while (batch.size() < count) {
    batch.push_back(dialer.Dial(address));
    const Deadline deadline = Clock::now() + dialer.uri().connect_timeout;
    if (multiplex) client::ThrowIfFailed(batch.back()->Exchange(request, deadline));
  }
  return batch;
}

}  // namespace

Links::Links(const client::Topology& topology, size_t sessions, size_t most_writes, bool multiplex,
             std::string read_from, Link::Receiver receive)
    : topology_(topology),
      multiplex_(multiplex),
      sessions_(sessions),
      most_writes_(most_writes),
      read_from_(std::move(read_from)),
      receive_(std::move(receive)) {}

void Links::Refresh(bool wait) {
  view_ = topology_.Current();
  while (pools_.size() < view_.servers.size()) pools_.push_back(std::make_unique<Pool>());
  for (size_t server = 0; server < pools_.size(); ++server) BeginOpening(server, wait);
  for (size_t server = 0; server < pools_.size(); ++server) {
    std::future<Batch>& opening = pools_[server]->opening;
    if (!opening.valid()) continue;
    if (!wait && opening.wait_for(Clock::duration::zero()) != std::future_status::ready) continue;
    try {
      Adopt(server, opening.get());
    } catch (const Error&) {
      continue;  // The member has just failed, and the next call tries again.
    }
  }
}

// Several generators must stay within a member's limit on connections.
size_t Links::Wanted(size_t server) const {
  if (multiplex_) return 1;
  if (read_from_.empty()) return view_.leader && view_.leader != server ? sessions_ / 2 : sessions_;
  if (view_.servers[server].address == read_from_) return sessions_;
  return view_.leader == server ? most_writes_ : (most_writes_ + 1) / 2;
}

void Links::BeginOpening(size_t server, bool all) {
  // Few at a time, so that a restarted member gets traffic soon.
  constexpr size_t kBatchConnections = 16;
  Pool& pool = *pools_[server];
  const size_t missing = Wanted(server) - std::min(Wanted(server), pool.links.size());
  if (!pool.opening.valid() && missing > 0 && view_.servers[server].serves()) {
    const size_t count = all ? missing : std::min(missing, kBatchConnections);
    pool.opening = std::async(std::launch::async, Dial, std::cref(topology_.dialer()),
                              view_.servers[server].address, count, multiplex_);
  }
}

void Links::Adopt(size_t server, Batch batch) {
  Pool& pool = *pools_[server];
  for (auto& connection : batch) {
    Link& link = pool.links.emplace_back();
    link.connection = std::move(connection);
    link.server = server;
    link.receive = &receive_;
    loop_.Watch(link.connection->fd(), link, EPOLLIN);
    pool.idle.push_back(&link);
  }
}

bool Links::IsHopeless(const Link& link, bool needs_leader) const {
  return !view_.servers[link.server].error.empty() ||
         (needs_leader && view_.leader && view_.leader != link.server);
}

Link* Links::Take(bool needs_leader, Random& random) {
  candidates_.clear();
  for (size_t server = 0; server < pools_.size(); ++server) {
    const client::Server& member = view_.servers[server];
    const bool reads = member.serves() && (read_from_.empty() || member.address == read_from_);
    const bool suits = needs_leader ? view_.leader == server : reads;
    if (suits && !pools_[server]->idle.empty()) candidates_.push_back(pools_[server].get());
  }
  if (candidates_.empty()) return nullptr;
  const size_t count = candidates_.size();
  const size_t first = random.Below(count);
  Pool* pool = candidates_[first];
  if (count > 1) {
    Pool* other = candidates_[(first + 1 + random.Below(count - 1)) % count];
    if (other->in_flight < pool->in_flight) pool = other;
  }
  Link* link = pool->idle.back();
  if (!multiplex_) pool->idle.pop_back();
  ++pool->in_flight;
  return link;
}

void Links::Release(Link& link) {
  Pool& pool = *pools_[link.server];
  --pool.in_flight;
  if (!multiplex_) pool.idle.push_back(&link);
}

void Links::Close(Link& link) {
  // Closing alone would not do while a child process, not yet past exec, shares the socket.
  loop_.Forget(link.connection->fd());
  Pool& pool = *pools_[link.server];
  std::erase(pool.idle, &link);
  pool.links.remove_if([gone = &link](const Link& other) { return &other == gone; });
}

}  // namespace underway::bench
