#include "write/transactions/transactions.h"

#include <deque>
#include <ranges>
#include <tuple>

#include "base/metrics.h"
#include "runtime/event_loop.h"
#include "write/resumable.h"
#include "write/sessions/sessions.h"
#include "write/transactions/transaction.h"

namespace underway::write {
namespace {

using std::chrono::milliseconds;

// A wait for a lock ends in a conflict once one holder has kept it this long.
constexpr milliseconds kLockPatience{500};
// A holder that is silent this long while others wait is taken to have lost its client.
constexpr std::chrono::seconds kMaxIdleHolder{5};
// After a conflict a session keeps its locks this long, so that its next try passes.
constexpr milliseconds kKeptPlace{100};
constexpr milliseconds kExpiryInterval{50};

metrics::Counter commits("underway_transaction_commits_total", "Transactions that committed.");
metrics::Counter aborts("underway_transaction_aborts_total", "Transactions that did not.");

struct Queued {};  // For a lock.

Error NoSuchTransaction(const Retry& id) {
  return {
      Code::kNoSuchTransaction,
      fmt::format("transaction {} has been aborted, or never began on this leader", id.txn_number)};
}

}  // namespace

struct Transactions::Session {
  enum class State { kIdle, kBusy, kCommitting, kEnded };

  struct Turn {
    const Operation* command;
    std::function<void()> grant;  // Empty once it was called.
  };

  bool abortable() const { return state == State::kIdle || state == State::kBusy; }

  const Retry id;
  const Term term;
  const Position applied;  // When it was reserved. Its snapshot is no older.
  // From when its beginning has committed. Used outside the lock, by whoever made it busy.
  std::optional<Transaction> transaction;
  const Clock::time_point began = Clock::now();

  State state = State::kBusy;
  std::deque<Turn> line;  // The first has the turn.
  std::map<std::string, bool> written_databases;
  Clock::time_point used = began;
  bool committed = false;
  size_t bytes = 0;
  TaskPtr queued;
};

struct Transactions::Task final : Resumable {
  using Work = void (Transactions::*)(const TaskPtr&);

  Task(Transactions& owner, Work work, Request request, Operation& operation,
       std::function<void(Outcome)> done)
      : Resumable(owner.services_, std::move(request), operation),
        owner(owner),
        work(work),
        done(std::move(done)) {
    waiting_since_ = began;
  }

  void Run() override;
  void OnLong() override;
  void Finish(std::optional<Error> error) override { owner.Finish(Share(), std::move(error)); }
  TaskPtr Share() { return std::static_pointer_cast<Task>(shared_from_this()); }
  Operation& operation() const { return operation_; }

  Transactions& owner;
  const Work work;
  runtime::EventLoop* const loop = runtime::EventLoop::Current();  // Which will send its reply.
  const std::function<void(Outcome)> done;

  SessionPtr session;  // Null for a commit that was sent again.
  std::optional<expr::Variables> variables;
  Outcome outcome;
  std::optional<Error> refusal;  // Of the lock that it was queued for.
  const Clock::time_point began = Clock::now();
};

// Holds the lock, and afterwards does what must not be done under it.
class Transactions::Guard {
 public:
  explicit Guard(Transactions& owner) : owner_(owner), lock_(owner.mutex_) {}
  ~Guard() {
    const bool expire = !owner_.sessions_.empty() && !std::exchange(owner_.expiring_, true);
    lock_.unlock();
    for (const TaskPtr& task : woken_) {
      const auto resume = [task] { task->Resume(); };
      task->loop != nullptr ? task->loop->Post(resume) : owner_.services_.quick.Post(resume);
    }
    for (const auto& grant : granted_) grant();
    if (expire) owner_.ExpireLater();
  }
  Guard(const Guard&) = delete;
  Guard& operator=(const Guard&) = delete;

  void Wake(Session& session, std::optional<Error> refusal = {}) {
    if (!session.queued) return;
    session.queued->refusal = std::move(refusal);
    woken_.push_back(std::move(session.queued));
  }
  void Grant(Session::Turn& turn) {
    if (turn.grant) granted_.push_back(std::exchange(turn.grant, nullptr));
  }
  void Free(SessionPtr session) { freed_.push_back(std::move(session)); }

