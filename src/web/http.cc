#include "web/http.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <list>
#include <map>
#include <sstream>
#include <utility>

#include <boost/asio/ip/address.hpp>
#include <boost/beast/http.hpp>

#include "base/error.h"
#include "runtime/event_loop.h"
#include "tls/listener.h"
#include "tls/socket.h"

namespace underway::web {
namespace {

namespace http = boost::beast::http;
using Message = http::request<http::empty_body>;
using runtime::EventLoop;

// A further client takes the place of another, so that idle ones cannot keep a probe waiting.
constexpr size_t kMaxConnections = 128;
constexpr size_t kAcceptsPerTurn = 16;
constexpr uint32_t kMaxHeaderBytes = 16 << 10;
constexpr auto kPatience = std::chrono::seconds(10);  // For a request, and again for its reply.
constexpr auto kSweepPeriod = std::chrono::seconds(1);

bool NamesLoopback(const std::string& host_header) {
  const std::string host = host_header.starts_with('[')
                               ? host_header.substr(1, host_header.find(']') - 1)
                               : host_header.substr(0, host_header.find(':'));
  boost::beast::error_code not_an_address;
  return host == "localhost" || boost::asio::ip::make_address(host, not_an_address).is_loopback();
}

Request ToRequest(const Message& message, const std::string& address) {
  const std::string target(message.target());
  Request request{.path = target.substr(0, target.find('?')), .address = address};
  const std::string header(message[http::field::authorization]);
  constexpr char kScheme[] = "Basic ";
  std::string login;
  if (absl::StartsWithIgnoreCase(header, kScheme) &&
      absl::Base64Unescape(header.substr(std::strlen(kScheme)), &login)) {
    const size_t colon = login.find(':');
    request.user = login.substr(0, colon);
    if (colon != std::string::npos) request.password = login.substr(colon + 1);
  }
  return request;
}

Response Malformed() { return {400, "this is not an HTTP request without a body\n"}; }

std::string Serialize(Response response) {
  http::response<http::string_body> reply;
  reply.result(response.status);
  reply.keep_alive(false);
  reply.set(http::field::content_type, response.type);
  reply.set(http::field::cache_control, "no-store");
  reply.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  reply.set("X-Content-Type-Options", "nosniff");
  if (response.status == 401) reply.set(http::field::www_authenticate, R"(Basic realm="underway")");
  reply.body() = std::move(response.body);
  reply.prepare_payload();
  return (std::ostringstream() << reply).str();
}

}  // namespace

Response NotFound() { return {404, "no such page\n"}; }
Response Unauthorized() { return {401, "a user and password are required\n"}; }

class Server::Impl : private EventLoop::Watcher {
 public:
  Impl(const Options& options, Handler handler)
      : options_(options), handler_(std::move(handler)), listener_(options.address) {
    loop_.Watch(listener_.fd(), *this);
    loop_.Post([this] { Sweep(); });
    loop_.Start("http");
  }
  ~Impl() override { loop_.Stop(); }

 private:
  struct Connection : EventLoop::Watcher {
    Connection(Impl& server, const tls::Listener::Accepted& client)
        : server(server), socket(client.fd), address(client.address) {}
    ~Connection() override { server.loop_.Forget(socket.fd()); }
    void OnEvents(uint32_t /*epoll_events*/) override { server.Serve(*this); }
    std::string_view host() const {
      return std::string_view(address).substr(0, address.rfind(':'));
    }

    Impl& server;
    tls::Socket socket;
    const std::string address;
    Deadline deadline = Clock::now() + kPatience;
    std::string request;
    std::string reply;  // Empty until the request is whole.
    size_t sent = 0;
  };

  // A connection may be closed only once this turn's events have ended.
  void OnEvents(uint32_t /*epoll_events*/) override {
    if (!std::exchange(accepting_, true)) loop_.PostBulk([this] { Accept(); });
  }

