#include "wire/server.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace underway::wire {
namespace {

constexpr auto kSweepPeriod = std::chrono::seconds(1);
// Held past the limit until their first bytes come, so that clients cannot shut members out.
constexpr int64_t kSurplusConnections = 128;
constexpr int64_t kMostImbalance = 16;  // Between two loops, in connections.

// Clients get a third of the descriptors at most: the store and the log must never run out.
int64_t ConnectionLimit(int64_t wanted) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return static_cast<int64_t>(std::min<rlim_t>(wanted, files.rlim_cur / 3));
}

}  // namespace

Server::Server(const Options& options)
    : max_connections_(ConnectionLimit(options.max_connections)), listener_(options.address) {
  for (int i = 0; i < options.threads; ++i) shards_.push_back(std::make_unique<Shard>());
}

Server::~Server() { Stop(); }

void Server::Start() {
  shards_.front()->loop.Watch(listener_.fd(), *this);
  for (const auto& shard : shards_) {
    shard->loop.Post([this, &shard = *shard] { Sweep(shard); });
    shard->loop.Start("network");
  }
}

void Server::Stop() {
  for (const auto& shard : shards_) shard->loop.Stop();
}

Server::Statistics Server::statistics() const {
  Statistics total{.open = OpenConnections(), .accepted = accepted_, .rejected = rejected_};
  total.available = max_connections_ - total.open;
  for (const auto& shard : shards_) {
    total.requests += shard->traffic.requests;
    total.bytes_in += shard->traffic.bytes_in;
    total.bytes_out += shard->traffic.bytes_out;
  }
  return total;
}

void Server::OnEvents(uint32_t /*epoll_events*/) {
  while (const auto client = listener_.Accept()) {
    const int64_t past_limit = OpenConnections() - max_connections_;
    if (past_limit >= 0) ++rejected_;
    if (past_limit >= kSurplusConnections) {
      close(client->fd);
      continue;
    }
    Assign(client->fd, {++accepted_, client->address, past_limit >= 0});
  }
}

// In turn, since connections that are opened together tend to be busy together.
Server::Shard& Server::NextShard() {
  Shard& next = *shards_[assigned_++ % shards_.size()];
  Shard& least = **std::ranges::min_element(shards_, {}, [](auto& s) { return s->open.load(); });
  return next.open - least.open < kMostImbalance ? next : least;
}

void Server::Assign(int fd, Connection::Peer peer) {
  Shard& shard = NextShard();
  ++shard.open;
  shared_.newcomers.Add(peer.number, peer.address, Clock::now());
  shard.loop.Post([this, &shard, fd, peer = std::move(peer)] {
    const auto on_end = [this, &shard, number = peer.number] {
      shared_.newcomers.Remove(number);
      shard.connections.erase(number);
      --shard.open;
    };
    shard.connections[peer.number] =
        std::make_unique<Connection>(fd, peer, shard.loop, shared_, shard.traffic, on_end);
  });
}

void Server::Sweep(Shard& shard) {
  const auto now = Clock::now();
  for (const auto& [number, connection] : shard.connections) connection->CheckPatience(now);
  if (&shard == shards_.front().get()) OnEvents(0);  // See Listener::Accept.
  shard.loop.SetAlarm(now + kSweepPeriod, [this, &shard] { Sweep(shard); });
}

int64_t Server::OpenConnections() const {
  int64_t open = 0;
  for (const auto& shard : shards_) open += shard->open;
  return open;
}

}  // namespace underway::wire
