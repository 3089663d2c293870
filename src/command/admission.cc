#include "command/admission.h"

#include <algorithm>

#include "apply/applier.h"
#include "base/coding.h"
#include "command/access/audit.h"
#include "command/access/trusted_collections.h"
#include "command/access/users.h"
#include "command/cursors/change_streams.h"
#include "command/early_read.h"
#include "command/fetch_first.h"
#include "command/handlers/mirroring.h"
#include "command/service.h"
#include "command/transactions.h"
#include "member/member.h"
#include "write/sessions/shared_numbers.h"
#include "write/transactions/transactions.h"
#include "write/writer.h"

namespace underway::command {
namespace {

// A follower that lacks the client's time this long asks the leader whether that time exists.
constexpr auto kFollowerWait = std::chrono::seconds(1);
constexpr std::chrono::seconds kElectionWait{10};
constexpr std::chrono::milliseconds kElectionPoll{5};
constexpr size_t kMostScannedBytes = 64 << 10;
// A driver closes a connection before it retries what that carried, but the news may come later.
constexpr std::chrono::seconds kCloseWait{1};
constexpr std::chrono::milliseconds kClosePoll{10};

void Authorize(const Call& call) {
  const std::string_view database = call.request().database;
  // Anyone can make a pass, so it needs the right to lift its block.
  if (!PassOf(call.request()).empty()) call.Require(auth::Level::kAdmin, auth::kAdminDatabase);
  // Its snapshot is pinned before its handler can say which right it needs.
  const bool pins = call.request().command->kind == Kind::kRead &&
                    (call.request().snapshot_read || call.request().in_transaction);
  switch (call.request().command->need) {
    case Need::kNothing:
      return;
    case Need::kLogin:
      return call.Require(pins ? auth::Level::kRead : auth::Level::kNone, database);
    case Need::kMonitor:
      return call.Require(auth::Level::kMonitor, database);
    case Need::kRead:
      return call.Require(auth::Level::kRead, database);
    case Need::kEdit:
      return call.Require(auth::Level::kEdit, database);
    case Need::kWrite:
      return call.Require(auth::Level::kWrite, database);
    case Need::kArchive:
      return call.Require(auth::Level::kArchive, database);
    case Need::kAdmin:
      return call.Require(auth::Level::kAdmin, database);
  }
}

void Read(Call& call) {
  // It reads no snapshot, and it waits, which a handler that may run again in a pool cannot.
  if (OpensChangeStream(call.request())) return OpenChangeStream(call);
  if (call.request().in_transaction) {
    call.set_snapshot(call.member().writer().transactions().Read(TransactionOf(call)));
  } else if (call.request().snapshot_read) {
    return ReadAtSnapshot(call);
  } else if (const Position position = call.request().at_position; position != 0) {
    auto pinned = call.member().applier().Pinned(position);
    if (!pinned) Fail(Code::kSnapshotTooOld, "no snapshot is pinned at position {}", position);
    call.set_snapshot(std::move(pinned));
  }
  call.Execute();
}

// After the round this member has every time that any member gave out before it.
void ReadConfirmed(Call& call, uint64_t wanted_time) {
  CheckClusterTime(call, wanted_time, call.snapshot()->position());
  Read(call);
}

void ReadAsLeader(Call& call, uint64_t wanted_time) {
  call.member().replica().LeaderRead(
      call.AwaitSuccess([wanted_time](Call& call) { ReadConfirmed(call, wanted_time); }));
}

// Whether only the leader can tell what the client may have seen. A member without one cannot tell
// a direct client from one with an old view of the set, so it gives old data only on request.
bool MustAskLeader(Call& call) {
  const Request& request = call.request();
  const bool names_snapshot = request.at_cluster_time != 0 || request.at_position != 0;
  if (!call.client().driver.hides_cluster_time || names_snapshot || request.available) return false;
  // Even an afterClusterTime proves nothing: the driver leaves an old one in later reads.
  if (call.service().topology().Current()->advertised()) return true;
  if (!call.member().replica().status().leader.empty()) return true;
  Fail(Code::kNotPrimaryOrSecondary,
       "this member has no leader, and its data may be old. To read that data, add "
       "directConnection=true&readConcernLevel=available to the URI");
}

// A driver retries a read once and at once, so an election must be waited out here.
void AskLeader(Call& call, uint64_t wanted_time) {
  call.member().replica().LeaderRead(
      call.Await<std::optional<Error>>([wanted_time](Call& call, const auto& error) {
        if (!error) return ReadConfirmed(call, wanted_time);
        const Clock::time_point now = Clock::now();
        if (error->code() != Code::kInterruptedDueToReplStateChange ||
            !call.service().topology().Current()->advertised() ||
            now > call.started() + kElectionWait) {
          throw Error(*error);
        }
        call.WakeAt(now + kElectionPoll,
                    [wanted_time](Call& call) { AskLeader(call, wanted_time); });
      }));
}

// The position of a later second is not known until that second is applied.
void ReadOnceApplied(Call& call, uint64_t time, Deadline deadline) {
  replica::Replica& replica = call.member().replica();
  const Position applied = replica.applied();
  const Position wanted = std::max(replica.PositionAt(time), call.request().at_position);
  if (applied >= wanted) return Read(call);
  if (Clock::now() >= deadline) return ReadAsLeader(call, time);
  const EarlyRead early = JudgeEarlyRead(call, time);
  if (early.allowed) return Read(call);
  const bool later = time >> kSecondsShift > replica.ClusterTime(applied) >> kSecondsShift;
  Done again = call.Await<std::optional<Error>>([=](Call& call, const auto& error) {
    error ? ReadAsLeader(call, time) : ReadOnceApplied(call, time, deadline);
  });
  if (early.known_up_to == 0) {
    return replica.AwaitApplied(later ? applied + 1 : wanted, deadline, std::move(again));
  }
  const Position next = early.known_up_to + 1;
  replica.AwaitHanded(later ? next : std::max(next, wanted), deadline, std::move(again));
}

void ReadAsFollower(Call& call) {
  const Request& request = call.request();
  const uint64_t time =
      std::max({request.after_cluster_time, request.at_cluster_time, request.gossiped_time});
  if (MustAskLeader(call)) return AskLeader(call, time);
  ReadOnceApplied(call, time, call.started() + kFollowerWait);
}

void AdmitRead(Call& call) {
  const Request& request = call.request();
  const replica::Replica& replica = call.member().replica();
  if ((request.command->traits & kWhileRecovering) != 0) {
    const bool led = replica.CanRead() && !replica.status().leader.empty();
    return led ? ReadAsLeader(call, request.after_cluster_time) : call.Execute();
  }
  if (!replica.CanRead()) {
    Fail(Code::kNotPrimaryOrSecondary, "this member is recovering, or is not in the set");
  }
  if (request.linearizable || request.in_transaction)
    return ReadAsLeader(call, request.after_cluster_time);
  if (request.read_preference == ReadPreference::kAnyMember) return ReadAsFollower(call);
  if (replica.WritableTerm() == 0) {
    if (request.command->kind == Kind::kInspect) return ReadAsFollower(call);
    if (request.read_preference == ReadPreference::kPrimary) {
      Fail(Code::kNotPrimaryNoSecondaryOk, "not primary and secondaryOk=false");
    }
  }
  ReadAsLeader(call, request.after_cluster_time);
}

// An updateMany has no txnNumber, and PyMongo gives none to a write that was waiting for a
// connection when it heard of a new leader. A driver sends such a write again only if it is told
// that nothing has run. Closing the connection instead would fail PyMongo's waiting bulk writes at
// check-out, and it then skips parts of them. Call it only to refuse a request of which nothing has
// run.
void AskToResendIfUnnumbered(Call& call) {
  const Request& request = call.request();
  Driver& driver = call.client().driver;
  if ((driver.pymongo == Driver::PyMongo::kPooled || driver.asks_for_backpressure) &&
      !request.txn_number && !request.session.empty() && request.command->kind == Kind::kWrite) {
    if (call.service().topology().JustDeposed(driver.informed)) call.AskToResend();
    driver.informed = Clock::now();
  }
}

// Such a refusal says that nothing was done, which is unknown of a commit that is sent again.
void CheckWriteConcern(Call& call) {
  const int64_t wanted = call.request().write_members;
  if (wanted > 1 && wanted > std::ssize(call.service().topology().Current()->status.members) &&
      (!call.request().in_transaction ||
       call.member().writer().transactions().AwaitsCommit(TransactionOf(call)))) {
    Fail(Code::kUnsatisfiableWriteConcern, "the set has fewer than {} members", wanted);
  }
}

// Keeps a handover from cutting short a write that the driver would not retry. False if that is too
// late, so that the write must wait unrun.
bool HoldsOffHandover(Call& call) {
  replica::HandoverNotice& notice = call.member().replica().handover_notice();
  if (call.client().driver.needs_long_notice) notice.NoteOldDriver(call.started());
  if (call.request().txn_number) return true;
  replica::HandoverNotice::Hold hold = notice.Prolong(call.started());
  if (!hold) return false;
  call.Keep(std::move(hold));
  return true;
}

// Whether it seems to need a date. Asking first only keeps it on its network thread: a write that
// is missed here, as for its validator, asks when it meets the need.
bool MentionsTime(const Request& request) {
  if (request.command->kind != Kind::kWrite || request.command->name == "insert") return false;
  size_t left = kMostScannedBytes;
  const auto mentions = [&left](bson::View document) {
    const std::string_view bytes = document.bytes().substr(0, left);
    left -= bytes.size();
    return bytes.find("$currentDate") != bytes.npos || bytes.find("$$NOW") != bytes.npos;
  };
  for (const bson::View statement : request.batch) {
    if (mentions(statement)) return true;
    if (left == 0) return false;
  }
  return mentions(request.body);
}

void RequireLead(Call& call) {
  if (call.member().replica().WritableTerm() != 0) return;
  AskToResendIfUnnumbered(call);
  throw NotPrimaryError();
}

// The leader evaluates a write after all earlier ones, or at its transaction's snapshot, so it need
// not wait for a cluster time.
void AdmitWrite(Call& call) {
  RequireLead(call);
  // The size of its reply shows only when it is too late to refuse it.
  if (call.service().server().shared().FarOverBudget() && call.acknowledged() &&
      call.request().command->name == "findAndModify") {
    throw wire::NoRoomError();
  }
  if (!HoldsOffHandover(call)) return call.WakeAt(Clock::now() + kElectionPoll, AdmitWrite);
  CheckWriteConcern(call);
  MentionsTime(call.request()) ? AwaitTime(call, &Call::Execute) : call.Execute();
}

// A change looks names up in this member's snapshot, and may answer from that alone. A deposed
// leader would deny what its successor has made.
void AdmitChange(Call& call) {
  if (call.member().replica().WritableTerm() == 0) {
    if (call.request().command->name != "aggregate") throw NotPrimaryError();
    Fail(Code::kNotWritablePrimary,
         "not primary: $out and $merge need the read preference primary");
  }
  call.member().replica().LeaderRead(call.AwaitSuccess(AdmitWrite));
}

// A change is judged when it is logged, and a backup without a leader takes the key. The status
// must answer through any outage.
bool NeedsCurrentUsers(const Call& call) {
  const Command& command = *call.request().command;
  if ((command.traits & kWhileRecovering) != 0 || call.user() == nullptr) return false;
  if (command.kind == Kind::kLocal && (command.traits & kOnOperations) != 0) return true;
  return (command.kind == Kind::kRead || command.kind == Kind::kInspect ||
          command.name == "getMore") &&
         auth::User::Id(call.user()->database, call.user()->name) != member::Users::kKeyHolder;
}

void AdmitByKind(Call& call);

void AdmitOnceConfirmed(Call& call) {
  if (!call.member().replica().CanRead()) {
    Fail(Code::kNotPrimaryOrSecondary, "this member is recovering, or is not in the set");
  }
  call.member().replica().LeaderRead(
      call.Await<std::optional<Error>>([](Call& call, const std::optional<Error>& error) {
        if (error) throw StaleUsersError();
        call.service().users().NoteConfirmed(call.started());
        AdmitByKind(call);
      }));
}

void AdmitByKind(Call& call) {
  if (call.service().options().require_login && call.service().users().IsStale(call.started()) &&
      NeedsCurrentUsers(call)) {
    return AdmitOnceConfirmed(call);
  }
  switch (call.request().command->kind) {
    case Kind::kLocal:
      return call.Execute();
    case Kind::kRead:
    case Kind::kInspect:
      return AdmitRead(call);
    case Kind::kChange:
      return AdmitChange(call);
    case Kind::kWrite:
      return AdmitWrite(call);
  }
}

// A transaction's beginning has just made the round that its first read would ask for.
void AdmitAtTurn(Call& call) {
  const Request& request = call.request();
  request.starts_transaction&& request.command->kind == Kind::kRead ? Read(call)
                                                                    : AdmitByKind(call);
}

bool MayShareNumber(const Call& call) {
  return call.client().driver.asynchronous && call.request().txn_number;
}

WriteNumbers::Attempt AttemptOf(const Call& call) {
  return {Checksum(call.request().session, Checksum(call.owner())), *call.request().txn_number,
          call.client().link(), call.client().driver.pymongo != Driver::PyMongo::kNo,
          call.client().OpenedForRequest()};
}

// It comes before the check for the lead, whose refusal would send the write to a member that knows
// less of the other.
void ClaimNumber(Call& call) {
  const Clock::time_point now = Clock::now();
  WriteNumbers& numbers = call.service().write_numbers();
  switch (numbers.Claim(AttemptOf(call), now)) {
    case WriteNumbers::Verdict::kAdmitted:
      call.set_sharing(write::Sharing::kUnknown);
      break;
    case WriteNumbers::Verdict::kUnanswered:
      call.set_sharing(write::Sharing::kHarmless);
      break;
    case WriteNumbers::Verdict::kTooOld:
      Fail(Code::kTransactionTooOld, "txnNumber {} is less than the session's last",
           *call.request().txn_number);
    case WriteNumbers::Verdict::kInDoubt:
      if (now < call.started() + kCloseWait) return call.WakeAt(now + kClosePoll, ClaimNumber);
      [[fallthrough]];
    case WriteNumbers::Verdict::kShared:
      if (call.member().replica().WritableTerm() == 0 ||
          numbers.DoubtsWithoutSkip(AttemptOf(call).session, now)) {
        throw write::SharedNumberError(*call.request().txn_number);
      }
      call.set_sharing(write::Sharing::kSuspected);  // The writer knows whether it has skipped.
  }
  FetchFirst(call, AdmitByKind);
}

// So that the session's next write has skipped no number.
void NoteTransactionNumber(const Call& call) {
  if (!MayShareNumber(call) || !call.request().starts_transaction) return;
  call.service().write_numbers().Claim(AttemptOf(call), call.started());
}

}  // namespace

void Admit(Call& call) {
  const Kind kind = call.request().command->kind;
  if (call.service().lingers() && kind == Kind::kWrite && !call.request().in_transaction &&
      call.client().driver.resends()) {
    AskToResendIfUnnumbered(call);
    throw NotPrimaryError();  // An error of shutdown would empty its pool.
  }
  if (!call.service().Spares(call)) call.service().CheckRunning();
  Authorize(call);
  if (call.request().database == auth::kAdminDatabase) GuardTrusted(call);
  AuditRequest(call);
  if ((kind == Kind::kRead || kind == Kind::kWrite) && call.acknowledged() &&
      call.client().connection().late() && !MayBeBranch(call)) {
    throw wire::OverloadError("requests wait too long to be read");
  }
  if (call.request().in_transaction) {
    NoteTransactionNumber(call);
    return JoinTransaction(call, AdmitAtTurn);
  }
  MayShareNumber(call) ? ClaimNumber(call) : FetchFirst(call, AdmitByKind);
}

void AwaitTime(Call& call, Call::Step next) {
  call.member().replica().AskTime(call.Await<std::optional<SetTime>>(
      [next = std::move(next)](Call& call, const std::optional<SetTime>& time) {
        if (call.request().command->kind == Kind::kWrite) RequireLead(call);
        if (!time) throw NoTimeError();
        call.op().set_time(time);
        next(call);
      }));
}

void ReleaseNumber(const Call& call) {
  if (MayShareNumber(call)) call.service().write_numbers().Release(AttemptOf(call));
}

void CheckClusterTime(const Call& call, uint64_t time, Position newest) {
  if (call.member().replica().PositionAt(time) > newest) {
    Fail(Code::kInvalidOptions, "the cluster time asked for is beyond this set's");
  }
}

}  // namespace underway::command
