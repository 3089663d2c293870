// A listening TCP socket that never blocks. One thread accepts at a time.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace underway::tls {

class Listener {
 public:
  struct Accepted {
    int fd;               // The caller's to close.
    std::string address;  // The other end's, as "host:port".
  };

  // Binds "host:port" or throws. Port 0 picks a free one.
  explicit Listener(const std::string& address);
  ~Listener();
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  // None if no connection waits, or if descriptors or memory have run out. Epoll reports no second
  // edge for such a connection, so a caller also tries now and then.
  std::optional<Accepted> Accept() const;

  int fd() const { return fd_; }
  uint16_t port() const;

 private:
  int fd_;
};

}  // namespace underway::tls
