#include "replica/peer/relay.h"

#include "base/logging.h"

namespace underway::replica {

std::string Relay::ForwardingHead(const MemberId& to, Lane lane) {
  std::string head;
  PutFixed(head, Topic::kForward);
  PutBytes(head, to);
  PutFixed(head, lane);
  return head;
}

std::vector<MemberId> Relay::Behind(const std::vector<MemberId>& bridges) const {
  std::vector<MemberId> members = routes_.Others();
  std::erase_if(members, [&](const MemberId& member) {
    const MemberId* bridge = routes_.Bridge(member);
    return bridge == nullptr || !raft::Contains(bridges, *bridge);
  });
  return members;
}

void Relay::Tick() {
  const std::optional<raft::LinkReport> report = routes_.Tick();
  if (!report) return;
  std::string message;
  PutFixed(message, Topic::kLinks);
  message += raft::EncodeLinkReport(*report);
  for (const MemberId& other : routes_.Others()) {
    transport_.Send(other, Lane::kControl, message.size(),
                    [message](std::string& out) { out += message; });
    if (const MemberId* bridge = routes_.Bridge(other); bridge == nullptr) {
      if (logged_bridges_.erase(other) != 0) LogInfo("messages to {} go directly again", other);
    } else if (std::exchange(logged_bridges_[other], *bridge) != *bridge) {
      LogWarning("the link with {} is down, so messages go through {}", other, *bridge);
    }
  }
}

void Relay::Receive(const MemberId& from, const raft::Payload& frame) {
  Reader reader(frame.bytes());
  const auto topic = reader.Fixed<Topic>();
  if (topic == Topic::kLinks) {
    routes_.Hear(from, raft::DecodeLinkReport(reader.rest()));
  } else if (topic == Topic::kForward) {
    const MemberId to(reader.Bytes());
    const Lane lane = reader.Fixed<Lane>() == Lane::kEntries ? Lane::kEntries : Lane::kControl;
    if (!routes_.Forwards(to)) return;
    transport_.Send(to, lane, frame.size(),
                    [from, message = frame.Share(reader.rest())](std::string& out) {
                      PutFixed(out, Topic::kForwarded);
                      PutBytes(out, from);
                      out += message.bytes();
                    });
  } else if (topic == Topic::kForwarded) {
    const MemberId sender(reader.Bytes());
    const auto inner = reader.Fixed<Topic>();
    routes_.OnForwarded(sender, from);
    receiver_(sender, inner, frame.Share(reader.rest()));
  } else {
    receiver_(from, topic, frame.Share(reader.rest()));
  }
}

}  // namespace underway::replica
