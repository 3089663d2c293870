// How a leader changes the membership and hands its role over.
#include <algorithm>

#include "base/error.h"
#include "raft/leader.h"
#include "raft/membership.h"

namespace underway::raft {
namespace {

// How long a removed member is still sent the log, so that it learns of its removal.
constexpr uint64_t kFarewellTicks = 100;

}  // namespace

Position Leader::LogConfig(const Config& config) {
  MatchPeersToConfig(config);
  config_logged_at_ = context_.now;
  return Log(EntryKind::kConfig, Payload(EncodeConfig(config)));
}

void Leader::MatchPeersToConfig(const Config& config) {
  voters_.clear();
  self_votes_ = config.IsVoter(context_.self());
  for (const ConfigMember& member : config.members) {
    if (member.id == context_.self()) continue;
    const Peer* peer = Find(member.id);
    if (peer == nullptr) peer = &peers_.emplace_back(context_, member.id);
    if (member.seat == Seat::kVoter) voters_.push_back(peer);
  }
}

void Leader::ForgetRemovedPeers() {
  const bool overdue = context_.now - config_logged_at_ > kFarewellTicks;
  std::erase_if(peers_, [&](const Peer& peer) {
    return context_.config().Find(peer.id()) == nullptr &&
           (overdue || peer.standing().applied >= context_.index().config_position());
  });
}

bool Leader::MayChangeMembership() const {
  return context_.config_committed() && context_.commit >= term_start_ && !handover_;
}

Config Leader::ConfigWithReportedSeeds() const {
  Config config = context_.config();
  for (ConfigMember& member : config.members) {
    if (member.id == context_.self()) {
      member.seeds = context_.options.seeds;
    } else if (const Profile& profile = Find(member.id)->profile(); !profile.seeds.empty()) {
      member.seeds = profile.seeds;
    }
  }
  return config;
}

Position Leader::ChangeMembership(const MembershipChange& change) {
  if (!MayChangeMembership()) {
    Fail(Code::kConfigurationInProgress,
         "an earlier change of membership or leadership has not finished; try again");
  }
  return LogConfig(ChangedConfig(ConfigWithReportedSeeds(), change));
}

MemberId Leader::VoterUnawareOfJoiners() const {
  if (!PromotionRaisesBound(context_.config())) return {};
  const Position seated = std::max(context_.index().config_position(), term_start_);
  MemberId unaware = context_.log.durable() < seated ? context_.self() : MemberId{};
  for (const Peer* voter : voters_) {
    if (voter->standing().match.any >= seated) continue;
    if (unaware.empty() || !voter->live()) unaware = voter->id();
  }
  return unaware;
}

void Leader::PromoteJoiners() {
  if (!MayChangeMembership() || !VoterUnawareOfJoiners().empty()) return;
  for (const ConfigMember& member : context_.config().members) {
    const Peer* peer = member.seat == Seat::kJoining ? Find(member.id) : nullptr;
    if (peer == nullptr || !peer->live() || peer->standing().installing ||
        context_.objections.contains(member.id) ||
        peer->standing().match.verified < context_.index().config_position()) {
      continue;
    }
    const Config promoted = PromotedConfig(ConfigWithReportedSeeds(), member.id);
    if (SeedsProblem(promoted)) continue;
    LogConfig(promoted);
    return;
  }
}

std::string Leader::PromotionProblem(const MemberId& joiner) const {
  if (context_.objections.contains(joiner)) return context_.objections.at(joiner);
  return SeedsProblem(PromotedConfig(ConfigWithReportedSeeds(), joiner)).value_or("");
}

bool Leader::DiskStalled() const {
  if (voters_.empty()) return false;
  const uint64_t stalled = context_.log.StalledTicks(context_.now);
  const uint64_t limit = context_.limits().stall_ticks;
  const bool others_do_better = context_.commit > context_.log.durable();
  return stalled >= (others_do_better ? limit : 5 * limit);
}

bool Leader::CanLead(const Peer& peer) const {
  return peer.live() && peer.standing().verified && !peer.standing().installing &&
         std::ranges::count(voters_, &peer) > 0;
}

void Leader::TransferLeadership(const MemberId& target) {
  if (target == context_.self()) return;
  const bool possible = std::ranges::any_of(peers_, [&](const Peer& peer) {
    return CanLead(peer) && (target.empty() || peer.id() == target);
  });
  if (!possible) {
    Fail(Code::kNodeNotFound, "cannot hand leadership over: {} a reachable, verified voter",
         target.empty() ? "no other member is" : target + " is not");
  }
  if (handover_) return;
  handover_ = {target, context_.now + uint64_t{2} * context_.limits().election_ticks};
}

// Waits until everything proposed has committed, so that no write in flight is left in doubt.
void Leader::ContinueHandover() {
  const Position last = context_.log.last();
  if (context_.commit < last || context_.now < handover_->ask_at) return;
  const Peer* best = nullptr;
  for (const Peer& peer : peers_) {
    if (!CanLead(peer) || peer.standing().match.any < last) continue;
    if (!handover_->target.empty() && peer.id() != handover_->target) continue;
    if (best == nullptr || peer.standing().applied > best->standing().applied) best = &peer;
  }
  if (best == nullptr) return;
  handover_->ask_at = context_.now + kRetryTicks;
  context_.Send(best->id(), TimeoutNow{});
}

}  // namespace underway::raft
