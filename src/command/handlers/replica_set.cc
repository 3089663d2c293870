// The set's status and membership.
#include <algorithm>

#include "command/access/key_proof.h"
#include "command/handlers/member_documents.h"
#include "command/handlers/sources.h"
#include "command/service.h"
#include "job/engine.h"
#include "member/member.h"
#include "store/store.h"

namespace underway::command {
namespace {

using replica::State;

// As MongoDB numbers them.
int32_t StateNumber(State state) {
  switch (state) {
    case State::kPrimary:
      return 1;
    case State::kSecondary:
      return 2;
    case State::kRecovering:
      return 3;
    case State::kCopying:
      return 5;
    case State::kUnknown:
      return 8;
    case State::kRemoved:
      return 10;
  }
  UNREACHABLE();
}

void AddMember(Call& call, const replica::Status& status, const replica::MemberStatus& member) {
  bson::Builder& reply = call.reply();
  reply.Add("name", member.id).Add("health", member.reachable ? 1.0 : 0.0);
  reply.Add("state", StateNumber(member.state)).Add("stateStr", StateName(member.state));
  const bson::Timestamp applied{call.member().replica().ClusterTime(member.applied)};
  reply.Open("optime").Add("ts", applied).Add("t", status.term.number()).Close();
  reply.Add("optimeDate", bson::Date{call.service().topology().CurrentAsOf(member.applied)});
  reply.Add("appliedPosition", member.applied.number())
      .Add("durablePosition", member.durable.number())
      .Add("voter", member.voter);
  reply.Add("newestFormat", member.newest_format);
  if (!member.release.empty()) reply.Add("release", member.release);
  if (member.id == status.self) reply.Add("self", true);
}

void GetStatus(Call& call) {
  const replica::Status status = call.member().replica().status();
  bson::Builder& reply = call.reply();
  reply.Add("set", status.set_name).Add("setId", status.set_id);
  reply.Add("date", bson::Date{WallMillis()}).Add("myState", StateNumber(status.state));
  reply.Add("term", status.term.number())
      .Add("committed", status.committed.number())
      .Add("applied", status.applied.number());
  reply.Add("healthy", status.healthy);
  if (!status.note.empty()) reply.Add("note", status.note);
  if (const auto& progress = status.catch_up) {
    const bool copying = progress->phase == replica::CatchUpProgress::Phase::kCopying;
    reply.Open("catchUp").Add("phase", copying ? "copying" : "applying");
    reply.Add("percent", progress->percent);
    if (progress->seconds_left) reply.Add("secondsLeft", *progress->seconds_left);
    reply.Close();
  }
  if (!status.earlier_set_on.empty()) {
    reply.OpenArray("earlierSetOn");
    for (const MemberId& member : status.earlier_set_on) reply.Push(member);
    reply.Close();
  }
  reply.OpenArray("waitingFor");
  for (const MemberId& member : status.waiting_for) reply.Push(member);
  reply.Close().OpenArray("members");
  for (int32_t i = 0; i < std::ssize(status.members); ++i) {
    reply.PushOpen().Add("_id", i);
    AddMember(call, status, status.members[i]);
    reply.Close();
  }
  reply.Close();
}

void GetConfig(Call& call) { call.reply().Add("config", SetConfiguration(call).view()); }

// A force changes no tags and no priority above 0, so the request may only repeat or omit them.
void CheckForcedAsAsked(const replica::Status& status, const raft::ConfigMember& asked) {
  const auto known = std::ranges::find(status.members, asked.id, &replica::MemberStatus::id);
  const bool repeats = known != status.members.end() && known->placement == asked.placement;
  if (asked.placement.priority > 0 && (repeats || asked.placement == raft::Placement())) return;
  Fail(Code::kInvalidReplicaSetConfig,
       "a force makes every member a voter that can lead: give only the host of {}, and change its "
       "priority, votes or tags afterwards",
       asked.id);
}

// Members report a change of the catalog as soon as they have applied it.
constexpr std::chrono::seconds kEnforcersPatience{5};
constexpr std::chrono::milliseconds kEnforcersPoll{20};

// Whether members that have every unique index go, and too many stay that are still building one.
// While reports may be `awaited`, any that goes may turn out to have them all.
bool LeavesTooFewEnforcers(Call& call, const std::vector<MemberId>& members, bool awaited) {
  const std::shared_ptr<const store::Snapshot> snapshot = call.member().store().Current();
  if (!call.member().machine().RefusesDuplicates()) return false;
  const std::set<MemberId> enforcers = call.member().jobs().Enforcers(snapshot->catalog());
  size_t voters = 0, kept = 0;
  bool one_goes = false, one_lacks = false;
  for (const replica::MemberStatus& member : call.member().replica().status().members) {
    const bool enforces = enforcers.contains(member.id);
    if (std::ranges::count(members, member.id) == 0) {
      one_goes |= enforces || awaited;
    } else if (member.voter) {
      ++voters;
      kept += enforces ? 1 : 0;
      one_lacks |= member.reachable && !enforces;
    }
  }
  return one_goes && one_lacks && 2 * kept <= voters;
}

void Reconfig(Call& call) {
  const Arguments config("config", ToDocument(call.request().body.front()),
                         {"_id", "version", "term", "protocolVersion", "members", "settings"});
  const Arguments no_settings("config.settings", config.Document("settings"), {});
  replica::Replica& replica = call.member().replica();
  const replica::Status status = replica.status();
  if (ToString(config["_id"]) != status.set_name) {
    Fail(Code::kInvalidReplicaSetConfig, "this set is named '{}'", status.set_name);
  }
  raft::Config wanted;
  for (const bson::Element& member : ToArray(config["members"])) {
    wanted.members.push_back(ParseMember(ToDocument(member)));
  }
  const auto nothing = [](Call& /*call*/) {};
  if (call.arguments().Flag("force")) {
    RequireKeyProof(call);
    for (const raft::ConfigMember& member : wanted.members) CheckForcedAsAsked(status, member);
    return replica.Force(wanted.Ids(), call.AwaitSuccess(nothing));
  }
  if (replica.WritableTerm() == 0) throw NotPrimaryError();
  const uint64_t version = std::max<int64_t>(0, ToInteger(config["version"]));
  const bool awaited = Clock::now() < call.started() + kEnforcersPatience;
  if (LeavesTooFewEnforcers(call, wanted.Voters(), awaited)) {
    if (awaited) return call.WakeAt(Clock::now() + kEnforcersPoll, Reconfig);
    Fail(Code::kNewReplicaSetConfigurationIncompatible,
         "that would leave a unique index on no majority, and one crash could then stop inserts: "
         "wait until the other members have built it");
  }
  replica.ChangeMembership(std::move(wanted.members), call.AwaitSuccess(nothing), version);
}

// The lead comes back only by priority, or if the successor fails. The seconds delay the first.
void StepDown(Call& call) {
  constexpr int64_t kMostSeconds = 365 * 24 * 3600;
  replica::Replica& replica = call.member().replica();
  if (replica.WritableTerm() == 0) throw NotPrimaryError();
  std::optional<MemberId> target;
  if (call.arguments().Has("target")) target = ToString(call.arguments()["target"]);
  std::chrono::seconds waiver{0};
  if (const bson::Element seconds = call.request().body.front(); seconds.value.IsNumber()) {
    waiver = std::chrono::seconds(std::clamp<int64_t>(ToInteger(seconds), 0, kMostSeconds));
  }
  const auto stepped_down = [waiver](Call& call) {
    call.member().replica().WaivePriority(waiver);
    call.service().topology().Refresh();
  };
  replica.StepDown(target, call.AwaitSuccess(stepped_down),
                   call.arguments().Flag("force") ? replica::StepDownMode::kForced
                                                  : replica::StepDownMode::kIfReplaced);
}

void Initiate(Call& /*call*/) {
  Fail(Code::kAlreadyInitialized, "already initialized: members found their set from --members");
}

}  // namespace

bson::Document SetConfiguration(Call& call) {
  const replica::Status status = call.member().replica().status();
  bson::Builder config;
  config.Add("_id", status.set_name).Add("version", static_cast<int32_t>(status.config_version));
  config.Add("term", status.term.number()).Add("protocolVersion", int64_t{1}).OpenArray("members");
  for (int32_t i = 0; i < std::ssize(status.members); ++i) {
    AddMemberConfiguration(config.PushOpen().Add("_id", i), status.members[i]);
    config.Close();
  }
  return config.Close().Open("settings").Close().Finish();
}

std::vector<Command> SetCommands() {
  return {
      {"replSetGetStatus", GetStatus, Kind::kLocal, Need::kLogin, {}, "", kOnAdmin},
      {"replSetGetConfig", GetConfig, Kind::kLocal, Need::kLogin, {}, "", kOnAdmin},
      {"replSetInitiate", Initiate, Kind::kLocal, Need::kAdmin, {}, "", kOnAdmin},
      {"replSetReconfig",
       Reconfig,
       Kind::kLocal,
       Need::kAdmin,
       {"force", "keyProof"},
       "",
       kOnAdmin | kAudited | kChangesSet},
      {"replSetStepDown",
       StepDown,
       Kind::kLocal,
       Need::kAdmin,
       {"target", "force", "secondaryCatchUpPeriodSecs"},
       "",
       kOnAdmin | kAudited | kChangesSet},
  };
}

}  // namespace underway::command
