#include "wire/server.h"

#include <netdb.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "tls/address.h"

namespace underway::wire {
namespace {

constexpr auto kSweepPeriod = std::chrono::seconds(1);
// Held past the limit until their first bytes come, so that clients cannot shut members out.
constexpr int64_t kSurplusConnections = 128;
constexpr int64_t kMostImbalance = 16;  // Between two loops, in connections.

std::pair<std::string, std::string> HostAndPort(const sockaddr_storage& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&address), sizeof address, host.data(), host.size(),
              port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), port.data()};
}

sockaddr_storage OwnAddress(int fd) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  getsockname(fd, reinterpret_cast<sockaddr*>(&address), &size);
  return address;
}

int Listen(const std::string& address) {
  const tls::AddressList found = tls::Resolve(address);
  const addrinfo& chosen = tls::ToListenOn(found);
  const int fd = socket(chosen.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (fd < 0) FailErrno("listen on " + address);
  const int on = 1;
  // Accepted sockets inherit the keep-alive, which frees the connections of vanished clients.
  if (setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on) != 0 ||
      bind(fd, chosen.ai_addr, chosen.ai_addrlen) != 0 || listen(fd, SOMAXCONN) != 0) {
    const int error = errno;
    close(fd);
    errno = error;
    FailErrno("listen on " + address);
  }
  return fd;
}

// Clients get a third of the descriptors at most: the store and the log must never run out.
int64_t ConnectionLimit(int64_t wanted) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return static_cast<int64_t>(std::min<rlim_t>(wanted, files.rlim_cur / 3));
}

}  // namespace

Server::Server(const Options& options)
    : max_connections_(ConnectionLimit(options.max_connections)),
      listen_fd_(Listen(options.address)) {
  for (int i = 0; i < options.threads; ++i) shards_.push_back(std::make_unique<Shard>());
}

Server::~Server() {
  Stop();
  close(listen_fd_);
}

void Server::Start() {
  shards_.front()->loop.Watch(listen_fd_, *this);
  for (const auto& shard : shards_) {
    shard->loop.Post([this, &shard = *shard] { Sweep(shard); });
    shard->loop.Start("network");
  }
}

void Server::Stop() {
  for (const auto& shard : shards_) shard->loop.Stop();
}

uint16_t Server::port() const { return std::stoi(HostAndPort(OwnAddress(listen_fd_)).second); }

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
  while (true) {
    sockaddr_storage address{};
    socklen_t size = sizeof address;
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    const int fd = accept4(listen_fd_, generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (fd < 0 && errno == ECONNABORTED) continue;
    if (fd < 0) return;
    const int64_t past_limit = OpenConnections() - max_connections_;
    if (past_limit >= 0) ++rejected_;
    if (past_limit >= kSurplusConnections) {
      close(fd);
      continue;
    }
    const auto [host, port] = HostAndPort(address);
    const bool local = tls::IsLoopback(*generic) || tls::HasOneAddress(fd);
    Assign(fd, {++accepted_, fmt::format("{}:{}", host, port), local, past_limit >= 0});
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
  shard.loop.Post([this, &shard, fd, peer = std::move(peer)] {
    const auto on_end = [&shard, number = peer.number] {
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
  // An accept that failed for lack of descriptors or memory gets no second edge.
  if (&shard == shards_.front().get()) OnEvents(0);
  shard.loop.SetAlarm(now + kSweepPeriod, [this, &shard] { Sweep(shard); });
}

int64_t Server::OpenConnections() const {
  int64_t open = 0;
  for (const auto& shard : shards_) open += shard->open;
  return open;
}

}  // namespace underway::wire
