// How a leader changes the configuration.
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "raft/leader.h"
#include "raft/membership.h"

namespace underway::raft {
namespace {

// How long a removed member is still sent the log, so that it learns of its removal.
constexpr uint64_t kFarewellTicks = 100;

}  // namespace

Position Leader::LogConfig(Config config) {
  config.history_id = HistoryId(config.set_version);
  MatchPeersToConfig(config);
  config_logged_at_ = node_.now;
  return Log(EntryKind::kConfig, Payload(EncodeConfig(config)));
}

void Leader::MatchPeersToConfig(const Config& config) {
  voters_.clear();
  self_votes_ = config.IsVoter(node_.self());
  for (const ConfigMember& member : config.members) {
    if (member.id == node_.self()) continue;
    const Peer* peer = Find(member.id);
    if (peer == nullptr) peer = &peers_.emplace_back(node_, member.id);
    if (member.voting == VotingRole::kVoter) voters_.push_back(peer);
  }
}

void Leader::ForgetRemovedPeers() {
  const bool overdue = node_.now - config_logged_at_ > kFarewellTicks;
  std::erase_if(peers_, [&](const Peer& peer) {
    return node_.config().Find(peer.id()) == nullptr &&
           (overdue || peer.progress().applied >= node_.index().config_position());
  });
}

bool Leader::MayChangeMembership() const {
  return node_.config_committed() && node_.commit >= term_start_ && !handover_;
}

Config Leader::ConfigWithReportedSeeds() const {
  Config config = node_.config();
  for (ConfigMember& member : config.members) {
    if (member.id == node_.self()) {
      member.seeds = node_.options.seeds;
    } else if (const Profile& profile = Find(member.id)->profile(); !profile.seeds.empty()) {
      member.seeds = profile.seeds;
    }
  }
  return config;
}

// Whether writes might have to wait, if the majority came to need it.
bool Leader::FarBehind(const Peer& peer) const {
  return peer.progress().applied < std::min(node_.store.recent_from, MajorityApplied());
}

// A configuration counts once it is logged, so one that cannot commit could not be undone either.
void Leader::CheckQuorumRemains(const Config& next) const {
  const std::vector<MemberId> voters = next.Voters();
  std::vector<MemberId> unable;
  for (const MemberId& voter : voters) {
    const Peer* peer = Find(voter);
    const bool works = peer == nullptr ? node_.log.durable() >= roll_call_
                                       : CanLead(*peer) && !FarBehind(*peer) &&
                                             peer->progress().match.any >= roll_call_;
    const bool aside = peer == nullptr ? node_.store.aside : peer->progress().condition.aside;
    if (!works || aside) unable.push_back(voter);
  }
  const bool one_can_lead = std::ranges::any_of(voters, [&](const MemberId& voter) {
    return next.PriorityOf(voter) > 0 && !Contains(unable, voter);
  });
  if (one_can_lead && voters.size() - unable.size() >= MajorityOf(voters.size())) return;
  Fail(Code::kNodeNotFound,
       "that would stop the set, since too few of the remaining members work. Down or catching "
       "up: {}. Start or remove those first, or wait if they are migrating in place",
       fmt::join(unable, ", "));
}

Position Leader::ChangeMembership(const MembershipChange& change) {
  if (!MayChangeMembership()) {
    Fail(Code::kConfigurationInProgress,
         "an earlier change of membership or leadership has not finished; try again");
  }
  const Config next = ChangedConfig(ConfigWithReportedSeeds(), change);
  if (next.Voters() != node_.config().Voters()) CheckQuorumRemains(next);
  return LogConfig(next);
}

MemberId Leader::VoterUnawareOfJoiners() const {
  if (!PromotionRaisesBound(node_.config())) return {};
  const Position configured_at = std::max(node_.index().config_position(), term_start_);
  MemberId unaware = node_.log.durable() < configured_at ? node_.self() : MemberId{};
  for (const Peer* voter : voters_) {
    if (voter->progress().match.any >= configured_at) continue;
    if (unaware.empty() || !voter->live()) unaware = voter->id();
  }
  return unaware;
}

// Otherwise a set could grow until one crash leaves no member that can take inserts.
bool Leader::Equipped(const Peer& joiner) const {
  return joiner.progress().equipped_at >= node_.index().config_position();
}

void Leader::PromoteJoiners() {
  if (!MayChangeMembership() || !VoterUnawareOfJoiners().empty()) return;
  for (const ConfigMember& member : node_.config().members) {
    const Peer* peer = member.voting == VotingRole::kJoining ? Find(member.id) : nullptr;
    if (peer == nullptr || !peer->live() || peer->progress().installing ||
        !peer->ReadsSetVersion() || !Equipped(*peer) || FarBehind(*peer) ||
        peer->progress().match.verified < node_.index().config_position()) {
      continue;
    }
    if (Contains(node_.store.joiners_without_room, member.id)) continue;
    const Config promoted = PromotedConfig(ConfigWithReportedSeeds(), member.id);
    if (SeedsProblem(promoted)) continue;
    LogConfig(promoted);
    return;
  }
}

std::string Leader::PromotionProblem(const MemberId& joiner) const {
  if (const Peer& peer = *Find(joiner);
      peer.profile().set_version != 0 && !peer.ReadsSetVersion()) {
    return joiner +
           " runs an older release than the rest of the set, so it gets no vote: upgrade it or "
           "remove it";
  }
  return SeedsProblem(PromotedConfig(ConfigWithReportedSeeds(), joiner)).value_or("");
}

// The members stay the same, so the configuration keeps the version that drivers and operators see.
void Leader::RaiseSetVersion() {
  const Config& current = node_.config();
  int common = node_.options.set_version;
  if (current.set_version >= common || !MayChangeMembership()) return;
  for (const Peer& peer : peers_) {
    // One without a vote holds up no upgrade. It gets no entries until it has followed.
    const ConfigMember* member = current.Find(peer.id());
    if (member != nullptr && member->voting == VotingRole::kLearner) continue;
    common = std::min(common, peer.profile().set_version);
  }
  common = std::max(common, kSetVersion6);  // A member that reads less is refused.
  if (common <= current.set_version) return;
  Config raised = current;
  raised.set_version = common;
  raised.forced = false;
  const bool just_founded = current.version == 1 && node_.index().config_position() == term_start_;
  const bool recorded_boots = node_.records_boots();
  LogConfig(raised);
  if (node_.records_boots() && !recorded_boots && !just_founded) RecordCurrentBoots();
}

// A later leader can judge a dead member only by what is logged. A joiner's promotion logs it
// anyway, and would have to wait for every voter to hold this entry.
void Leader::RecordSeeds() {
  const Config& current = node_.config();
  if (!MayChangeMembership()) return;
  if (current.EventualVoters() != current.Voters()) return;
  Config reported = ConfigWithReportedSeeds();
  if (reported == current) return;
  reported.forced = false;
  LogConfig(reported);
}

}  // namespace underway::raft
