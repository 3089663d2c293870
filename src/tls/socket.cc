#include "tls/socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <system_error>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/error.h"
#include "tls/address.h"

namespace underway::tls {
namespace {

constexpr std::chrono::milliseconds kAttemptDelay{100};

std::string Describe(int error) { return std::generic_category().message(error); }

[[noreturn]] void Closed() { Fail(Code::kSocketException, "the connection was closed"); }

size_t PlainResult(ssize_t result) {
  if (result > 0) return result;
  if (result == 0) Closed();
  if (errno == EAGAIN || errno == EINTR) return 0;
  Fail(Code::kSocketException, "the connection failed: {}", Describe(errno));
}

// Clearing takes long even when there are none.
void ClearErrors() {
  if (ERR_peek_error() != 0) ERR_clear_error();
}

[[noreturn]] void TimedOut() {
  Fail(Code::kNetworkTimeout, "the other end did not answer in time");
}

// False if none is ready by the deadline.
bool Poll(std::span<pollfd> waiting, Deadline deadline) {
  while (true) {
    const auto left = std::chrono::ceil<std::chrono::milliseconds>(deadline - Clock::now());
    const int wait_ms = std::clamp<int64_t>(left.count(), 0, INT_MAX);
    if (poll(waiting.data(), waiting.size(), wait_ms) > 0) return true;
    if (wait_ms == 0) return false;
  }
}

// Null, with the reason in `error`, if it fails at once.
std::unique_ptr<Socket> BeginConnect(const addrinfo& address, int& error) {
  const int fd = socket(address.ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (fd < 0) {
    error = errno;
    return nullptr;
  }
  auto attempt = std::make_unique<Socket>(fd);
  // The kernel may pick a stopped member's port as this end's. That member must still bind it.
  const int on = 1;
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (connect(fd, address.ai_addr, address.ai_addrlen) == 0 || errno == EINPROGRESS) return attempt;
  error = errno;
  return nullptr;
}

}  // namespace

Socket::Socket(int fd) : fd_(fd) {
  fcntl(fd_, F_SETFL, fcntl(fd_, F_GETFL) | O_NONBLOCK);
  const int on = 1;
  setsockopt(fd_, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
}

Socket::Socket(Socket&& other) noexcept
    : fd_(other.Release()),
      session_(std::exchange(other.session_, nullptr)),
      wants_write_(other.wants_write_) {}

Socket::~Socket() {
  SSL_free(session_);
  if (fd_ >= 0) close(fd_);
}

std::unique_ptr<Socket> Socket::Connect(std::string_view address, Deadline deadline) {
  return Connect(address, *Resolve(address), deadline);
}

// An address that stays silent must not use up the time, so the next is tried beside it (RFC 8305).
std::unique_ptr<Socket> Socket::Connect(std::string_view address, const addrinfo& found,
                                        Deadline deadline) {
  const addrinfo* next = &found;
  std::vector<std::unique_ptr<Socket>> attempts;
  std::vector<pollfd> waiting;  // One for each attempt.
  int error = 0;
  while (next != nullptr || !attempts.empty()) {
    if (next != nullptr) {
      std::unique_ptr<Socket> attempt = BeginConnect(*std::exchange(next, next->ai_next), error);
      if (!attempt) continue;
      waiting.push_back({.fd = attempt->fd(), .events = POLLOUT});
      attempts.push_back(std::move(attempt));
    }
    const Deadline until = next ? std::min(deadline, Clock::now() + kAttemptDelay) : deadline;
    if (!Poll(waiting, until) && next == nullptr) TimedOut();
    for (size_t i = attempts.size(); i-- > 0;) {
      if (waiting[i].revents == 0) continue;
      socklen_t size = sizeof error;
      getsockopt(waiting[i].fd, SOL_SOCKET, SO_ERROR, &error, &size);
      if (error == 0) return std::move(attempts[i]);
      attempts.erase(attempts.begin() + i);
      waiting.erase(waiting.begin() + i);
    }
  }
  Fail(Code::kHostUnreachable, "cannot connect to {}: {}", address, Describe(error));
}

void Socket::StartTls(const Config& config) {
  // OpenSSL writes without MSG_NOSIGNAL.
  [[maybe_unused]] static const auto kPrevious = std::signal(SIGPIPE, SIG_IGN);
  session_ = SSL_new(config.native().get());
  CHECK(session_ != nullptr && SSL_set_fd(session_, fd_) == 1);
  SSL_set_read_ahead(session_, 1);
}

void Socket::ConnectTls(const Config& config, std::string_view address, Deadline deadline) {
  StartTls(config);
  ExpectHost(session_, SplitAddress(address).first);
  SSL_set_connect_state(session_);
  Handshake(deadline);
}

void Socket::BeginAcceptTls(const Config& config) {
  StartTls(config);
  SSL_set_accept_state(session_);
}

void Socket::AcceptTls(const Config& config, Deadline deadline) {
  BeginAcceptTls(config);
  Handshake(deadline);
}

bool Socket::ContinueHandshake() {
  ERR_clear_error();
  return TlsResult(SSL_do_handshake(session_)) != 0;
}

bool Socket::HasSentFinished() const {
  char first = 0;
  return session_ != nullptr && SSL_get_finished(session_, &first, 1) != 0;
}

void Socket::Handshake(Deadline deadline) {
  while (!ContinueHandshake()) Wait(deadline);
}

std::string Socket::ChannelBinding() const {
  if (session_ == nullptr) return {};
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";  // RFC 9266.
  std::string secret(32, '\0');
  CHECK(SSL_export_keying_material(session_, reinterpret_cast<unsigned char*>(secret.data()),
                                   secret.size(), kLabel.data(), kLabel.size(), nullptr, 0,
                                   0) == 1);
  return secret;
}

size_t Socket::TlsResult(int result) {
  if (result > 0) return result;
  const int error = SSL_get_error(session_, result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) {
    wants_write_ = error == SSL_ERROR_WANT_WRITE;
    return 0;
  }
  if (const long verdict = SSL_get_verify_result(session_); verdict != X509_V_OK) {
    Fail(Code::kProtocolError, "TLS certificate refused: {}",
         X509_verify_cert_error_string(verdict));
  }
  if (error == SSL_ERROR_SSL) Fail(Code::kProtocolError, "TLS failed: {}", LastError());
  Closed();
}

size_t Socket::ReadSome(std::span<char> into) {
  if (session_ == nullptr) {
    wants_write_ = false;
    const size_t size = PlainResult(recv(fd_, into.data(), into.size(), 0));
    emptied_ = size < into.size();
    return size;
  }
  ClearErrors();
  const bool had_bytes = HasBuffered();
  const uint64_t before = BIO_number_read(SSL_get_rbio(session_));
  const size_t size =
      TlsResult(SSL_read(session_, into.data(), std::min<size_t>(into.size(), INT_MAX)));
  // With an empty buffer, OpenSSL asks for more than the longest record.
  const uint64_t received = BIO_number_read(SSL_get_rbio(session_)) - before;
  emptied_ = !had_bytes && received > size && received < SSL3_RT_MAX_PLAIN_LENGTH && !HasBuffered();
  return size;
}

size_t Socket::WriteSome(std::string_view bytes) {
  if (session_ == nullptr) {
    wants_write_ = true;
    return PlainResult(send(fd_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
  }
  ClearErrors();
  return TlsResult(SSL_write(session_, bytes.data(), std::min<size_t>(bytes.size(), INT_MAX)));
}

bool Socket::HasBuffered() const { return session_ != nullptr && SSL_has_pending(session_) == 1; }

void Socket::ReadAll(std::span<char> into, Deadline deadline) {
  while (!into.empty()) {
    const size_t moved = ReadSome(into);
    if (moved == 0) Wait(deadline);
    into = into.subspan(moved);
  }
}

void Socket::WriteAll(std::string_view bytes, Deadline deadline) {
  while (!bytes.empty()) {
    const size_t moved = WriteSome(bytes);
    if (moved == 0) Wait(deadline);
    bytes.remove_prefix(moved);
  }
}

void Socket::Wait(Deadline deadline) const {
  pollfd waiting{.fd = fd_, .events = static_cast<short>(wants_write_ ? POLLOUT : POLLIN)};
  if (!Poll({&waiting, 1}, deadline)) TimedOut();
}

void Socket::Interrupt() const { shutdown(fd_, SHUT_RDWR); }

}  // namespace underway::tls
