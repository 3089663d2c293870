// One connection to one server. Not thread-safe.
//
// After a call throws a network error the connection is useless.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "bson/value.h"
#include "client/uri.h"
#include "tls/connector.h"
#include "tls/socket.h"

namespace underway::client {

class Connection {
 public:
  // Called several times a second while a reply is awaited. It throws to give up.
  using Patience = std::function<void()>;

  explicit Connection(std::unique_ptr<tls::Socket> socket) : socket_(std::move(socket)) {}

  void Send(std::string_view message, Deadline deadline) { socket_->WriteAll(message, deadline); }
  // Never blocks. Removes from `messages` what it has sent.
  void SendSome(std::string& messages) { messages.erase(0, socket_->WriteSome(messages)); }
  // The reply's body is valid until the next call. TryReceive never blocks.
  std::optional<bson::View> TryReceive();
  // The id of the request that the last reply answers.
  int32_t answered() const { return answered_; }
  // Whether more has arrived, which polling the descriptor would not show.
  bool HasBuffered() const { return begin_ != end_ || socket_->HasBuffered(); }
  bson::View Receive(const Patience& patience);

  // `command` holds its own $db. The reply may be an error.
  bson::View Exchange(bson::View command, Deadline deadline, const Patience& patience = [] {});

  // Of an idle connection: whether the server has closed it meanwhile.
  bool IsClosed() const;
  int fd() const { return socket_->fd(); }

 private:
  std::unique_ptr<tls::Socket> socket_;
  std::string buffer_;
  size_t begin_ = 0;  // buffer_[begin_, end_) is received and not yet returned.
  size_t end_ = 0;
  int32_t answered_ = 0;
};

// Opens connections as a URI asks. Thread-safe.
class Dialer {
 public:
  explicit Dialer(Uri uri);

  // Ready for commands: greeted and authenticated.
  std::unique_ptr<Connection> Dial(const std::string& address) const;
  // Good only for `hello`.
  std::unique_ptr<Connection> DialAnonymously(const std::string& address) const;

  const Uri& uri() const { return uri_; }

 private:
  std::shared_ptr<const tls::Config> Authorities() const;
  void Authenticate(Connection& connection) const;

  Uri uri_;
  tls::Connector connector_;
  mutable std::mutex tls_mutex_;
  mutable std::shared_ptr<const tls::Config> tls_;
};

// Throws the failure that a reply reports: its own, a statement's or its write concern's.
void ThrowIfFailed(bson::View reply);
// The same, but not a statement's.
void ThrowIfCommandFailed(bson::View reply);

// MongoDB cannot check the request's $clusterTime, as when it has just started, and has not run it.
inline constexpr Code kKeyNotFound{211};

// Whether the request may be sent again.
inline bool MayRetry(const Error& error) {
  return IsRetryable(error.code()) || error.code() == Code::kReadConcernMajorityNotAvailableYet ||
         error.code() == kKeyNotFound;
}

// Readers of a field that may be absent.
double NumberIn(bson::View document, std::string_view field);
std::vector<std::string> StringsIn(bson::View document, std::string_view field);

// Zero if the server keeps no cluster time.
uint64_t OperationTime(bson::View reply);

// The latest $clusterTime seen, which drivers pass on with every command.
class ClusterClock {
 public:
  void Observe(bson::View reply);

  uint64_t time() const { return time_; }
  // Missing until a reply has carried one, and after kKeyNotFound until one has a later time.
  bson::Value gossip() const {
    return signed_.empty() ? bson::Value() : bson::View(signed_).AsDocument();
  }

 private:
  uint64_t time_ = 0;
  std::string signed_;
};

inline constexpr uint8_t kUuidSubtype = 4;

// The `lsid` with these 16 bytes, and a fresh one.
bson::Document SessionId(std::string_view uuid);
bson::Document NewSessionId();

}  // namespace underway::client
