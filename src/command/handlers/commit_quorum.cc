#include "command/handlers/commit_quorum.h"

#include <algorithm>

#include "command/handlers/sources.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "job/engine.h"
#include "member/member.h"
#include "store/store.h"

namespace underway::command {
namespace {

constexpr Code kUnsatisfiableCommitQuorum{278};
constexpr auto kPollInterval = std::chrono::milliseconds(10);
constexpr auto kAnswerInterval = std::chrono::milliseconds(50);
constexpr auto kAnswerPatience = std::chrono::seconds(30);

int64_t Voters(Call& call) {
  return std::ranges::count_if(call.member().replica().status().members,
                               &replica::MemberStatus::voter);
}

void AwaitAnswers(Call& call, const std::vector<catalog::JobId>& jobs, const Call::Step& next,
                  Deadline give_up) {
  const std::shared_ptr<const store::Snapshot> snapshot = call.member().store().Current();
  job::Engine& engine = call.member().jobs();
  bool logged = true;
  for (const catalog::JobId id : jobs) {
    const catalog::Job* job = snapshot->catalog().FindJob(id);
    if (job == nullptr || !job->unanswered || job->state == catalog::JobState::kAborted) continue;
    engine.LogAnswer(id);
    logged = false;
  }
  if (logged) {
    for (const catalog::JobId id : jobs) engine.open_builds().NoteAnswered(id);
    return next(call);
  }
  if (Clock::now() > give_up) {
    Fail(Code::kInterruptedDueToReplStateChange,
         "no leader has recorded this answer; the replacement stands, and asking again joins it");
  }
  call.WakeAt(Clock::now() + kAnswerInterval,
              [=](Call& call) { AwaitAnswers(call, jobs, next, give_up); });
}

}  // namespace

void AnswerBuilds(Call& call, const std::vector<catalog::JobId>& jobs, const Call::Step& next) {
  AwaitAnswers(call, jobs, next, Clock::now() + kAnswerPatience);
}

int64_t ParseCommitQuorum(Call& call) {
  const Arguments& arguments = call.arguments();
  if (!arguments.Has("commitQuorum")) return 0;
  const int64_t voters = Voters(call);
  int64_t members = voters;
  if (const bson::Value quorum = arguments["commitQuorum"].value; !quorum.is(bson::Type::kString)) {
    members = *arguments.Count("commitQuorum");
  } else if (quorum.AsString() == "majority") {
    members = 0;
  } else if (quorum.AsString() != "votingMembers") {
    Fail(kUnsatisfiableCommitQuorum, "commitQuorum is a number, majority or votingMembers");
  }
  if (members > voters) {
    Fail(kUnsatisfiableCommitQuorum, "commitQuorum is more than the set's {} members", voters);
  }
  if (members <= voters / 2 + 1) return 0;
  return members;
}

void AwaitCommitQuorum(Call& call, std::vector<catalog::JobId> jobs, int64_t asked) {
  const auto is_met = [&](catalog::JobId job) {
    const int64_t wanted = call.service().commit_quorums().Get(job, asked, call.started());
    // Removing a member that is gone for good ends the wait for it.
    return wanted == 0 ||
           call.member().jobs().CountReady(job, call.started()) >= std::min(wanted, Voters(call));
  };
  if (std::ranges::all_of(jobs, is_met)) {
    return AnswerBuilds(call, jobs, [](Call& call) { AwaitWriteConcern(call); });
  }
  if (call.member().replica().WritableTerm() == 0) {
    Fail(
        Code::kInterruptedDueToReplStateChange,
        "this member no longer leads; the indexes are committed, and asking again{} waits for them",
        call.arguments().Flag("replace") ? " without replace" : "");
  }
  call.WakeAt(Clock::now() + kPollInterval,
              [jobs, asked](Call& call) { AwaitCommitQuorum(call, jobs, asked); });
}

void CommitQuorums::Set(catalog::JobId job, int64_t members) {
  const std::lock_guard lock(mutex_);
  if (set_.size() == catalog::kMaxCollections) set_.erase(set_.begin());
  set_[job] = {members, Clock::now()};
}

int64_t CommitQuorums::Get(catalog::JobId job, int64_t asked, Clock::time_point since) const {
  const std::lock_guard lock(mutex_);
  const auto found = set_.find(job);
  return found != set_.end() && found->second.second > since ? found->second.first : asked;
}

}  // namespace underway::command
