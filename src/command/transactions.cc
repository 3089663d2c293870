#include "command/transactions.h"

#include <algorithm>
#include <set>

#include "apply/applier.h"
#include "base/joined.h"
#include "command/access/users.h"
#include "command/admission.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "member/member.h"
#include "write/transactions/pinner.h"
#include "write/transactions/transactions.h"
#include "write/writer.h"

namespace underway::command {
namespace {

constexpr auto kPinPoll = std::chrono::milliseconds(1);
constexpr auto kPinRequestInterval = std::chrono::milliseconds(200);
constexpr auto kLongestPinWait = std::chrono::seconds(5);
// A driver looks the address up in another thread before it connects.
constexpr auto kTimeToConnect = std::chrono::milliseconds(5);
constexpr auto kAbortPoll = std::chrono::milliseconds(2);
constexpr auto kLongestNewcomerWait = std::chrono::seconds(2);

constexpr std::string_view kAllowed[] = {"abortTransaction",
                                         "aggregate",
                                         "commitTransaction",
                                         "count",
                                         "delete",
                                         "distinct",
                                         "find",
                                         "findAndModify",
                                         "getMore",
                                         "hello",
                                         "insert",
                                         "killCursors",
                                         "update"};

write::Transactions& TransactionsOf(const Call& call) {
  return call.member().writer().transactions();
}

void RequireTransaction(const Call& call) {
  if (!call.request().in_transaction) {
    Fail(Code::kInvalidOptions, "{} must be run within a transaction",
         call.request().command->name);
  }
}

// Its writes take effect now, so they need their rights now.
void AuthorizeCommit(const Call& call) {
  if (!call.service().options().require_login) return;
  const write::Retry id = TransactionOf(call);
  for (const auto& [database, bypassed] : TransactionsOf(call).WrittenDatabases(id)) {
    const auth::Level level = bypassed ? auth::Level::kAdmin : auth::Level::kEdit;
    // A commit that is under way passed this check.
    if (call.Allows(level, database) || TransactionsOf(call).Abort(id)) {
      call.Require(level, database);
    }
  }
}

void Begin(Call& call, const Call::Step& next) {
  const Request& request = call.request();
  if (request.command->kind == Kind::kLocal) {
    Fail(Code::kOperationNotSupportedInTransaction, "{} cannot start a transaction",
         request.command->name);
  }
  // It is admitted with a login alone, and logs an entry here.
  if (request.command->name == "aggregate") call.Require(auth::Level::kRead, request.database);
  const auto begun = [next](Call& call, const write::Outcome& outcome) {
    if (outcome.overloaded) {
      call.set_joined(false);
      throw wire::OverloadError(
          fmt::format("{} transactions are open", write::Transactions::kMaxOpen));
    }
    if (outcome.error) throw Error(*outcome.error);
    CheckClusterTime(call, call.request().after_cluster_time, outcome.position);
    next(call);
  };
  call.set_joined(true);
  TransactionsOf(call).Begin(TransactionOf(call), call.op(), call.Await<write::Outcome>(begun));
}

void Commit(Call& call) {
  RequireTransaction(call);
  AuthorizeCommit(call);
  TransactionsOf(call).Commit(
      TransactionOf(call), CallerOf(call), call.op(),
      call.Await<write::Outcome>([](Call& call, const write::Outcome& outcome) {
        if (outcome.error) throw Error(*outcome.error);
        call.set_position(outcome.position);
        AwaitWriteConcern(call);
      }));
}

int64_t LastNewcomer(Call& call) { return call.client().connection().shared().newcomers.last(); }

// Whether another command of the session may be opening a connection, numbered up to `last`.
bool AwaitsNewcomers(Call& call, int64_t last) {
  call.client().NoteCommand(call.request().command);
  const wire::Connection& connection = call.client().connection();
  const Clock::time_point now = Clock::now();
  // It is only a precaution, so it leaves half of a time limit.
  const Clock::duration longest =
      std::min<Clock::duration>(kLongestNewcomerWait, (call.op().deadline() - call.started()) / 2);
  return call.client().driver.asynchronous && now - call.started() < longest &&
         connection.shared().newcomers.AnyFrom(connection.peer().address, connection.client_id(),
                                               last, now);
}

// A command of the transaction may still be opening its connection. Once its driver has this
// answer, it would send that command outside the transaction, or as part of the next.
void AnswerAbort(Call& call, bool was_open, int64_t last_newcomer) {
  if (AwaitsNewcomers(call, last_newcomer)) {
    return call.WakeAt(Clock::now() + kAbortPoll,
                       [=](Call& call) { AnswerAbort(call, was_open, last_newcomer); });
  }
  if (!was_open) {
    Fail(Code::kNoSuchTransaction, "transaction {} is not open", *call.request().txn_number);
  }
}

void Abort(Call& call) {
  RequireTransaction(call);
  const bool was_open = TransactionsOf(call).Abort(TransactionOf(call));
  const auto answer = [was_open](Call& call) { AnswerAbort(call, was_open, LastNewcomer(call)); };
  if (!call.client().driver.asynchronous) return answer(call);
  call.WakeAt(Clock::now() + kTimeToConnect, answer);
}

// An administrator may name anyone's. An empty list means all of the caller's own.
void Kill(Call& call, bool everyone) {
  if (everyone && !ToArray(call.request().body.front()).empty())
    Unsupported("killAllSessions for named users");
  const std::set<std::string_view> listed = ListedSessions(call.request());
  const bool any_owner =
      everyone || (!listed.empty() && call.Allows(auth::Level::kAdmin, auth::kAdminDatabase));
  const auto matches = [&](std::string_view session, std::string_view owner) {
    return !session.empty() && (any_owner || owner == call.owner()) &&
           (listed.empty() || listed.contains(session));
  };
  TransactionsOf(call).AbortAll([&](std::string_view session) {
    return matches(session.substr(0, kUuidBytes), session.substr(kUuidBytes));
  });
  call.service().cursors().CloseAll(
      [&](const Cursor& cursor) { return matches(cursor.session, cursor.owner); });
  call.service().ForEachCall([&](int32_t /*operation_id*/, Call& other) {
    if (&other != &call && matches(other.request().session, other.owner())) other.Interrupt();
  });
}

void KillSessions(Call& call) { Kill(call, /*everyone=*/false); }
void KillAllSessions(Call& call) { Kill(call, /*everyone=*/true); }

// Any member can serve a session's later reads only at a position that all of them keep.
void AwaitPin(Call& call, const std::shared_ptr<FirstReads::Group>& group, int64_t last_newcomer,
              Clock::time_point asked) {
  write::Pinner& pinner = call.member().writer().pinner();
  const auto find = [&, recent = pinner.FirstRecent()](Position wanted) {
    return call.member().applier().PinnedSince(std::max(wanted, recent));
  };
  const bool held = AwaitsNewcomers(call, last_newcomer);
  if (auto pinned = held ? nullptr : call.service().first_reads().Choose(*group, find)) {
    call.set_snapshot(std::move(pinned));
    return call.Execute();
  }
  const Clock::time_point now = Clock::now();
  if (now - call.started() > kLongestPinWait) {
    Fail(Code::kSnapshotUnavailable, "no leader has given this member a snapshot");
  }
  if (!held && now - asked > kPinRequestInterval) {
    pinner.Request();
    asked = now;
  }
  call.WakeAt(now + kPinPoll, [=](Call& call) { AwaitPin(call, group, last_newcomer, asked); });
}

void ReadAtNewSnapshot(Call& call) {
  const std::string_view session = call.request().session;
  const Position wanted = call.snapshot()->position();
  const auto group = session.empty() ? std::make_shared<FirstReads::Group>("", wanted)
                                     : call.service().first_reads().Join(
                                           std::string(session).append(call.owner()), wanted);
  AwaitPin(call, group, LastNewcomer(call), {});
}

}  // namespace

write::Retry TransactionOf(const Call& call) {
  const Request& request = call.request();
  return {Joined(request.session, call.owner()), *request.txn_number,
          std::string(request.in_transaction ? call.owner() : ""),
          call.client().driver.asynchronous};
}

void JoinTransaction(Call& call, const Call::Step& next) {
  const Request& request = call.request();
  call.Require(auth::Level::kNone, request.database);
  if (std::ranges::find(kAllowed, request.command->name) == std::end(kAllowed)) {
    Fail(Code::kOperationNotSupportedInTransaction, "{} cannot run in a transaction",
         request.command->name);
  }
  if (call.member().replica().WritableTerm() == 0) throw NotPrimaryError();
  if (request.starts_transaction && !request.ends_transaction) return Begin(call, next);
  // It ends the commands ahead of it, whose client has given up on them.
  if (request.command->name == "abortTransaction") return next(call);
  const Done resume = call.AwaitSuccess([next](Call& call) {
    // A cursor ends with its transaction.
    if (call.request().command->name == "getMore") TransactionsOf(call).Read(TransactionOf(call));
    next(call);
  });
  call.set_joined(true);
  TransactionsOf(call).Join(TransactionOf(call), call.op(), [resume] { resume(std::nullopt); });
}

void LeaveTransaction(Call& call) { TransactionsOf(call).Leave(TransactionOf(call), call.op()); }

std::function<bool()> WatchTransaction(const Call& call) {
  return [&all = TransactionsOf(call), id = TransactionOf(call)] { return !all.IsOpen(id); };
}

bool MayBeBranch(const Call& call) {
  const Request& request = call.request();
  return request.in_transaction && !request.starts_transaction && !request.ends_transaction &&
         call.client().driver.asynchronous;
}

bool SurvivesRefusal(const Call& call) {
  const Request& request = call.request();
  return request.ends_transaction || (request.starts_transaction && !call.joined() &&
                                      !TransactionsOf(call).IsOpen(TransactionOf(call)));
}

std::string_view FailTransaction(Call& call, const Error& error) {
  const Code code = error.code();
  const bool ends = call.request().ends_transaction;
  if (!ends) TransactionsOf(call).Abort(TransactionOf(call));
  if (ends && IsRetryable(code)) return "RetryableWriteError";
  const bool transient =
      IsRetryable(code) || code == Code::kWriteConflict || code == Code::kNoSuchTransaction;
  return transient ? "TransientTransactionError" : "";
}

void ReadAtSnapshot(Call& call) {
  const replica::Replica& replica = call.member().replica();
  const uint64_t time = call.request().at_cluster_time;
  if (time == 0) return ReadAtNewSnapshot(call);
  if (const Position position = replica.PositionAt(time); call.snapshot()->position() != position) {
    auto pinned = call.member().applier().Pinned(position);
    if (!pinned) pinned = call.member().applier().UnchangedSince(position);
    if (!pinned) Fail(Code::kSnapshotTooOld, "this member no longer keeps the session's snapshot");
    call.set_snapshot(std::move(pinned));
  }
  call.Execute();
}

void AddSnapshotTime(Call& call) {
  if (!call.request().snapshot_read || call.request().in_transaction) return;
  const uint64_t asked = call.request().at_cluster_time;
  const uint64_t time = asked != 0 ? asked : call.member().replica().ClusterTime(call.position());
  call.reply().Add("atClusterTime", bson::Timestamp{time});
}

void EndListedTransactions(Call& call) {
  const std::set<std::string_view> listed = ListedSessions(call.request());
  TransactionsOf(call).AbortAll([&](std::string_view session) {
    return listed.contains(session.substr(0, kUuidBytes)) &&
           session.substr(kUuidBytes) == call.owner();
  });
}

std::vector<Command> TransactionCommands() {
  return {
      {"commitTransaction", Commit, Kind::kWrite, Need::kLogin, {"recoveryToken"}, "", kOnAdmin},
      {"abortTransaction", Abort, Kind::kWrite, Need::kLogin, {"recoveryToken"}, "", kOnAdmin},
      {"killSessions", KillSessions, Kind::kLocal, Need::kLogin, {}, "", kAudited | kOnOperations},
      {"killAllSessions",
       KillAllSessions,
       Kind::kLocal,
       Need::kAdmin,
       {},
       "",
       kOnAdmin | kAudited | kOnOperations},
  };
}

}  // namespace underway::command
