#include "client/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <mutex>

#include "auth/scram.h"
#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "wire/message.h"

namespace underway::client {
namespace {

constexpr size_t kFirstBufferBytes = 16 << 10;
// A buffer that small replies fill grows to this.
constexpr size_t kBatchBufferBytes = 256 << 10;
constexpr int kPatienceMillis = 50;

[[noreturn]] void Throw(bson::View failure) {
  const auto code = bson::ExactInteger(failure["code"]);
  const auto message = bson::Optional(failure, "errmsg", bson::ToString);
  throw Error(code ? static_cast<Code>(*code) : Code::kOperationFailed,
              std::string(message.value_or("the server gave no reason")),
              std::string(failure.bytes()));
}

uint64_t TimestampOrZero(bson::Value value) {
  return value.is(bson::Type::kTimestamp) ? value.AsTimestamp() : 0;
}

// A reply may take hours, and a firewall that forgot the silent connection would drop it unnoticed.
void KeepAlive(const tls::Socket& socket) {
  const int on = 1;
  const int idle_seconds = 120;
  setsockopt(socket.fd(), IPPROTO_TCP, TCP_KEEPIDLE, &idle_seconds, sizeof idle_seconds);
  setsockopt(socket.fd(), SOL_SOCKET, SO_KEEPALIVE, &on, sizeof on);
}

// The system's authorities take long to parse, and a fleet starts a client for each set at once.
// So clients that start together share them, and a later one reads the file again.
std::shared_ptr<const tls::Config> Trusting(const std::string& ca_file) {
  constexpr std::chrono::seconds kTogether{5};
  static std::mutex mutex;
  static std::map<std::string, std::pair<std::weak_ptr<const tls::Config>, Deadline>> loaded;
  const std::lock_guard lock(mutex);
  auto& [shared, until] = loaded[ca_file];
  if (auto config = shared.lock(); config && Clock::now() < until) return config;
  auto config = tls::Config::ForClient({.ca_file = ca_file});
  shared = config;
  until = Clock::now() + kTogether;
  return config;
}

}  // namespace

std::optional<bson::View> Connection::TryReceive() {
  for (size_t needed = kFirstBufferBytes;;) {
    const std::string_view held(buffer_.data() + begin_, end_ - begin_);
    if (held.size() >= wire::kHeaderBytes) {
      const wire::Header header = wire::ParseHeader(held);
      needed = header.length;
      if (held.size() >= needed) {
        begin_ += needed;
        answered_ = header.response_to;
        return wire::ParseMessage(held.substr(0, needed)).body;
      }
    }
    if (end_ == buffer_.size()) needed = std::max(needed, std::min(2 * end_, kBatchBufferBytes));
    std::memmove(buffer_.data(), held.data(), held.size());
    end_ -= std::exchange(begin_, 0);
    if (buffer_.size() < needed) buffer_.resize(needed);
    const size_t got = socket_->ReadSome(std::span(buffer_).subspan(end_));
    if (got == 0) return std::nullopt;
    end_ += got;
  }
}

bson::View Connection::Receive(const Patience& patience) {
  for (;;) {
    pollfd readable{.fd = fd(), .events = POLLIN};
    poll(&readable, 1, kPatienceMillis);
    if (const auto reply = TryReceive()) return *reply;
    patience();
  }
}

bool Connection::IsClosed() const {
  pollfd closed{.fd = fd(), .events = POLLRDHUP};
  return poll(&closed, 1, 0) > 0;
}

bson::View Connection::Exchange(bson::View command, Deadline deadline, const Patience& patience) {
  std::string message;
  wire::BeginMessage(message, 1);
  wire::End(message.append(command.bytes()), 0);
  Send(message, deadline);
  return Receive([&] {
    if (Clock::now() > deadline) Fail(Code::kNetworkTimeout, "no answer in time");
    patience();
  });
}

Dialer::Dialer(Uri uri) : uri_(std::move(uri)) {
  if (uri_.tls) tls_ = Trusting(uri_.ca_file);
}

// A command that keeps running must follow a change of authority. A file that is being replaced
// may be unreadable for a moment.
std::shared_ptr<const tls::Config> Dialer::Authorities() const {
  const std::lock_guard lock(tls_mutex_);
  try {
    tls_ = Trusting(uri_.ca_file);
  } catch (const Error& error) {
    if (error.code() != Code::kInvalidOptions) throw;
  }
  return tls_;
}

std::unique_ptr<Connection> Dialer::DialAnonymously(const std::string& address) const {
  auto socket = connector_.Connect(address, uri_.connect_timeout);
  KeepAlive(*socket);
  if (uri_.tls) socket->ConnectTls(*Authorities(), address, Clock::now() + uri_.connect_timeout);
  return std::make_unique<Connection>(std::move(socket));
}

std::unique_ptr<Connection> Dialer::Dial(const std::string& address) const {
  auto connection = DialAnonymously(address);
  // The process's id makes it a client of its own when an overloaded member shares out its places.
  bson::Builder greeting;
  greeting.Add("hello", 1).Open("client");
  greeting.Open("application").Add("name", fmt::format("underway {}", getpid())).Close();
  greeting.Open("driver").Add("name", "underway").Add("version", UNDERWAY_VERSION).Close();
  greeting.Open("os").Add("type", "Linux").Close().Close();
  const bson::Document hello = greeting.Add("$db", "admin").Finish();
  ThrowIfFailed(connection->Exchange(hello, Clock::now() + uri_.connect_timeout));
  if (!uri_.user.empty()) Authenticate(*connection);
  return connection;
}

void Dialer::Authenticate(Connection& connection) const {
  const auto step = [&](bson::Builder& command, std::string_view payload) {
    command.Add("payload", bson::Binary{payload}).Add("$db", uri_.auth_database);
    bson::Document reply(
        connection.Exchange(command.Finish(), Clock::now() + uri_.connect_timeout));
    ThrowIfFailed(reply);
    return reply;
  };
  auth::ScramClient scram(uri_.user, uri_.password);
  bson::Builder start;
  start.Add("saslStart", 1).Add("mechanism", auth::kMechanism);
  start.Open("options").Add("skipEmptyExchange", true).Close();
  const bson::Document challenge = step(start, scram.First());

  bson::Builder proof;
  proof.Add("saslContinue", 1).Add("conversationId", challenge["conversationId"]);
  const bson::Document verdict =
      step(proof, scram.Final(bson::ToBinary(bson::Field(challenge, "payload"))));
  scram.Verify(bson::ToBinary(bson::Field(verdict, "payload")));
}

void ThrowIfFailed(bson::View reply) {
  const bson::View errors =
      bson::Optional(reply, "writeErrors", bson::ToArray).value_or(bson::View());
  if (!errors.empty()) Throw(bson::ToDocument(errors.front()));
  ThrowIfCommandFailed(reply);
}

void ThrowIfCommandFailed(bson::View reply) {
  if (!bson::IsTruthy(reply["ok"])) Throw(reply);
  if (const auto error = bson::Optional(reply, "writeConcernError", bson::ToDocument))
    Throw(*error);
}

double NumberIn(bson::View document, std::string_view field) {
  const bson::Value value = document[field];
  if (value.is(bson::Type::kDouble)) return value.AsDouble();
  return static_cast<double>(bson::ExactInteger(value).value_or(0));
}

std::vector<std::string> StringsIn(bson::View document, std::string_view field) {
  std::vector<std::string> texts;
  for (const auto& text : bson::Optional(document, field, bson::ToArray).value_or(bson::View())) {
    texts.emplace_back(bson::ToString(text));
  }
  return texts;
}

uint64_t OperationTime(bson::View reply) { return TimestampOrZero(reply["operationTime"]); }

void ClusterClock::Observe(bson::View reply) {
  // A set that has taken another's addresses would never know that key.
  if (const bson::Value code = reply["code"];
      code.is(bson::Type::kInt32) && code.AsInt32() == static_cast<int32_t>(kKeyNotFound))
    return signed_.clear();
  const auto seen = bson::Optional(reply, "$clusterTime", bson::ToDocument);
  const uint64_t time = seen ? TimestampOrZero((*seen)["clusterTime"]) : 0;
  if (time <= time_) return;
  time_ = time;
  signed_ = seen->bytes();
}

bson::Document SessionId(std::string_view uuid) {
  return bson::Builder().Add("id", bson::Binary{uuid, kUuidSubtype}).Finish();
}

bson::Document NewSessionId() { return SessionId(RandomBytes(16)); }

}  // namespace underway::client
