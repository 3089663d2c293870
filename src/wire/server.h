// Listens on one address, and spreads the connections over a few event loops.
//
// Invariant: a connection stays on one loop, and is destroyed there or after Stop.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <unordered_map>
#include <vector>

#include "runtime/event_loop.h"
#include "wire/acceptor.h"
#include "wire/connection.h"

namespace underway::wire {

class Server {
 public:
  struct Options {
    std::string address;  // "host:port". Port 0 picks a free one.
    int threads = 1;
    int handshake_threads = 1;
    int64_t max_connections = 20'000;  // Further ones are closed as they arrive.
  };
  struct Statistics {
    int64_t open = 0;
    int64_t available = 0;
    int64_t accepted = 0;
    int64_t rejected = 0;
    uint64_t requests = 0;
    uint64_t bytes_in = 0;
    uint64_t bytes_out = 0;
  };

  // Binds the address or throws. Connections queue until Start.
  explicit Server(const Options& options);
  ~Server();

  // Fill this in before Start.
  SharedState& shared() { return shared_; }
  const SharedState& shared() const { return shared_; }
  void Start();
  // Ends the threads. Unfinished requests stay valid until destruction, and are never answered.
  void Stop();

  uint16_t port() const { return acceptor_.port(); }
  Statistics statistics() const;

 private:
  struct Shard {
    runtime::EventLoop loop;
    Traffic traffic;
    std::atomic<int64_t> open = 0;
    std::unordered_map<int64_t, std::unique_ptr<Connection>> connections;
  };

  Shard& NextShard();
  void Assign(tls::Socket socket, Connection::Peer peer);
  static void Sweep(Shard& shard);

  SharedState shared_;
  std::vector<std::unique_ptr<Shard>> shards_;
  size_t assigned_ = 0;
  Acceptor acceptor_;
};

}  // namespace underway::wire
