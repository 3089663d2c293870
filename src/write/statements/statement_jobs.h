// The statements too large to be atomic that this member runs. Thread-safe.
//
// Invariant: in each term that it leads, every unfinished statement in the log has one job here.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "base/error.h"
#include "base/operation.h"
#include "catalog/change.h"
#include "write/request.h"
#include "write/statements/merge_turns.h"

namespace underway::expr {
class Variables;
}

namespace underway::write {

struct Basis;
struct Services;
class StatementJob;
struct StatementDefinition;
struct StatementProgress;

class StatementJobs {
 public:
  explicit StatementJobs(Services& services) : services_(services) {}

  // Runs statement `number` of a request. `done` gets its one result, or the request's error.
  // `client` must live until then.
  void Start(Term term, catalog::CollectionId collection, const Request& request, size_t number,
             const expr::Variables& variables, const Operation& client,
             std::function<void(Outcome)> done);

  // The same for a $merge, which its own turn may keep waiting.
  void StartMerge(Term term, const catalog::Collection& target, StatementDefinition definition,
                  std::shared_ptr<const Caller> caller, const Operation& client,
                  std::function<void(Outcome)> done);
  // For a $merge that is no job. It comes after those that earlier leaders have left.
  std::unique_ptr<MergeTurns::Turn> TakeMergeTurn(Term term, const std::string& ns);

  // Throws Wait while the same statement, from an earlier leader, is being finished. Its client
  // takes it to have failed, and what it writes after a repeat must not be changed again.
  void AwaitEarlier(const Basis& basis, const Statement& statement, bson::View let);
  // Whether a job here runs the statement with this StatementDigest, under any name.
  bool Runs(catalog::CollectionId collection, uint64_t digest);

  // If `client`, which is killed or past its deadline, is running such a statement: stops it. The
  // request then ends by itself, and says how many documents it changed.
  void Stop(const Operation& client);

  // Stops a job, on the leader. `done` runs once it has ended.
  void Abort(int64_t id, Done done);
  // Pauses, resumes or limits one. `done` runs once that has committed.
  void Control(const catalog::ControlJob& control, Done done);

  // Call it when a term begins or ends: takes over what earlier leaders left, or lets go.
  void OnTermChange();

  // Their entries of listJobs, on any member. With `all`, the ended ones that are kept too.
  std::vector<bson::Document> List(bool all);

 private:
  struct Entry {
    std::shared_ptr<StatementJob> job;
    const Operation* client = nullptr;  // Null if an earlier leader began it.
    std::vector<Done> waiters;
  };
  using Entries = std::list<Entry>;

  void Run(const std::shared_ptr<StatementJob>& job, const Operation& client,
           std::function<void(Outcome)> done);
  void Resume(Term term);
  void Remove(Entries::iterator entry, const std::optional<Error>& error,
              const StatementProgress& progress);
  Entries::iterator Find(Term term, int64_t id);
  Error NotRunning(Term term, int64_t id) const;

  Services& services_;
  MergeTurns merge_turns_;
  std::mutex mutex_;
  Entries entries_;
  Term resumed_ = 0;  // The term whose unfinished statements are all in `entries_`.
};

}  // namespace underway::write
