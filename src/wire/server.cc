#include "wire/server.h"

#include <algorithm>

namespace underway::wire {
namespace {

constexpr auto kSweepPeriod = std::chrono::seconds(1);
constexpr int64_t kMostImbalance = 16;  // Between two loops, in connections.

}  // namespace

Server::Server(const Options& options)
    : acceptor_(options.address, options.max_connections, options.handshake_threads, shared_,
                std::bind_front(&Server::Assign, this)) {
  for (int i = 0; i < options.threads; ++i) shards_.push_back(std::make_unique<Shard>());
}

Server::~Server() { Stop(); }

void Server::Start() {
  for (const auto& shard : shards_) {
    shard->loop.Post([&shard = *shard] { Sweep(shard); });
    shard->loop.Start("network");
  }
  acceptor_.Start();
}

void Server::Stop() {
  acceptor_.Stop();
  for (const auto& shard : shards_) shard->loop.Stop();
}

Server::Statistics Server::statistics() const {
  Statistics total{
      .open = acceptor_.open(), .accepted = acceptor_.accepted(), .rejected = acceptor_.rejected()};
  total.available = acceptor_.limit() - total.open;
  for (const auto& shard : shards_) {
    total.requests += shard->traffic.requests;
    total.bytes_in += shard->traffic.bytes_in;
    total.bytes_out += shard->traffic.bytes_out;
  }
  return total;
}

// In turn, since connections that are opened together tend to be busy together.
Server::Shard& Server::NextShard() {
  Shard& next = *shards_[assigned_++ % shards_.size()];
  Shard& least = **std::ranges::min_element(shards_, {}, [](auto& s) { return s->open.load(); });
  return next.open - least.open < kMostImbalance ? next : least;
}

void Server::Assign(tls::Socket socket, Connection::Peer peer) {
  Shard& shard = NextShard();
  ++shard.open;
  shard.loop.Post([this, &shard, socket = std::make_shared<tls::Socket>(std::move(socket)),
                   peer = std::move(peer)] {
    const auto on_end = [this, &shard, number = peer.number] {
      acceptor_.NoteClosed(number);
      shard.connections.erase(number);
      --shard.open;
    };
    shard.connections[peer.number] = std::make_unique<Connection>(
        std::move(*socket), peer, shard.loop, shared_, shard.traffic, on_end);
  });
}

void Server::Sweep(Shard& shard) {
  const auto now = Clock::now();
  for (const auto& [number, connection] : shard.connections) connection->CheckPatience(now);
  shard.loop.SetAlarm(now + kSweepPeriod, [&shard] { Sweep(shard); });
}

}  // namespace underway::wire
