// The consensus node behind its lock. Proposals take the lock too, so hold it only to call the
// node.
#pragma once

#include <mutex>

#include "base/spinning.h"
#include "raft/node.h"
#include "replica/peer/transport.h"

namespace underway::replica {

class SharedNode {
 public:
  SharedNode(raft::Options options, raft::Recovered recovered, Transport& transport)
      : node_(std::move(options), std::move(recovered)), transport_(transport) {}

  // For the consensus thread, and for calls that cause no effects.
  template <class Call>
  auto Use(Call call) {
    const std::lock_guard lock(mutex_);
    return call(node_);
  }

  // For events from other threads: the consensus thread then takes their effects.
  template <class Call>
  void Tell(Call call) {
    Use(std::move(call));
    transport_.Wake();
  }

  // Likewise, if `call` returns that there may be any.
  template <class Call>
  void TellIf(Call call) {
    if (Use(std::move(call))) transport_.Wake();
  }

  raft::Status status() {
    return Use([](raft::Node& node) { return node.status(); });
  }

 private:
  Spinning<std::mutex> mutex_;
  raft::Node node_;
  Transport& transport_;
};

}  // namespace underway::replica
