#include "client/connection.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "tls/listener.h"

namespace underway::client {
namespace {

TEST(Dialer, AConnectionThatWaitsIsProbedWithinTwoMinutes) {
  const tls::Listener listener("127.0.0.1:0");
  const auto connection =
      Dialer(Uri()).DialAnonymously(fmt::format("127.0.0.1:{}", listener.port()));
  const auto option = [&](int level, int name) {
    int value = 0;
    socklen_t size = sizeof value;
    EXPECT_EQ(getsockopt(connection->fd(), level, name, &value, &size), 0);
    return value;
  };
  EXPECT_NE(option(SOL_SOCKET, SO_KEEPALIVE), 0);
  EXPECT_LE(option(IPPROTO_TCP, TCP_KEEPIDLE), 120);
}

}  // namespace
}  // namespace underway::client