 private:
  Transactions& owner_;
  std::vector<SessionPtr> freed_;
  std::vector<TaskPtr> woken_;
  std::vector<std::function<void()>> granted_;
  std::unique_lock<std::mutex> lock_;
};

void Transactions::Begin(const Retry& id, Operation& operation, std::function<void(Outcome)> done) {
  const Term term = services_.replica.WritableTerm();
  if (term == 0) throw NotPrimaryError();
  const auto task = std::make_shared<Task>(*this, &Transactions::RunBegin, Request{.retry = id},
                                           operation, std::move(done));
  {
    Guard guard(*this);
    if (Session* const open = Find(id)) {
      // It fails at its turn, so that its error is the first that the client sees.
      open->line.push_back({&operation, [task, id] { task->Finish(UsedNumberError(id)); }});
      return guard.Grant(open->line.front());
    }
    task->session = Reserve(guard, id, term);
    if (task->session) task->session->line.push_back({&operation});
  }
  if (!task->session) return task->done({.overloaded = true});
  if (operation.is_inline()) operation.AvoidDisk();
  task->Run();
}

// Null if too many are open.
Transactions::SessionPtr Transactions::Reserve(Guard& guard, const Retry& id, Term term) {
  if (const auto found = sessions_.find(id.session); found != sessions_.end()) {
    Session& earlier = *found->second;
    if (earlier.id.txn_number > id.txn_number) {
      Fail(Code::kTransactionTooOld, "txnNumber {} is less than the session's last, {}",
           id.txn_number, earlier.id.txn_number);
    }
    if (earlier.state == Session::State::kCommitting) {
      Fail(Code::kWriteConflict, "the session's last transaction is still committing");
    }
    End(guard, earlier, /*keeps_place=*/true);
    guard.Free(found->second);
  } else {
    if (sessions_.size() >= kMaxOpen && !MakeRoom(guard, places_, id.user, 1)) return nullptr;
    places_.Resize(id.user, 0, 1);
  }
  services_.sequencer.history().Start();
  return sessions_[id.session] = std::make_shared<Session>(id, term, services_.replica.applied());
}

void Transactions::Join(const Retry& id, const Operation& operation, std::function<void()> done) {
  Guard guard(*this);
  Session::Turn turn{&operation, std::move(done)};
  Session* const session = Find(id);
  if (session == nullptr) return guard.Grant(turn);
  session->line.push_back(std::move(turn));
  guard.Grant(session->line.front());
}

void Transactions::Leave(const Retry& id, const Operation& operation) {
  Guard guard(*this);
  Session* const session = Find(id);
  if (session == nullptr) return;
  std::erase_if(session->line, [&](const auto& turn) { return turn.command == &operation; });
  session->used = Clock::now();
  if (!session->line.empty()) guard.Grant(session->line.front());
}

bool Transactions::IsOpen(const Retry& id) {
  const Guard guard(*this);
  return Find(id) != nullptr;
}

bool Transactions::AwaitsCommit(const Retry& id) {
  const Guard guard(*this);
  const Session* const session = Find(id);
  return session != nullptr && session->abortable();
}

std::map<std::string, bool> Transactions::WrittenDatabases(const Retry& id) {
  const Guard guard(*this);
  const Session* const session = Find(id);
  return session != nullptr ? session->written_databases : std::map<std::string, bool>();
}

// Null only for a commit, if the transaction is not open here.
Transactions::SessionPtr Transactions::Enter(const Retry& id, bool commits) {
  Guard guard(*this);
  const auto found = sessions_.find(id.session);
  if (found != sessions_.end() && found->second->id.txn_number == id.txn_number) {
    const SessionPtr session = found->second;
    const bool current = session->term == services_.replica.WritableTerm();
    if (session->state == Session::State::kIdle && current) {
      session->state = commits ? Session::State::kCommitting : Session::State::kBusy;
      return session;
    }
    if (session->state == Session::State::kCommitting) {
      if (commits) throw Wait{0, "the transaction is still committing", true};
      Fail(Code::kConflictingOperationInProgress, "the transaction is committing");
    }
    // Its term is over, or a command that gave up its turn is still at work.
    if (session->state != Session::State::kEnded) End(guard, *session, /*keeps_place=*/false);
  }
  if (!commits) throw NoSuchTransaction(id);
  return nullptr;
}

std::shared_ptr<const store::Snapshot> Transactions::Read(const Retry& id) {
  const SessionPtr session = Enter(id, /*commits=*/false);
  auto view = session->transaction->Read();
  const Guard guard(*this);
  if (session->state == Session::State::kBusy) session->state = Session::State::kIdle;
  return view;
}

void Transactions::Write(Request request, Operation& operation, std::function<void(Outcome)> done) {
  if (operation.is_inline()) operation.AvoidDisk();
  std::make_shared<Task>(*this, &Transactions::RunStatements, std::move(request), operation,
                         std::move(done))
      ->Run();
}

void Transactions::Commit(Retry id, std::shared_ptr<const Caller> caller, Operation& operation,
                          std::function<void(Outcome)> done) {
  if (operation.is_inline()) operation.AvoidDisk();
  std::make_shared<Task>(*this, &Transactions::RunCommit,
                         Request{.retry = std::move(id), .caller = std::move(caller)}, operation,
                         std::move(done))
      ->Run();
}

void Transactions::Task::Run() try {
  if (term_ == 0) term_ = services_.replica.WritableTerm();
  Attempt([this] {
    operation_.Check();
    std::invoke(work, owner, Share());
  });
} catch (const Queued&) {
  // Only now may another thread take the task up. Its wait may be over already.
  Guard guard(owner);
  session->queued = Share();
  if (session->state == Session::State::kEnded || !owner.locks_.Blocker(session->id.session)) {
    guard.Wake(*session);
  }
}

void Transactions::Task::OnLong() {
  const bool has_statements = work == &Transactions::RunStatements;
  Pool& pool =
      has_statements && request_.verb != Verb::kInsert ? services_.pool : services_.batches;
  if (&pool == &services_.pool && TryPassingSearches()) return;
  outcome.overloaded = has_statements && request_.may_refuse && pool.Overloaded(request_.client);
  outcome.overloaded ? Finish(std::nullopt) : RunIn(pool);
}

void Transactions::RunBegin(const TaskPtr& task) {
  for (;; task->operation().Tick()) {
    Draft draft(services_.sequencer, task->session->term, "");
    RememberBeginning(draft, task->session->id);
    const Sequenced sequenced = draft.Submit();
    if (sequenced.verdict != Verdict::kAccepted) continue;
    task->outcome.position = sequenced.position;
    break;
  }
  services_.Confirm(task->session->term, task->outcome.position, /*logged=*/true,
                    [this, task](const std::optional<Error>& error) {
                      Session& session = *task->session;
                      if (!error) session.transaction.emplace(services_, session.term);
                      Finish(task, error);
                    });
}

void Transactions::RunStatements(const TaskPtr& task) {
  const Request& request = task->request();
  if (!task->session) {
    task->session = Enter(*request.retry, /*commits=*/false);
    const Guard guard(*this);
    task->session->written_databases[request.ns.substr(0, request.ns.find('.'))] |=
        std::ranges::any_of(request.statements, &Statement::bypasses_validator);
  }
  Transaction& transaction = *task->session->transaction;
  std::vector<StatementResult>& results = task->outcome.results;
  while (results.size() < request.statements.size()) {
    const Statement& statement = request.statements[results.size()];
    if (auto refusal = services_.RefusalOf(request.verb)) throw Error(*refusal);
    StatementResult result;
    result.error = StatementErrorOf([&] {
      if (task->refusal) throw Error(*task->refusal);
      task->operation().Tick(TicksToParse(statement));
      SetVariables(task->variables, request, statement, transaction.DefaultCollator(request.ns));
      result =
          transaction.Run(request.ns, Action(request.verb, statement, *task->variables),
                          task->operation(), [&](const std::string& slot) { Lock(task, slot); });
    });
    if (result.error && Defer(task, *result.error)) continue;
    if (result.error && IsTransactionError(result.error->code())) throw Error(*result.error);
    if (results.emplace_back(std::move(result)).error) break;
  }
  task->outcome.position = transaction.position();
  Finish(task, std::nullopt);
}

// Returns whether the error is left to the commit, and the statement must run again.
bool Transactions::Defer(const TaskPtr& task, const Error& error) {
  Session& session = *task->session;
  if (error.code() != Code::kWriteConflict || !session.id.defers_conflicts ||
      session.transaction->doomed()) {
    return false;
  }
  session.transaction->Doom(error);
  Guard guard(*this);
  // One that lost a race for a lock must not keep others from theirs.
  if (task->refusal && session.state != Session::State::kEnded) Unlock(guard, session);
  task->refusal.reset();
  return true;
}

void Transactions::Lock(const TaskPtr& task, const std::string& slot) {
  Session& session = *task->session;
  const Guard guard(*this);
  if (session.state == Session::State::kEnded) throw NoSuchTransaction(session.id);
  if (!session.id.takes_locks) return;
  switch (locks_.Acquire(session.id.session, slot, Clock::now())) {
    case DocumentLocks::Result::kHeld:
      return;
    case DocumentLocks::Result::kQueued:
      throw Queued{};
    case DocumentLocks::Result::kDeadlock:
      task->refusal.emplace(Code::kWriteConflict,
                            "write conflict: two transactions wait for each other");
      throw Error(*task->refusal);
  }
}

void Transactions::RunCommit(const TaskPtr& task) {
  const Retry& id = *task->request().retry;
  services_.sequencer.AwaitRoom(task->term());
  if (!task->session) task->session = Enter(id, /*commits=*/true);
  for (;; task->operation().Tick()) {
    std::optional<Error> error;
    std::optional<Position> position;
    if (task->session) {
      position =
          task->session->transaction->Commit(id, task->request().caller.get(), task->operation());
    } else {
      Draft draft(services_.sequencer, task->term(), "");
      const Retry first_sent = SentAsDroppedUser(draft, task->request()).value_or(id);
      if (!Recall(draft, first_sent, 0)) error = NoSuchTransaction(id);
      const Sequenced sequenced = draft.Submit();
      if (sequenced.verdict == Verdict::kAccepted) position = sequenced.position;
    }
    if (!position) continue;
    task->outcome.position = *position;
    return services_.Confirm(task->term(), *position, task->session != nullptr,
                             [this, task, error](const std::optional<Error>& failure) {
                               Finish(task, failure ? failure : error);
                             });
  }
}

void Transactions::Finish(const TaskPtr& task, std::optional<Error> error) {
  if (const SessionPtr session = std::move(task->session)) {
    const std::vector<StatementResult>& results = task->outcome.results;
    Guard guard(*this);
    session->used = Clock::now();
    if (session->state == Session::State::kEnded && !error) {
      error = NoSuchTransaction(session->id);
    }
    if (session->state == Session::State::kBusy && !error) {
      const size_t before = session->bytes;
      Count(*session, session->transaction->bytes());
      while (session->bytes > before && HoldTooMuch(session->bytes) && !task->outcome.overloaded) {
        task->outcome.overloaded = !MakeRoom(guard, bytes_, session->id.user, 0);
      }
    }
    if (session->state == Session::State::kCommitting && !error) {
      commits.Add();
      session->committed = true;
    }
    const bool failed = task->outcome.overloaded || (!results.empty() && results.back().error);
    if (error || failed || session->committed) {
      // One that lost a race for a lock must not keep others from theirs.
      const bool stale = error && error->code() == Code::kWriteConflict && !task->refusal;
      if (session->state != Session::State::kEnded) End(guard, *session, /*keeps_place=*/stale);
    } else {
      session->state = Session::State::kIdle;
    }
    guard.Free(session);
  }
  task->done(error ? Outcome{.error = std::move(error)} : std::move(task->outcome));
}

bool Transactions::Abort(const Retry& id) {
  Guard guard(*this);
  Session* const session = Find(id);
  if (session == nullptr || !session->abortable()) return false;
  End(guard, *session, /*keeps_place=*/false);
  return true;
}

void Transactions::AbortAll(const std::function<bool(std::string_view session)>& matches) {
  Guard guard(*this);
  for (const SessionPtr& session : All()) {
    if (session->abortable() && matches(session->id.session)) End(guard, *session, false);
  }
}

size_t Transactions::AbortOlder(Deadline began) {
  Guard guard(*this);
  size_t count = 0;
  for (const SessionPtr& session : All()) {
    if (!session->abortable() || session->began >= began) continue;
    End(guard, *session, false);
    ++count;
  }
  return count;
}

// Null if it has ended.
Transactions::Session* Transactions::Find(const Retry& id) const {
  const auto found = sessions_.find(id.session);
  if (found == sessions_.end()) return nullptr;
  Session& session = *found->second;
  const bool open =
      session.id.txn_number == id.txn_number && session.state != Session::State::kEnded;
  return open ? &session : nullptr;
}

std::vector<Transactions::SessionPtr> Transactions::All() const {
  const auto sessions = sessions_ | std::views::values;
  return {sessions.begin(), sessions.end()};
}

// One that keeps its place stays listed, and its locks pass to the session's next transaction.
void Transactions::End(Guard& guard, Session& session, bool keeps_place) {
  if (std::exchange(session.state, Session::State::kEnded) != Session::State::kEnded) {
    if (!session.committed) aborts.Add();
    Count(session, 0);
    session.used = Clock::now();
    locks_.Withdraw(session.id.session);
    guard.Wake(session);
    for (Session::Turn& turn : session.line) guard.Grant(turn);
    session.line.clear();
  }
  if (keeps_place) return;
  Unlock(guard, session);
  places_.Resize(session.id.user, 1, 0);
  guard.Free(sessions_.extract(session.id.session).mapped());
}

void Transactions::Unlock(Guard& guard, const Session& session) {
  for (const std::string& next : locks_.Release(session.id.session, Clock::now())) {
    guard.Wake(*sessions_.at(next));
  }
}

void Transactions::Count(Session& session, size_t bytes) {
  bytes_.Resize(session.id.user, std::exchange(session.bytes, bytes), bytes);
  memory_.Set(bytes_.total());
}

// One transaction within its own limits can pass kMaxOpenBytes, and must be able to commit.
bool Transactions::HoldTooMuch(size_t own_bytes) const {
  return bytes_.total() > std::max(kMaxOpenBytes, own_bytes + kBytesBesideLargest) ||
         (bytes_.total() > MemoryHold::kAssuredBytes && MemoryHold::Overdrawn());
}

// Ends the largest, and of those the oldest, of a user who holds more. False if there is none.
bool Transactions::MakeRoom(Guard& guard, const runtime::Shares& shares, const std::string& user,
                            size_t wanted) {
  const std::optional<std::string> holder = shares.Above(user, wanted);
  if (!holder) return false;
  Session* chosen = nullptr;
  for (const auto& [name, session] : sessions_) {
    if (session->id.user != *holder || session->state == Session::State::kCommitting) continue;
    if (chosen == nullptr ||
        std::tie(session->bytes, chosen->began) > std::tie(chosen->bytes, session->began)) {
      chosen = session.get();
    }
  }
  if (chosen != nullptr) End(guard, *chosen, /*keeps_place=*/false);
  return chosen != nullptr;
}

void Transactions::Expire(Guard& guard) {
  const Clock::time_point now = Clock::now();
  const Term term = services_.replica.WritableTerm();
  for (const SessionPtr& session : All()) {
    if (!sessions_.contains(session->id.session)) continue;
    if (session->state == Session::State::kEnded) {
      if (session->term != term || now - session->used > kKeptPlace) End(guard, *session, false);
    } else if (session->abortable() &&
               (session->term != term || now - session->began > kLifetime)) {
      End(guard, *session, /*keeps_place=*/false);
    } else if (const auto blocker = locks_.Blocker(session->id.session);
               blocker && session->queued) {
      Session& holder = *sessions_.at(blocker->owner);
      const bool silent = holder.state == Session::State::kIdle && holder.line.empty();
      if (silent && now - holder.used > kMaxIdleHolder) {
        if (holder.id.defers_conflicts) {
          holder.transaction->Doom(
              {Code::kWriteConflict, "write conflict: the transaction kept another waiting"});
          Unlock(guard, holder);
        } else {
          End(guard, holder, /*keeps_place=*/false);
        }
      } else if (now - std::max(blocker->since, session->queued->began) > kLockPatience) {
        locks_.Withdraw(session->id.session);
        guard.Wake(*session, Error(Code::kWriteConflict,
                                   "write conflict: another transaction is changing the document"));
      }
    }
  }
}

void Transactions::TrimHistory() {
  History& history = services_.sequencer.history();
  if (sessions_.empty()) return history.Stop();
  Position oldest = kMaxPosition;
  for (const auto& [name, session] : sessions_) oldest = std::min(oldest, session->applied);
  history.Trim(oldest);
}

void Transactions::ExpireLater() {
  services_.timer.After(kExpiryInterval, [this] {
    Guard guard(*this);
    Expire(guard);
    TrimHistory();
    expiring_ = services_.timer.stopped();  // Then another would run at once, for ever.
  });
}

}  // namespace underway::write
