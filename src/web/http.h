// A small read-only HTTP server on one thread: GET only, one request for each connection.
//
// A slow client holds up no other. Requests, their time and open connections are bounded.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "tls/config.h"

namespace underway::web {

struct Request {
  std::string path;  // Without its query.
  std::string user;  // With `password`, from Basic authentication. Empty without it.
  std::string password;
  std::string address;  // The client's.
};

struct Response {
  int status = 200;
  std::string body;
  std::string type = "text/plain; charset=utf-8";
};

Response NotFound();
Response Unauthorized();

class Server {
 public:
  struct Options {
    std::string address;                     // "host:port"
    std::shared_ptr<const tls::Config> tls;  // Null for plain HTTP.
    // Refuses a Host header that names anything else, so that a page from elsewhere cannot reach
    // an open loopback server by pointing its own name there.
    bool only_loopback_names = false;
  };
  using Handler = std::function<Response(const Request&)>;

  // Listens or throws. `handler` runs on the server's thread, so it must be quick.
  Server(const Options& options, Handler handler);
  ~Server();

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace underway::web
