#include "web/http.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <thread>
#include <utility>

#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>

#include "base/error.h"
#include "base/pool.h"
#include "tls/address.h"

namespace underway::web {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
using asio::ip::tcp;
using Message = http::request<http::empty_body>;

constexpr size_t kMaxConnections = 128;
constexpr uint32_t kMaxHeaderBytes = 16 << 10;
constexpr auto kPatience = std::chrono::seconds(10);

struct Site {
  Server::Options options;
  Server::Handler handler;
  size_t connections = 0;
};

bool NamesLoopback(const std::string& host_header) {
  const std::string host = host_header.starts_with('[')
                               ? host_header.substr(1, host_header.find(']') - 1)
                               : host_header.substr(0, host_header.find(':'));
  beast::error_code not_an_address;
  return host == "localhost" || asio::ip::make_address(host, not_an_address).is_loopback();
}

Request Parse(const Message& message, const tcp::socket& socket) {
  const std::string target(message.target());
  Request request{.path = target.substr(0, target.find('?'))};
  beast::error_code gone;
  const tcp::endpoint peer = socket.remote_endpoint(gone);
  request.address = peer.address().to_string() + ":" + std::to_string(peer.port());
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

Response Answer(const Site& site, const Message& message, const tcp::socket& socket) {
  if (message.method() != http::verb::get) return {405, "only GET is allowed\n"};
  if (site.options.only_loopback_names && !NamesLoopback(std::string(message[http::field::host]))) {
    return {421, "ask for this page as localhost, or by a loopback address\n"};
  }
  try {
    return site.handler(Parse(message, socket));
  } catch (const Error& error) {
    return {500, std::string(error.what()) + "\n"};
  }
}

template <class Stream>
class Exchange : public std::enable_shared_from_this<Exchange<Stream>> {
 public:
  Exchange(Site& site, Stream stream) : site_(site), stream_(std::move(stream)) {
    ++site_.connections;
    parser_.header_limit(kMaxHeaderBytes);
    beast::get_lowest_layer(stream_).expires_after(kPatience);
  }
  ~Exchange() { --site_.connections; }

  void Start() {
    if constexpr (std::is_same_v<Stream, beast::tcp_stream>) {
      Read();
    } else {
      stream_.async_handshake(asio::ssl::stream_base::server, Then(&Exchange::Read));
    }
  }

 private:
  // A failure drops the connection.
  auto Then(void (Exchange::*next)()) {
    return [self = this->shared_from_this(), next](beast::error_code error, auto&&...) {
      if (!error) ((*self).*next)();
    };
  }

  void Read() {
    http::async_read(stream_, buffer_, parser_,
                     [self = this->shared_from_this()](beast::error_code error, size_t) {
                       self->OnRead(error);
                     });
  }

  void OnRead(beast::error_code error) {
    if (!error)
      return Write(Answer(site_, parser_.get(), beast::get_lowest_layer(stream_).socket()));
    if (error == http::error::header_limit)
      return Write({431, "the request's headers are too long\n"});
    // To a client that has gone, this write just fails.
    if (parser_.got_some() || buffer_.size() > 0)
      Write({400, "this is not an HTTP request without a body\n"});
  }

  void Write(Response response) {
    beast::get_lowest_layer(stream_).expires_after(kPatience);  // The page may have taken long.
    reply_.result(response.status);
    reply_.keep_alive(false);
    reply_.set(http::field::content_type, response.type);
    reply_.set(http::field::cache_control, "no-store");
    reply_.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
    reply_.set("X-Content-Type-Options", "nosniff");
    if (response.status == 401)
      reply_.set(http::field::www_authenticate, R"(Basic realm="underway")");
    reply_.body() = std::move(response.body);
    reply_.prepare_payload();
    http::async_write(stream_, reply_, Then(&Exchange::Close));
  }

  // Closing with bytes unread would reset the connection, and the client could lose the reply.
  void Close() {
    beast::error_code gone;
    beast::get_lowest_layer(stream_).socket().shutdown(tcp::socket::shutdown_send, gone);
    Discard();
  }
  void Discard() {
    buffer_.clear();
    beast::get_lowest_layer(stream_).async_read_some(buffer_.prepare(kMaxHeaderBytes),
                                                     Then(&Exchange::Discard));
  }

  Site& site_;
  Stream stream_;
  beast::flat_buffer buffer_;
  http::request_parser<http::empty_body> parser_;
  http::response<http::string_body> reply_;
};

}  // namespace

Response NotFound() { return {404, "no such page\n"}; }
Response Unauthorized() { return {401, "a user and password are required\n"}; }

class Server::Parts {
 public:
  Parts(const Options& options, Handler handler) : site_{options, std::move(handler)} {
    const auto [host, port] = tls::SplitAddress(options.address);
    try {
      acceptor_ = {io_, tcp::resolver(io_).resolve(host, std::to_string(port))->endpoint()};
    } catch (const boost::system::system_error& error) {
      Fail(Code::kSocketException, "cannot listen on {}: {}", options.address, error.what());
    }
    // A member that finds damage starts itself again, and must be able to bind the port again.
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    Accept();
    thread_ = std::jthread([this] {
      NameThread("http");
      io_.run();
    });
  }
  ~Parts() { io_.stop(); }

 private:
  // Past the limit, clients wait in the kernel's queue.
  void Accept() {
    if (site_.connections >= kMaxConnections) return AcceptLater();
    acceptor_.async_accept([this](beast::error_code error, tcp::socket socket) {
      if (error) return AcceptLater();  // Most likely out of descriptors.
      beast::tcp_stream stream(std::move(socket));
      site_.options.tls ? BeginTls(std::move(stream)) : Begin(std::move(stream));
      Accept();
    });
  }

  void AcceptLater() {
    pause_.expires_after(std::chrono::milliseconds(100));
    pause_.async_wait([this](beast::error_code) { Accept(); });
  }

  // With the certificate of the moment. The stream keeps its own reference.
  void BeginTls(beast::tcp_stream stream) {
    const std::shared_ptr<SSL_CTX> native = site_.options.tls->native();
    SSL_CTX_up_ref(native.get());
    asio::ssl::context context(native.get());
    Begin(beast::ssl_stream<beast::tcp_stream>(std::move(stream), context));
  }

  template <class Stream>
  void Begin(Stream stream) {
    std::make_shared<Exchange<Stream>>(site_, std::move(stream))->Start();
  }

  Site site_;
  asio::io_context io_;
  tcp::acceptor acceptor_{io_};
  asio::steady_timer pause_{io_};
  std::jthread thread_;
};

Server::Server(const Options& options, Handler handler)
    : parts_(std::make_unique<Parts>(options, std::move(handler))) {}

Server::~Server() = default;

}  // namespace underway::web