  // A few in each turn, so that a request is read before later arrivals can displace it.
  void Accept() {
    accepting_ = false;
    for (size_t i = 0; i < kAcceptsPerTurn; ++i) {
      const auto client = listener_.Accept();
      if (!client) return;
      if (connections_.size() == kMaxConnections) CloseOldestOfBusiestHost();
      Connection& connection = connections_.emplace_back(*this, *client);
      if (options_.tls) connection.socket.BeginAcceptTls(*options_.tls);
      loop_.Watch(client->fd, connection);
    }
    OnEvents(0);
  }

  void CloseOldestOfBusiestHost() {
    std::map<std::string_view, size_t> open;
    for (const Connection& each : connections_) ++open[each.host()];
    connections_.erase(std::ranges::max_element(
        connections_, {}, [&](const Connection& each) { return open[each.host()]; }));
  }

  void Sweep() {
    const Deadline now = Clock::now();
    connections_.remove_if([&](const Connection& each) { return each.deadline <= now; });
    OnEvents(0);
    loop_.SetAlarm(now + kSweepPeriod, [this] { Sweep(); });
  }

  void Serve(Connection& connection) {
    try {
      if (connection.reply.empty()) Read(connection);
      if (connection.reply.empty() || Write(connection)) return;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the client has gone.
    }
    connections_.remove_if([&](const Connection& each) { return &each == &connection; });
  }

  void Read(Connection& connection) {
    std::optional<Response> response;
    try {
      while (!response) {
        const size_t bytes = connection.socket.ReadSome(buffer_);
        if (bytes == 0) return;
        response = Answer(connection.request.append(buffer_.data(), bytes), connection.address);
      }
    } catch (const Error&) {
      if (connection.request.empty()) throw;
      response = Malformed();  // It ended early.
    }
    connection.reply = Serialize(std::move(*response));
    connection.deadline = Clock::now() + kPatience;
  }

  // None while the request is incomplete.
  std::optional<Response> Answer(const std::string& bytes, const std::string& address) const {
    http::request_parser<http::empty_body> parser;
    parser.header_limit(kMaxHeaderBytes);
    boost::beast::error_code error;
    parser.put(boost::asio::buffer(bytes), error);
    if (error == http::error::need_more && bytes.size() < kMaxHeaderBytes) return std::nullopt;
    if (error == http::error::need_more || error == http::error::header_limit) {
      return Response{431, "the request's headers are too long\n"};
    }
    if (error || !parser.is_done()) return Malformed();
    const Message& message = parser.get();
    if (message.method() != http::verb::get) return Response{405, "only GET is allowed\n"};
    if (options_.only_loopback_names && !NamesLoopback(std::string(message[http::field::host]))) {
      return Response{421, "ask for this page as localhost, or by a loopback address\n"};
    }
    try {
      return handler_(ToRequest(message, address));
    } catch (const Error& failure) {
      return Response{500, std::string(failure.what()) + "\n"};
    }
  }

  // False once the client has closed. To close first, with bytes unread, would reset the
  // connection, and the client could lose the reply.
  bool Write(Connection& connection) {
    const int fd = connection.socket.fd();
    if (connection.sent == connection.reply.size()) {
      const ssize_t discarded = recv(fd, buffer_.data(), buffer_.size(), 0);
      return discarded > 0 || (discarded < 0 && errno == EAGAIN);
    }
    while (connection.sent < connection.reply.size()) {
      const size_t bytes =
          connection.socket.WriteSome(std::string_view(connection.reply).substr(connection.sent));
      if (bytes == 0) return true;
      connection.sent += bytes;
    }
    shutdown(fd, SHUT_WR);
    // By level from now on, so that a client that keeps sending gets one read in each turn.
    loop_.Forget(fd);
    loop_.Watch(fd, connection, EPOLLIN);
    return true;
  }

  const Options options_;
  const Handler handler_;
  const tls::Listener listener_;
  EventLoop loop_;
  std::list<Connection> connections_;  // The oldest first.
  bool accepting_ = false;
  std::array<char, kMaxHeaderBytes> buffer_;
};

Server::Server(const Options& options, Handler handler)
    : impl_(std::make_unique<Impl>(options, std::move(handler))) {}

Server::~Server() = default;

}  // namespace underway::web
