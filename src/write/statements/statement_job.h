// Runs a statement that is too large to be atomic, within one term, in order of _id. It picks its
// documents at a snapshot, and checks each again when its turn comes. That snapshot keeps every
// replaced document on disk, so it takes a new one after a long wait, or when the space is wanted.
//
// A $merge runs here too, at its turn, with a MergeRun in place of that plan.
//
// Invariant: each entry holds the progress that its documents make, so no failure repeats or skips
// a document. Only an error of the statement's own, or Stop, ends it early: after anything else it
// goes on, here or on the next leader.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "catalog/change.h"
#include "query/find.h"
#include "write/action.h"
#include "write/searches.h"
#include "write/statements/merge_run.h"
#include "write/statements/merge_turns.h"
#include "write/statements/statement_record.h"

namespace underway::write {

struct Services;

class StatementJob : public std::enable_shared_from_this<StatementJob> {
 public:
  // With an error, the term ended first. Otherwise `progress` has committed at `position`, or has
  // no id and was never logged.
  using Ended = std::function<void(const std::optional<Error>& error,
                                   const StatementProgress& progress, Position position)>;

  // A `progress` without an id is yet to start, which needs its caller's rights. A $merge needs a
  // `turn`.
  StatementJob(Services& services, Term term, StatementDefinition definition,
               StatementProgress progress, std::shared_ptr<const Caller> caller = nullptr,
               std::unique_ptr<MergeTurns::Turn> turn = nullptr);

  // `ended` runs once, on any thread.
  void Start(Ended ended);

  // These are thread-safe.
  Term term() const { return term_; }
  int64_t id() const { return id_; }
  bool Is(catalog::CollectionId collection, uint64_t digest) const {
    return collection == collection_ && digest == digest_;
  }
  // Why it has stood still for a while, or nothing.
  std::string note();
  // Makes it end with `reason`, unless it finishes first.
  void Stop(const Error& reason);
  // Has it log the pause or the limit before its next document. `done` runs once that has
  // committed, or with an error if the job ends first.
  void Control(const catalog::ControlJob& control, Done done);
  // Cuts a long scan short once the term is over.
  void Interrupt() { operation_.Kill(); }

 private:
  void Run();
  Done ToRunAgain();
  void RunAfter(Position position);
  void RunAfter(Clock::duration pause);
  void NoteWait(std::string_view reason);
  void Step();
  void AwaitTurn();
  bool ShouldYieldSnapshot() const;
  void DropPlan();
  void LogResume();
  bool LogControl();
  void End(const std::optional<Error>& error, const StatementProgress& progress, Position position);
  void Plan();
  void Prepare();
  void Visit(Draft& draft, StatementProgress& next);
  bool IsAsPlanned(std::string_view id_key, bson::View document) const;
  std::optional<Error> Attempt(const std::function<void()>& work);
  bool Log(Draft& draft, StatementProgress next);

  Services& services_;
  const Term term_;
  const StatementDefinition definition_;
  const std::shared_ptr<const Caller> caller_;
  Statement statement_;
  StatementProgress progress_;  // As of the end of the log.
  Position position_ = 0;       // Of the last entry that it logged.
  const catalog::CollectionId collection_ = progress_.collection;
  const uint64_t digest_ = progress_.digest;
  Clock::time_point logged_at_ = Clock::now();
  bool resuming_;
  bool was_outrun_ = false;  // Then its drafts follow.
  Clock::time_point held_until_;
  std::atomic<int64_t> id_;
  Ended ended_;

  Operation operation_;
  std::optional<Action> action_;
  bson::Document unvisited_spec_;
  filter::Filter unvisited_;  // The statement's filter, among the documents still to visit.
  std::shared_ptr<const store::Snapshot> planned_at_;
  std::unique_ptr<query::Plan> plan_;
  std::optional<Searches::Listing> listing_;  // If that ends the plan, the job tries again.
  Clock::time_point keeps_plan_until_;
  bool avoids_sort_ = false;  // One has found no room on the disk.
  std::optional<effect::IdWalk> walk_;
  std::optional<MergeRun> merge_;
  std::unique_ptr<MergeTurns::Turn> turn_;
  size_t batch_limit_;  // It halves at a conflict, so that hot documents pass.
  Pacer pacer_;

  std::mutex mutex_;
  std::string note_;
  std::optional<Error> stop_;
  std::deque<std::pair<catalog::ControlJob, Done>> controls_;  // Not yet logged.
  std::optional<Error> refusal_;                               // Of controls, once it has ended.
};

}  // namespace underway::write
