// One traffic thread's connections to every member, under one event loop. Not thread-safe.
//
// Nothing here blocks but Wait: connections are opened on other threads, so a member that hangs
// delays no request to another.
#pragma once

#include <functional>
#include <future>
#include <list>

#include "bench/random.h"
#include "client/topology.h"
#include "runtime/event_loop.h"

namespace underway::bench {

struct Link : runtime::EventLoop::Watcher {
  using Receiver = std::function<void(Link&)>;
  void OnEvents(uint32_t /*epoll_events*/) override { (*receive)(*this); }

  std::unique_ptr<client::Connection> connection;
  size_t server = 0;
  std::string unsent;
  const Receiver* receive = nullptr;
};

class Links {
 public:
  // The leader gets a link for each session and the others half as many, or each gets one that is
  // multiplexed. Unless `read_from` is empty, what needs no leader goes to that member alone, and
  // the others get links for `most_writes`: half of them until they lead.
  Links(const client::Topology& topology, size_t sessions, size_t most_writes, bool multiplex,
        std::string read_from, Link::Receiver receive);

  // Follows the topology, and opens what is missing. Call it often. With `wait`, it also waits for
  // the new connections.
  void Refresh(bool wait = false);
  // Whether its member is gone, or has been replaced as leader.
  bool IsHopeless(const Link& link, bool needs_leader) const;

  // A link with room for a request, or null. Like a driver, it takes the less busy of two different
  // members, drawn at random.
  Link* Take(bool needs_leader, Random& random);
  void Release(Link& link);
  void Close(Link& link);

  // Calls `receive` for each link with something to read.
  void Wait(Deadline until) { loop_.Turn(until); }

 private:
  using Batch = std::vector<std::unique_ptr<client::Connection>>;
  struct Pool {
    std::list<Link> links;
    std::vector<Link*> idle;  // Those with room.
    size_t in_flight = 0;
    std::future<Batch> opening;
  };

  size_t Wanted(size_t server) const;
  void BeginOpening(size_t server, bool all);
  void Adopt(size_t server, Batch batch);

  const client::Topology& topology_;
  const bool multiplex_;
  const size_t sessions_;
  const size_t most_writes_;
  const std::string read_from_;
  const Link::Receiver receive_;
  runtime::EventLoop loop_{runtime::EventLoop::Timing::kExact};
  client::TopologyView view_;
  std::vector<std::unique_ptr<Pool>> pools_;  // By server index.
  std::vector<Pool*> candidates_;
};

}  // namespace underway::bench
