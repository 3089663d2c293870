#include "tls/address.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <charconv>
#include <cstring>

#include "base/error.h"

namespace underway::tls {
namespace {

const in6_addr& HostV6(const sockaddr& address) {
  return reinterpret_cast<const sockaddr_in6&>(address).sin6_addr;
}

uint32_t HostV4(const sockaddr& address) {
  return ntohl(reinterpret_cast<const sockaddr_in&>(address).sin_addr.s_addr);
}

bool IsWildcard(const sockaddr& address) {
  return address.sa_family == AF_INET6 ? IN6_IS_ADDR_UNSPECIFIED(&HostV6(address))
                                       : HostV4(address) == INADDR_ANY;
}

// A socket binds only to an address of this machine. UDP leaves the TCP listener's port alone.
bool IsOfThisMachine(const addrinfo& address) {
  const int fd = socket(address.ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (fd < 0) return false;
  const bool bound = bind(fd, address.ai_addr, address.ai_addrlen) == 0 || errno == EADDRINUSE;
  close(fd);
  return bound;
}

bool Reaches(const addrinfo& address, const addrinfo& listener) {
  const bool same_family = address.ai_family == listener.ai_family;
  if (!IsWildcard(*listener.ai_addr)) {
    return same_family && std::memcmp(address.ai_addr, listener.ai_addr, address.ai_addrlen) == 0;
  }
  return (same_family || listener.ai_family == AF_INET6) && IsOfThisMachine(address);
}

}  // namespace

std::pair<std::string, uint16_t> SplitAddress(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const std::string_view digits = colon == std::string_view::npos ? "" : address.substr(colon + 1);
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (host.empty() || error != std::errc{} || end != digits.end()) {
    Fail(Code::kInvalidOptions, "'{}' is not of the form HOST:PORT", address);
  }
  return {std::string(host), port};
}

std::pair<int, AddressList> LookUp(std::string_view address, int flags) {
  const auto [host, port] = SplitAddress(address);
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int status = getaddrinfo(host.c_str(), std::to_string(port).c_str(), &hints, &found);
  return {status, AddressList(status == 0 ? found : nullptr, freeaddrinfo)};
}

void FailLookUp(std::string_view address, int status) {
  Fail(Code::kHostNotFound, "cannot resolve {}: {}", address, gai_strerror(status));
}

AddressList Resolve(std::string_view address) {
  auto [status, found] = LookUp(address);
  if (status != 0) FailLookUp(address, status);
  return std::move(found);
}

const addrinfo& ToListenOn(const AddressList& list) {
  const addrinfo* chosen = list.get();
  while (chosen->ai_family != AF_INET && chosen->ai_next != nullptr) chosen = chosen->ai_next;
  return *chosen;
}

bool IsLoopback(const sockaddr& address) {
  return address.sa_family == AF_INET6 ? IN6_IS_ADDR_LOOPBACK(&HostV6(address))
                                       : HostV4(address) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

bool IsLoopback(std::string_view address) {
  const AddressList found = Resolve(address);
  for (const addrinfo* each = found.get(); each != nullptr; each = each->ai_next) {
    if (!IsLoopback(*each->ai_addr)) return false;
  }
  return true;
}

bool HasOneAddress(int connected_fd) {
  sockaddr_storage own_storage{};
  sockaddr_storage other_storage{};
  auto& own = reinterpret_cast<sockaddr&>(own_storage);
  auto& other = reinterpret_cast<sockaddr&>(other_storage);
  socklen_t size = sizeof own_storage;
  if (getsockname(connected_fd, &own, &size) != 0) return false;
  if (getpeername(connected_fd, &other, &size) != 0) return false;
  return own.sa_family == AF_INET6 ? IN6_ARE_ADDR_EQUAL(&HostV6(own), &HostV6(other))
                                   : HostV4(own) == HostV4(other);
}

bool Reaches(std::string_view address, std::string_view listen) {
  if (SplitAddress(address).second != SplitAddress(listen).second) return false;
  const AddressList listeners = Resolve(listen);
  try {
    const AddressList found = Resolve(address);
    for (const addrinfo* each = found.get(); each != nullptr; each = each->ai_next) {
      if (Reaches(*each, ToListenOn(listeners))) return true;
    }
  } catch (const Error&) {
    return false;  // Another member's machine may have no name yet.
  }
  return false;
}

}  // namespace underway::tls
