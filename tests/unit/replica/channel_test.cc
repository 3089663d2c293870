#include "replica/peer/channel.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include "base/coding.h"
#include "base/error.h"

namespace underway::replica {
namespace {

using namespace std::chrono_literals;

TEST(Channel, ALongMessageMayOutlastThePatienceWhileBytesArrive) {
  constexpr int kPieces = 50;
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  tls::Socket from(ends[0]), to(ends[1]);
  const std::string piece(64 << 10, 'x');
  const std::jthread sender([&] {
    std::string length;
    PutFixed<uint32_t>(length, kPieces * piece.size());
    from.WriteAll(length, Clock::now() + 1min);
    for (int i = 0; i < kPieces; ++i) {
      std::this_thread::sleep_for(50ms);
      from.WriteAll(piece, Clock::now() + 1min);
    }
  });
  EXPECT_EQ(ReadLongMessage(to, 2s).size(), kPieces * piece.size());
  EXPECT_THROW(ReadLongMessage(to, 10ms), Error);
}

}  // namespace
}  // namespace underway::replica
