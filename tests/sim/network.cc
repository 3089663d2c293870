#include "sim/network.h"

#include <fmt/format.h>

#include "raft/quorum.h"
#include "sim/member.h"
#include "sim/process.h"
#include "sim/world.h"

namespace underway::sim {
namespace {

constexpr uint64_t kEncodedPercent = 10;  // The rest skip the codec, for speed.
constexpr Micros kLongestDelay = 3 * kSecond;

raft::Message ThroughCodec(const raft::Message& message) {
  std::string bytes;
  raft::EncodeMessage(message, bytes);
  return raft::DecodeMessage(raft::Payload(std::move(bytes)));
}

std::string Show(const raft::Message& message) {
  using namespace raft;
  const std::string body = std::visit(
      Overloaded{
          [](const VoteRequest& m) {
            return fmt::format("vote? pre={} term={} last={}", m.pre_vote, m.term.number(),
                               m.last.position);
          },
          [](const VoteReply& m) {
            return fmt::format("vote pre={} term={} granted={}", m.pre_vote, m.term.number(),
                               m.granted);
          },
          [](const Append& m) {
            return fmt::format("append {}+{} commit={}", m.previous.position, m.entries.size(),
                               m.commit);
          },
          [](const AppendReply& m) { return fmt::format("appended durable={}", m.durable); },
          [](const AppendRefusal& m) { return fmt::format("refused hint={}", m.hint.position); },
          [](const Heartbeat& m) { return fmt::format("heartbeat round={}", m.round); },
          [](const HeartbeatReply& m) { return fmt::format("alive round={}", m.round); },
          [&](const auto&) { return fmt::format("kind {}", message.body.index()); },
      },
      message.body);
  const Sender& sender = message.sender;
  return fmt::format("term={} nonce={:x} verified={} empty={}: {}", sender.term.number(),
                     sender.nonce & 0xffff, sender.verified, sender.empty_log, body);
}

}  // namespace

Micros Network::Now() const { return world_.scheduler.now(); }

bool Network::Reaches(size_t from, size_t to) const {
  return sides_[from] == sides_[to] && links_[from][to].cut_until <= Now();
}

bool Network::Drops(size_t from, size_t to) const {
  return sides_[from] != sides_[to] || (!Reaches(from, to) && !links_[from][to].holding);
}

void Network::Send(size_t from, raft::Outgoing outgoing) {
  const MemberId* bridge = world_.members[from]->process()->routes().Bridge(outgoing.to);
  const size_t to = world_.Named(bridge != nullptr ? *bridge : outgoing.to).number();
  Hop(from, from, to, std::move(outgoing));
}

void Network::Report(size_t from, const MemberId& to, const raft::LinkReport& report) {
  Member& receiver = world_.Named(to);
  if (!Reaches(from, receiver.number()) || world_.random.Percent(weather_.loss_percent)) return;
  receiver.After(world_.random.In(50, weather_.latency), [this, from, &receiver, report] {
    if (Process* process = receiver.process()) {
      process->routes().Hear(world_.members[from]->id(), report);
    }
  });
}

void Network::SendRoster(size_t from, const raft::Config& config) {
  const std::vector<MemberId> voters = config.Voters();
  for (const raft::ConfigMember& listed : config.members) {
    Member& receiver = world_.Named(listed.id);
    if (receiver.running() == nullptr || !Reaches(from, receiver.number())) continue;
    const size_t named = std::ranges::count_if(
        voters, [&](const MemberId& id) { return world_.Named(id).number() < receiver.named; });
    receiver.running()->node().OnRoster(world_.members[from]->id(), config.set_id,
                                        named >= raft::MajorityOf(voters.size()));
  }
}

void Network::Hop(size_t origin, size_t from, size_t to, raft::Outgoing outgoing) {
  Member& receiver = *world_.members[to];
  Random& random = world_.random;
  if (Drops(from, to)) return;
  const auto* append = std::get_if<raft::Append>(&outgoing.message.body);
  const bool large = append != nullptr && !append->entries.empty();
  if (large && Now() < links_[from][to].loses_entries_until) return;
  if (random.Percent(weather_.loss_percent)) return receiver.Suffer(Fault::kLoss);
  if (random.Percent(kEncodedPercent)) outgoing.message = ThroughCodec(outgoing.message);
  if (random.Percent(weather_.repeat_percent)) Carry(origin, from, to, outgoing);
  Carry(origin, from, to, std::move(outgoing));
}

void Network::Carry(size_t origin, size_t from, size_t to, raft::Outgoing outgoing) {
  const raft::Message& message = outgoing.message;
  Link& link = links_[from][to];
  Member& receiver = *world_.members[to];
  Micros at = std::max(Now(), link.cut_until) + world_.random.In(50, weather_.latency);
  if (world_.random.Percent(weather_.straggler_percent)) {
    at += world_.random.Below(kLongestDelay);
    receiver.Suffer(Fault::kDelay);
  } else {
    if (raft::IsBulk(message)) at = link.last_append_at = std::max(at, link.last_append_at);
    if (at < link.last_arrival) receiver.Suffer(Fault::kReorder);
    link.last_arrival = std::max(link.last_arrival, at);
  }
  const MemberId& sender = world_.members[from]->id();
  if (world_.tracing) {
    world_.Trace("  {}>{} in {}us {}", sender, receiver.id(), at - Now(), Show(message));
  }
  world_.scheduler.After(at - Now(), [this, origin, to, outgoing = std::move(outgoing)]() mutable {
    Arrive(origin, to, std::move(outgoing));
  });
}

void Network::Arrive(size_t origin, size_t at, raft::Outgoing outgoing) {
  Member& member = *world_.members[at];
  const size_t to = world_.Named(outgoing.to).number();
  if (at == to) return member.Receive(world_.members[origin]->id(), std::move(outgoing.message));
  if (member.running() == nullptr || !member.running()->routes().Forwards(outgoing.to)) return;
  world_.coverage.Count(Outcome::kForwarded);
  Hop(origin, at, to, std::move(outgoing));
}

void Network::Cut(size_t from, size_t to, Micros duration, bool holding) {
  Link& link = links_[from][to];
  link.cut_until = std::max(link.cut_until, Now() + duration);
  link.holding = holding;
}

void Network::LoseEntriesFrom(size_t member, Micros duration) {
  for (Link& link : links_[member]) link.loses_entries_until = Now() + duration;
}

void Network::LoseEntriesBetween(size_t one, size_t other, Micros duration) {
  links_[one][other].loses_entries_until = Now() + duration;
  links_[other][one].loses_entries_until = Now() + duration;
}

void Network::Heal() {
  links_ = {};
  sides_ = {};
  weather_ = {.latency = weather_.latency};
}

}  // namespace underway::sim
