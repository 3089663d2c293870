// Sends messages to other members, through a bridge while the direct link is down, and is that
// bridge for the others. raft/routes.h decides. For the consensus thread.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/coding.h"
#include "raft/routes.h"
#include "replica/peer/transport.h"

namespace underway::replica {

// The first byte of a message on the control and entries lanes. An unknown one is skipped.
// The transport keeps kPackedTag for itself, and 3 is retired.
enum class Topic : uint8_t {
  kConsensus = 0,
  kGossip = 1,
  kRoster = 2,
  kLinks = 4,
  kForward = 5,        // To a bridge: the receiver, the lane, and a message.
  kForwarded = 6,      // From a bridge: the sender, and a message.
  kClockQuestion = 7,  // An id. See replica/clock_rounds.h.
  kClockAnswer = 8,    // That id, and the wall clock.
};

class Relay {
 public:
  using Receiver = std::function<void(const MemberId& from, Topic, const raft::Payload& body)>;

  Relay(const MemberId& self, Transport& transport, Receiver receiver)
      : routes_(self), transport_(transport), receiver_(std::move(receiver)) {}

  void SetMembers(const std::vector<raft::ConfigMember>& members) { routes_.SetMembers(members); }
  void Tick();
  raft::BrokenLinks BrokenLinks() const { return routes_.Broken(); }
  // The members that are reached through one of `bridges`.
  std::vector<MemberId> Behind(const std::vector<MemberId>& bridges) const;

  // As Transport::Send.
  template <class Encode>
  void Send(const MemberId& to, Topic topic, Lane lane, size_t bytes, Encode encode) {
    const MemberId* bridge = routes_.Bridge(to);
    std::string head = bridge != nullptr ? ForwardingHead(to, lane) : "";
    PutFixed(head, topic);
    transport_.Send(bridge != nullptr ? *bridge : to, lane, bytes,
                    [head = std::move(head), encode = std::move(encode)](std::string& out) {
                      out += head;
                      encode(out);
                    });
  }
  // Takes each message that the transport receives.
  void Receive(const MemberId& from, const raft::Payload& frame);

 private:
  static std::string ForwardingHead(const MemberId& to, Lane lane);

  raft::Routes routes_;
  Transport& transport_;
  const Receiver receiver_;
  std::map<MemberId, MemberId> logged_bridges_;
};

}  // namespace underway::replica
