#include "tls/socket.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netinet/in.h>

#include <string>

#include "base/error.h"
#include "tls/address.h"

// Gives the name two.test the addresses 127.0.0.2 and 127.0.0.1, in that order.
// NOLINTNEXTLINE(readability-*)
extern "C" int getaddrinfo(const char* host, const char* port, const addrinfo* hints,
                           addrinfo** found) {
  const auto real = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (std::string_view(host) != "two.test") return real(host, port, hints, found);
  const int status = real("127.0.0.2", port, hints, found);
  return status != 0 ? status : real("127.0.0.1", port, hints, &(*found)->ai_next);
}

namespace underway::tls {
namespace {

using namespace std::chrono_literals;

// Its queue holds one connection, and further attempts get no answer.
std::unique_ptr<Socket> Listen(const std::string& address) {
  const AddressList found = Resolve(address);
  auto listener = std::make_unique<Socket>(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (bind(listener->fd(), found->ai_addr, found->ai_addrlen) != 0) FailErrno("bind");
  if (listen(listener->fd(), 0) != 0) FailErrno("listen");
  return listener;
}

TEST(Socket, ASilentAddressDoesNotHideTheNext) {
  const std::unique_ptr<Socket> second = Listen("127.0.0.1:0");
  sockaddr_in bound{};
  socklen_t size = sizeof bound;
  ASSERT_EQ(getsockname(second->fd(), reinterpret_cast<sockaddr*>(&bound), &size), 0);
  const std::string port = ":" + std::to_string(ntohs(bound.sin_port));
  const std::unique_ptr<Socket> first = Listen("127.0.0.2" + port);
  const std::unique_ptr<Socket> filler = Socket::Connect("127.0.0.2" + port, Clock::now() + 10s);

  const std::unique_ptr<Socket> reached = Socket::Connect("two.test" + port, Clock::now() + 10s);
  EXPECT_TRUE(HasOneAddress(reached->fd()));
  EXPECT_THROW(Socket::Connect("two.test" + port, Clock::now() + 300ms), Error);  // Both are full.
}

}  // namespace
}  // namespace underway::tls
