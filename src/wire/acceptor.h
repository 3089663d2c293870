// Accepts connections on a thread of its own, tells members from clients, and takes clients through
// their TLS handshakes in a pool. So no request and no member waits behind a handshake.
//
// When handshakes queue, those that are furthest on go first, and among equals the newest. The
// oldest are about to give up, and would waste what was spent on them. So however many wait,
// clients get in as fast as the pool can work. See journal/design/reconnect-storms.md.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "base/pool.h"
#include "runtime/event_loop.h"
#include "tls/listener.h"
#include "wire/connection.h"

namespace underway::wire {

class Acceptor : private runtime::EventLoop::Watcher {
 public:
  // Takes a client that is ready for requests. It counts as open until NoteClosed.
  using Admit = std::function<void(tls::Socket, Connection::Peer)>;

  // Binds the address or throws. Connections queue until Start.
  Acceptor(const std::string& address, int64_t max_connections, int handshake_threads,
           const SharedState& shared, Admit admit);
  ~Acceptor() override;

  void Start();
  void Stop();

  // These are thread-safe.
  void NoteClosed(int64_t number);
  uint16_t port() const { return listener_.port(); }
  int64_t limit() const { return limit_; }
  int64_t open() const { return open_; }
  int64_t accepted() const { return accepted_; }
  int64_t rejected() const { return rejected_; }

 private:
  struct Pending;
  // The steps that a handshake has taken, and its connection's number. The greatest goes first.
  using Rank = std::pair<int, int64_t>;

  void OnEvents(uint32_t epoll_events) override;
  void AcceptSome();
  void Watch(const tls::Listener::Accepted& client, bool surplus);
  void Advance(Pending& pending);
  bool Identify(Pending& pending);
  void StartSteps();
  void EndStep(Pending& pending, bool complete, bool failed);
  void HandOver(Pending& pending);
  void Close(Pending& pending);
  void Forget(Pending& pending);
  void NoteRejected();
  void Sweep();

  const int64_t max_connections_;
  const int64_t limit_;  // That, or less for lack of descriptors.
  const SharedState& shared_;
  const Admit admit_;
  const tls::Listener listener_;
  runtime::EventLoop loop_;
  std::map<int64_t, std::unique_ptr<Pending>> pending_;  // By number.
  std::set<Rank> ready_;                                 // For their next step.
  size_t steps_in_pool_ = 0;
  bool accepting_ = false;
  Deadline next_warning_;
  std::atomic<int64_t> open_ = 0;
  std::atomic<int64_t> accepted_ = 0;
  std::atomic<int64_t> rejected_ = 0;
  Pool handshakes_;
};

}  // namespace underway::wire
