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
constexpr size_t kLeastCandidatesInTurn = 2;  // One leads, and one can take over.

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

std::vector<MemberId> Leader::WorkingVoters(const Config& config) const {
  std::vector<MemberId> voters = config.Voters();
  std::erase_if(voters, [this](const MemberId& voter) {
    const Peer* peer = Find(voter);
    if (peer == nullptr) return node_.log.durable() < roll_call_ || node_.store.aside;
    return !CanLead(*peer) || FarBehind(*peer) || peer->progress().match.any < roll_call_ ||
           peer->progress().condition.aside;
  });
  return voters;
}

// Directly, or through a member of `config`.
bool Leader::Reaches(const MemberId& from, const MemberId& to, const Config& config) const {
  const auto linked = [this](const MemberId& one, const MemberId& other) {
    return !broken_links_.contains(std::minmax(one, other));
  };
  return linked(from, to) || std::ranges::any_of(config.Ids(), [&](const MemberId& bridge) {
           const Peer* peer = Find(bridge);
           const bool live = peer != nullptr ? peer->live() : bridge == node_.self();
           return live && linked(from, bridge) && linked(bridge, to);
         });
}

// Judges every requested change. A configuration counts once it is logged, so one that cannot
// commit could not be undone either. One that takes nothing away passes, since it may be a repair.
void Leader::CheckSetGoesOn(const Config& next) const {
  const Config& current = node_.config();
  const auto candidates_in = [this](const Config& config) {
    std::vector<MemberId> voters = WorkingVoters(config);
    std::erase_if(voters, [&](const MemberId& voter) { return config.PriorityOf(voter) == 0; });
    return voters;
  };
  const auto hides_leader = [this](const Config& config) {
    const ConfigMember* self = config.Find(node_.self());
    return self != nullptr && self->placement.hidden;
  };
  const auto holds_together = [&](const Config& config) {
    const std::vector<MemberId> working = WorkingVoters(config);
    return std::ranges::any_of(candidates_in(config), [&](const MemberId& candidate) {
      const size_t reached = std::ranges::count_if(
          working, [&](const MemberId& voter) { return Reaches(candidate, voter, config); });
      return reached >= MajorityOf(config.Voters().size());
    });
  };
  const std::vector<MemberId> voters = next.Voters(), working = WorkingVoters(next);
  const size_t candidates = candidates_in(next).size();
  const bool takes_vote = voters != current.Voters();
  const bool takes_candidate = candidates < candidates_in(current).size();
  const bool hides = hides_leader(next) && !hides_leader(current);

  if ((takes_vote && working.size() < MajorityOf(voters.size())) ||
      (candidates == 0 && (takes_vote || takes_candidate || hides))) {
    std::vector<MemberId> unable = voters;
    std::erase_if(unable, [&](const MemberId& voter) { return Contains(working, voter); });
    Fail(Code::kNodeNotFound,
         "that would stop the set, since too few of the remaining members work{}. Down or catching "
         "up: {}. Start or remove those first, or wait if they are migrating in place",
         candidates == 0 ? " and may lead" : "", fmt::join(unable, ", "));
  }
  if (!holds_together(next) && holds_together(current)) {
    std::vector<std::string> links;
    for (const auto& [one, other] : broken_links_) {
      if (Contains(working, one) && Contains(working, other)) {
        links.push_back(fmt::format("{} and {}", one, other));
      }
    }
    Fail(Code::kNodeNotFound,
         "that would stop the set, since too few of the remaining members reach each other. First "
         "mend the network between {}",
         fmt::join(links, ", and between "));
  }
  // Nobody forwards messages to a leader that has left, and it must still commit its removal.
  const size_t in_direct_reach = std::ranges::count_if(
      working, [&](const MemberId& voter) { return Reaches(node_.self(), voter, Config()); });
  if (next.Find(node_.self()) == nullptr && in_direct_reach < MajorityOf(voters.size())) {
    Fail(Code::kNodeNotFound,
         "that would stop the set, since the leader's links with some members are down. Mend the "
         "network, or have the leader step down first");
  }
  const auto is_aside = [&](const Peer* voter) {
    return voter->live() && voter->progress().condition.aside && next.IsVoter(voter->id());
  };
  if (takes_candidate && candidates < kLeastCandidatesInTurn &&
      (node_.store.aside || std::ranges::any_of(voters_, is_aside))) {
    Fail(Code::kNodeNotFound,
         "a member is migrating in place, so two others must be able to lead. Wait for its turn to "
         "end, or first give another member a priority above 0");
  }
}

Position Leader::ChangeMembership(const MembershipChange& change) {
  if (!MayChangeMembership()) {
    Fail(Code::kConfigurationInProgress,
         "an earlier change of membership or leadership has not finished; try again");
  }
  const Config next = ChangedConfig(ConfigWithReportedSeeds(), change);
  CheckSetGoesOn(next);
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

// After a restart `unique_since` is unknown, and the term's start stands for it.
Position Leader::IndexesDueAt() const {
  return std::max({node_.index().config_position(), node_.store.unique_since, term_start_});
}

// Otherwise a set could grow until one crash leaves no member that can take inserts.
bool Leader::Equipped(const Peer& joiner) const {
  return joiner.progress().equipped_at >= IndexesDueAt();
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
    // One without a vote holds up no upgrade if it is away, or gets no entries as it is.
    const ConfigMember* member = current.Find(peer.id());
    const bool is_away =
        !peer.live() && node_.now > elected_at_ + 2 * node_.limits().election_ticks;
    const bool is_left_behind = peer.profile().set_version != 0 && !peer.ReadsSetVersion();
    if (member != nullptr && member->voting == VotingRole::kLearner && (is_away || is_left_behind))
      continue;
    common = std::min(common, peer.profile().set_version);
  }
  // A member that reads less is refused, so the set need not wait to hear from it.
  common = std::max(common, std::min(node_.options.set_version, kLeastSetVersion));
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
