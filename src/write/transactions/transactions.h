// The leader's open transactions, one for each session at most. Thread-safe.
//
// Invariant: a session's number begins once, on any leader, because its beginning is logged. Its
// snapshot is taken when that entry has committed, so it holds all that any member showed before.
// Its commands run one at a time, and one that fails aborts it. Its writes live only here until the
// commit is logged, so a change of leader aborts it, and the log alone says whether it committed.
// A callback runs once, on any thread, possibly before the call returns, and must not block.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/memory_hold.h"
#include "base/operation.h"
#include "runtime/shares.h"
#include "write/request.h"
#include "write/transactions/document_locks.h"

namespace underway::store {
class Snapshot;
}

namespace underway::write {

struct Services;

// Whether the error is the whole transaction's, and not one statement's.
inline bool IsTransactionError(Code code) {
  return code == Code::kWriteConflict || code == Code::kNoSuchTransaction ||
         code == Code::kTransactionTooLarge;
}

class Transactions {
 public:
  static constexpr std::chrono::seconds kLifetime{60};
  // At either limit, the user who holds the most loses a transaction to one who holds less.
  static constexpr size_t kMaxOpen = 10'000;
  static constexpr size_t kMaxOpenBytes = size_t{256} << 20;
  static constexpr size_t kBytesBesideLargest = size_t{16} << 20;

  explicit Transactions(Services& services) : services_(services) {}

  // A command first takes its turn, by Begin or Join, and holds it until Leave. Its `operation`
  // names it, and must live until then and until `done` is called.
  //
  // Aborts the session's earlier transaction, if it is still open. The outcome has the position of
  // the beginning, or UsedNumberError.
  void Begin(const Retry& id, Operation& operation, std::function<void(Outcome)> done);
  // Calls `done` at its turn, or once the transaction is not open.
  void Join(const Retry& id, const Operation& operation, std::function<void()> done);
  // Also ends a wait for the turn, whose callback is then dropped.
  void Leave(const Retry& id, const Operation& operation);

  bool IsOpen(const Retry& id);
  // Whether it is open, and its commit has not begun.
  bool AwaitsCommit(const Retry& id);
  // The databases to which it has sent writes.
  // Each says whether a write there bypassed validators.
  std::map<std::string, bool> WrittenDatabases(const Retry& id);
  // The snapshot with the transaction's writes. Throws kNoSuchTransaction unless it is open.
  std::shared_ptr<const store::Snapshot> Read(const Retry& id);
  // As Writer::Write. `request.retry` names the transaction.
  void Write(Request request, Operation& operation, std::function<void(Outcome)> done);
  // It may be sent again, to any leader.
  void Commit(Retry id, std::shared_ptr<const Caller> caller, Operation& operation,
              std::function<void(Outcome)> done);
  // False if it is not open, or its commit has begun.
  bool Abort(const Retry& id);
  // Returns how many it has aborted.
  size_t AbortOlder(Deadline began);
  void AbortAll(const std::function<bool(std::string_view session)>& matches);

 private:
  struct Session;
  struct Task;
  using SessionPtr = std::shared_ptr<Session>;
  using TaskPtr = std::shared_ptr<Task>;
  class Guard;

  SessionPtr Enter(const Retry& id, bool commits);
  void RunBegin(const TaskPtr& task);
  void RunStatements(const TaskPtr& task);
  void RunCommit(const TaskPtr& task);
  void Lock(const TaskPtr& task, const std::string& slot);
  bool Defer(const TaskPtr& task, const Error& error);
  void Finish(const TaskPtr& task, std::optional<Error> error);
  void ExpireLater();

  // These need the lock.
  Session* Find(const Retry& id) const;
  SessionPtr Reserve(Guard& guard, const Retry& id, Term term);
  void End(Guard& guard, Session& session, bool keeps_place);
  void Unlock(Guard& guard, const Session& session);
  bool MakeRoom(Guard& guard, const runtime::Shares& shares, const std::string& user,
                size_t wanted);
  void Count(Session& session, size_t bytes);
  bool HoldTooMuch(size_t own_bytes) const;
  void Expire(Guard& guard);
  void TrimHistory();
  std::vector<SessionPtr> All() const;

  Services& services_;
  std::mutex mutex_;
  absl::flat_hash_map<std::string, SessionPtr> sessions_;
  DocumentLocks locks_;
  runtime::Shares places_;
  runtime::Shares bytes_;
  MemoryHold memory_;  // Their total.
  bool expiring_ = false;
};

}  // namespace underway::write
