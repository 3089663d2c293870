#include "wire/server.h"

#include <gtest/gtest.h>
#include <malloc.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>
#include <thread>

#include "base/pool.h"
#include "bson/builder.h"

namespace underway::wire {
namespace {

using namespace std::chrono_literals;

Deadline Soon() { return Clock::now() + 60s; }

std::string Request(int32_t id, size_t padding = 0) {
  std::string out;
  BeginMessage(out, id);
  out += bson::Builder().Add("padding", std::string(padding, 'x')).Finish().bytes();
  End(out, 0);
  return out;
}

std::string Receive(tls::Socket& socket) {
  std::string message(kHeaderBytes, '\0');
  socket.ReadAll(message, Soon());
  message.resize(ParseHeader(message).length);
  socket.ReadAll(std::span(message).subspan(kHeaderBytes), Soon());
  return message;
}

bool IsClosed(tls::Socket& socket) {
  try {
    Receive(socket);
    return false;
  } catch (const Error& error) {
    return error.code() == Code::kSocketException;
  }
}

template <class Condition>
bool Eventually(Condition condition) {
  for (const Deadline end = Soon(); !condition() && Clock::now() < end;) {
    std::this_thread::sleep_for(1ms);
  }
  return condition();
}

// Echoes odd requests at once and even ones from a pool. A refusal comes back as request 0.
class Echo : public Handler {
 public:
  Echo(Connection& connection, Pool& pool) : connection_(connection), pool_(pool) {}

  std::optional<Error> Screen(const Header& /*header*/) override { return std::nullopt; }
  void OnRequest(const Header& header, std::string_view message) override {
    if (header.request_id % 2 == 1) {
      connection_.reply() = message;
      return connection_.Finish();
    }
    pool_.Post([this, message] {
      connection_.reply() = message;
      connection_.loop().Post([this] { connection_.Finish(); });
    });
  }
  void OnRefused(const Header& /*header*/, const Error& why) override {
    EXPECT_TRUE(IsOverload(why));
    connection_.reply() = Request(0);
    connection_.Finish();
  }
  void OnHangUp() override {}

 private:
  Connection& connection_;
  Pool& pool_;
};

class ServerTest : public testing::Test {
 protected:
  static constexpr int kMaxConnections = 8;

  ServerTest() {
    SharedState& shared = server_.shared();
    shared.make_handler = [this](Connection& c) { return std::make_unique<Echo>(c, pool_); };
    shared.peer_magic = "UWPR";
    shared.adopt_peer = [this](int fd) { adopted_.set_value(fd); };
  }

  std::unique_ptr<tls::Socket> Connect(std::string_view first_bytes) {
    auto socket = tls::Socket::Connect(fmt::format("127.0.0.1:{}", server_.port()), Soon());
    socket->WriteAll(first_bytes, Soon());
    return socket;
  }

  std::promise<int> adopted_;
  Server server_{{.address = "127.0.0.1:0", .threads = 2, .max_connections = kMaxConnections}};
  Pool pool_{"echo", 2};
};

TEST_F(ServerTest, AnswersPipelinedRequestsOfAnySizeInOrder) {
  server_.Start();
  std::vector<std::string> requests;
  for (int id = 1; id <= 2000; ++id) requests.push_back(Request(id, id % 97 == 0 ? id * 999 : id));
  const auto socket = Connect("");
  tls::Socket sending(dup(socket->fd()));
  const std::jthread sender([&] {
    for (const std::string& request : requests) sending.WriteAll(request, Soon());
  });
  for (const std::string& request : requests) ASSERT_TRUE(Receive(*socket) == request);
  EXPECT_TRUE(Eventually([&] { return server_.shared().buffered_bytes == 0; }));
}

TEST_F(ServerTest, AnswersARequestThatArrivesByteByByte) {
  server_.Start();
  const auto socket = Connect("");
  for (const char byte : Request(1)) {
    socket->WriteAll({&byte, 1}, Soon());
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_EQ(Receive(*socket), Request(1));
}

TEST_F(ServerTest, RunsAllThatAClientSentBeforeItLeft) {
  server_.Start();
  const auto socket = Connect(Request(2) + Request(4) + Request(5));
  shutdown(socket->fd(), SHUT_WR);
  for (const int id : {2, 4, 5}) EXPECT_EQ(Receive(*socket), Request(id));
  EXPECT_TRUE(IsClosed(*socket));
  EXPECT_TRUE(Eventually([&] { return server_.statistics().open == 0; }));
}

TEST_F(ServerTest, ClosesAStreamThatItCannotFollow) {
  server_.Start();
  EXPECT_TRUE(IsClosed(*Connect("GET / HTTP/1.1\r\n\r\n")));
  EXPECT_EQ(Receive(*Connect(Request(1))), Request(1));
}

TEST_F(ServerTest, ClosesAStalledClientAndKeepsAnIdleOne) {
  server_.shared().patience = 1s;
  server_.Start();
  const auto idle = Connect(Request(1));
  Receive(*idle);
  const auto silent = Connect("");
  EXPECT_TRUE(IsClosed(*Connect(Request(1, 100'000).substr(0, 100))));
  EXPECT_TRUE(IsClosed(*silent));
  idle->WriteAll(Request(3), Soon());
  EXPECT_EQ(Receive(*idle), Request(3));
}

TEST_F(ServerTest, AnIdleConnectionHoldsNoBuffer) {
  if (mallinfo2().uordblks == 0) GTEST_SKIP() << "a sanitizer's allocator keeps no such count";
  server_.Start();
  std::vector<std::unique_ptr<tls::Socket>> clients;
  const auto add = [&](int count) {
    while (count-- > 0) Receive(*clients.emplace_back(Connect(Request(1))));
  };
  add(2);  // Each thread sets itself up at its first.
  const size_t before = mallinfo2().uordblks;
  add(6);
  EXPECT_TRUE(Eventually([&] { return mallinfo2().uordblks < before + size_t{6} * 4096; }));
}

TEST_F(ServerTest, OverItsBudgetRefusesOnlyLargeMessages) {
  server_.shared().budget_bytes = 1 << 20;
  server_.Start();
  auto hoarder = Connect(Request(1, 2 << 20).substr(0, 100));
  ASSERT_TRUE(Eventually([&] { return server_.shared().OverBudget(); }));
  const auto socket = Connect(Request(1, 1 << 20) + Request(3));
  EXPECT_EQ(Receive(*socket), Request(0));
  EXPECT_EQ(Receive(*socket), Request(3));
  hoarder.reset();
  ASSERT_TRUE(Eventually([&] { return !server_.shared().OverBudget(); }));
  socket->WriteAll(Request(5, 1 << 20), Soon());
  EXPECT_TRUE(Receive(*socket) == Request(5, 1 << 20));
}

TEST_F(ServerTest, AtItsLimitAdmitsMembersAndNoMoreClients) {
  server_.Start();
  std::vector<std::unique_ptr<tls::Socket>> clients;
  for (int i = 0; i < kMaxConnections; ++i) Receive(*clients.emplace_back(Connect(Request(1))));
  EXPECT_TRUE(IsClosed(*Connect(Request(1))));
  const auto member = Connect("UWPR!");
  tls::Socket adopted(adopted_.get_future().get());
  std::string unread(5, '\0');
  adopted.ReadAll(unread, Soon());
  EXPECT_EQ(unread, "UWPR!");
}

}  // namespace
}  // namespace underway::wire
