// Connects by name, also while the name servers are slow or away. Thread-safe.
//
// Every connection looks its name up, so a host that moves is followed. If no verdict comes soon,
// it uses the addresses of the last answer, and the look-up goes on for the next connection.
#pragma once

#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "tls/address.h"
#include "tls/socket.h"

namespace underway::tls {

class Connector {
 public:
  // The timeout starts once the addresses are known. The system limits the look-up.
  std::unique_ptr<Socket> Connect(const std::string& address, Clock::duration timeout) const;

 private:
  struct Answer {
    int status = 0;  // Of getaddrinfo.
    std::shared_ptr<const addrinfo> found;
  };

  struct Name {
    // Takes the answer of a look-up that has ended.
    void Collect();

    Answer last;  // Its addresses outlast a failure.
    std::shared_future<Answer> pending;
  };

  static std::shared_future<Answer> BeginLookUp(const std::string& address);
  Answer Locate(const std::string& address) const;

  mutable std::mutex mutex_;
  mutable std::map<std::string, Name> names_;
};

}  // namespace underway::tls
