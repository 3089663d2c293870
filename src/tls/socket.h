// A TCP connection, plain or under TLS. One thread uses it at a time; any may call Interrupt.
// Failures throw Code::kSocketException, kHostNotFound, kHostUnreachable or kNetworkTimeout, and
// kProtocolError if TLS itself fails.
#pragma once

#include <netdb.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/types.h"
#include "tls/config.h"

namespace underway::tls {

class Socket {
 public:
  // Owns `fd`, makes it non-blocking and turns Nagle's algorithm off.
  explicit Socket(int fd);
  ~Socket();
  Socket(Socket&& other) noexcept;
  Socket& operator=(Socket&&) = delete;

  // A slow look-up uses up the deadline, so names go through a Connector.
  static std::unique_ptr<Socket> Connect(std::string_view address, Deadline deadline);
  // To any of the list `found`, which `address` resolved to.
  static std::unique_ptr<Socket> Connect(std::string_view address, const addrinfo& found,
                                         Deadline deadline);

  void ConnectTls(const Config& config, std::string_view address, Deadline deadline);
  void AcceptTls(const Config& config, Deadline deadline);
  // Never blocks: the handshake runs inside later reads and writes, or ContinueHandshake.
  void BeginAcceptTls(const Config& config);
  // Never blocks. Returns whether the handshake is complete.
  bool ContinueHandshake();
  // Whether this end has done its part of the handshake. Until then the other can send no data.
  bool HasSentFinished() const;
  // A secret that only the two ends of this TLS session share. Empty without TLS.
  std::string ChannelBinding() const;

  // These never block. They return the bytes moved, 0 if none can be now, and throw at the end of
  // the stream. After a 0, WriteSome must be offered the same bytes again, at any address.
  size_t ReadSome(std::span<char> into);
  size_t WriteSome(std::string_view bytes);
  // Whether the last ReadSome is known to have taken all that had come.
  bool emptied() const { return emptied_; }
  // Whether ReadSome has bytes that polling the descriptor would not show.
  bool HasBuffered() const;

  void ReadAll(std::span<char> into, Deadline deadline);
  void WriteAll(std::string_view bytes, Deadline deadline);

  // Fails the calls in progress and all later ones.
  void Interrupt() const;

  int fd() const { return fd_; }
  // The descriptor is then the caller's to close.
  int Release() { return std::exchange(fd_, -1); }

 private:
  void StartTls(const Config& config);
  void Handshake(Deadline deadline);
  size_t TlsResult(int result);
  void Wait(Deadline deadline) const;

  int fd_;
  ssl_st* session_ = nullptr;
  bool wants_write_ = false;  // What the last call that moved nothing waits for.
  bool emptied_ = false;
};

}  // namespace underway::tls
