// Runs one request to its end, on whichever thread it is given next.
//
// Invariant: whenever it runs, `outcome_.results` covers exactly the statements that the sequencer
// has accepted. All other work is in a Draft and can be thrown away, so any step may stop and be
// done again. It logs, and changes its outcome, only while it holds off Stop.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "write/keyed_search.h"
#include "write/resumable.h"
#include "write/selection.h"
#include "write/sessions/sessions.h"

namespace underway::write {

class Execution final : public Resumable {
 public:
  Execution(Services& services, Request request, Operation& operation,
            std::function<void(Outcome)> done);

  void Start();
  void Run() override { Advance(nullptr); }
  void Finish(std::optional<Error> error) override;
  // From any thread: makes it log no more, and returns in place of `done` what it has logged, which
  // may not have committed. Nothing while it is logging or answering: ask again.
  std::optional<Outcome> Stop(const Error& reason);

  // For the Lane. Returns whether all its work is now in this empty draft. If so, OnLogged and
  // Finish must follow, or OnLost. If not, it has gone on by itself.
  bool StageIn(Draft& draft) { return Advance(&draft); }
  void OnLogged(Position position);
  void OnLost();

 private:
  enum class State { kOpen, kHeld, kStopped };
  class Held;
  // A statement that needs a plan.
  struct Planned {
    std::unique_ptr<Action> action;
    Position planned_at = 0;
    std::unique_ptr<Selection> selection;
  };
  struct NeedsLargePool {};
  // To be atomic.
  struct TooLarge {
    catalog::CollectionId collection;
  };

  bool Finished() const;
  bool TryHold();
  void Hold();
  void Release() { state_ = State::kOpen; }
  void Confirm();
  Outcome Failure(Error error) const;
  void RequireClient() const;
  void AwaitRoom();
  [[nodiscard]] DiskRoom::Hold RequireDiskRoom(const Footprint& write, size_t statements = 1);
  void StepWithPermit();
  bool Advance(Draft* offered);
  bool Step(Draft* offered);
  std::optional<StatementResult> RunBriefly(Draft& draft, const Action& action,
                                            std::optional<KeyedSearch>& search);
  std::optional<StatementResult> RunByKey(Draft& draft, const Action& action,
                                          std::optional<KeyedSearch>& search);
  uint64_t TurnDigest(const Statement& statement) const;
  void TakeTurn();
  void AwaitTurn(const Draft& draft, const Statement& statement);
  bool List(Draft& draft, const Statement& statement, const StatementResult& result);
  std::unique_ptr<Action> Parse(size_t number, const Rules* rules);
  bool Fills(const Draft& draft, size_t error_bytes, size_t statements) const;
  void CheckRoomInReply(const std::vector<StatementResult>& results) const;
  void Keep(std::vector<StatementResult> results);
  void StageResults(Draft& draft, std::span<const StatementResult> results) const;
  bool TakeRemembered(Draft& draft);
  void NotePlannedUnder(const std::shared_ptr<const Rules>& rules);
  void RunPlanned(Draft& draft, Planned& planned, PieceWriter* piece_writer = nullptr);
  bool Refresh(Draft& draft, Planned& planned, bool lock);
  bool WaitedForWindow(Selection& selection);
  bool SendPass(Draft& draft, Planned& planned, PieceWriter& piece_writer);
  void StepLarge(Planned& planned);
  bool MayUsePieces() const;
  Verdict Submit(Draft& draft, std::vector<StatementResult> results, const Feed* feed = nullptr,
                 bool may_use_pieces = true);
  std::optional<Error> RefusalOfJob() const;
  void RunAsJob(catalog::CollectionId collection);
  void EndWithJob(Outcome ended);
  void Resume() override;
  void OnLong() override;
  bool InLargePool() const { return RunsIn(services_.large_pool); }
  Pool& LongPool() const { return searches_ ? services_.pool : services_.batches; }
  std::shared_ptr<Execution> Share() {
    return std::static_pointer_cast<Execution>(shared_from_this());
  }

  std::function<void(Outcome)> done_;

  std::optional<expr::Variables> variables_;
  std::optional<Digest> digest_;  // Of a retryable request, from its first step on.
  StatementTurns::Turn turn_;     // Of one that may run jobs, from then until it finishes.
  uint64_t listed_ = 0;           // Its number among the open requests, if it may run jobs.
  std::atomic<State> state_ = State::kOpen;
  Outcome outcome_;
  bool recalled_ = false;  // An earlier attempt has run statements, and may have run any others.
  std::optional<Error> cut_by_;
  size_t error_bytes_ = 0;  // In its results.
  size_t reply_bytes_ = 0;  // The least that they take.
  size_t batch_limit_;  // Statements in one entry. It halves at a conflict, so hot documents pass.
  Permit permit_{services_.large_selection};
  bool needs_permit_ = false;
  std::unique_ptr<Planned> large_;  // On its way to the pool of large writes.
  std::optional<Pacer> pacer_;      // Once the request has shown itself to be large.
  size_t unpaced_weight_ = 0;
  bool searches_ = false;  // One of its statements has needed a plan.
  int vain_searches_ = 0;
  bool was_outrun_ = false;  // Then its drafts follow.
  int lost_commits_ = 0;     // Of this statement.
  // Of this statement's searches.
  struct Restarts {
    std::shared_ptr<const Rules> rules;  // Of the last.
    int count = 0;
    DefinitionHolds::Hold hold;
  } restarts_;
};

}  // namespace underway::write
