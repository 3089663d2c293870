#include "tls/listener.h"

#include <netdb.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/error.h"
#include "tls/address.h"

namespace underway::tls {
namespace {

constexpr int kBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.

std::pair<std::string, std::string> HostAndPort(const sockaddr_storage& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(reinterpret_cast<const sockaddr*>(&address), sizeof address, host.data(), host.size(),
              port.data(), port.size(), NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), port.data()};
}

}  // namespace

Listener::Listener(const std::string& address) {
  const AddressList found = Resolve(address);
  const addrinfo& chosen = ToListenOn(found);
  fd_ = socket(chosen.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (fd_ < 0) FailErrno("listen on " + address);
  const int on = 1;
  // Accepted sockets inherit the keep-alive, which frees the connections of vanished clients.
  if (setsockopt(fd_, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      setsockopt(fd_, SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on) != 0 ||
      bind(fd_, chosen.ai_addr, chosen.ai_addrlen) != 0 || listen(fd_, kBacklog) != 0) {
    const int error = errno;
    close(fd_);
    errno = error;
    FailErrno("listen on " + address);
  }
}

Listener::~Listener() { close(fd_); }

std::optional<Listener::Accepted> Listener::Accept() const {
  while (true) {
    sockaddr_storage address{};
    socklen_t size = sizeof address;
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    const int fd = accept4(fd_, generic, &size, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (fd < 0 && errno == ECONNABORTED) continue;
    if (fd < 0) return std::nullopt;
    const auto [host, port] = HostAndPort(address);
    return Accepted{fd, fmt::format("{}:{}", host, port)};
  }
}

uint16_t Listener::port() const {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  getsockname(fd_, reinterpret_cast<sockaddr*>(&address), &size);
  return std::stoi(HostAndPort(address).second);
}

}  // namespace underway::tls
