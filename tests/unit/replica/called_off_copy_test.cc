// A copy that is called off does not wait for its donor.
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "base/error.h"
#include "replica/copy/protocol.h"

namespace underway::replica {
namespace {

TEST(CalledOffCopy, AReadFromASilentDonorEndsBeforeItsTimeout) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  tls::Socket donor(ends[0]);
  const auto was_asked = [&] {
    char byte = 0;
    return donor.ReadSome({&byte, 1}) > 0;
  };
  RemoteCheckpoints remote({.socket = std::make_shared<tls::Socket>(ends[1])}, was_asked);
  try {
    remote.ReadFile(1, 0, 0);
    FAIL() << "the donor has not answered";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), Code::kSocketException) << error.what();
  }
}

}  // namespace
}  // namespace underway::replica
