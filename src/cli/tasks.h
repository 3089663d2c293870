// Index builds and migrations as an operator asks for them, for one set or a fleet.
//
// A task keeps no state: running it again joins the jobs that it started, or finds them done.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cli/dry_run.h"
#include "cli/options.h"
#include "client/jobs.h"

namespace underway::cli {

struct TaskObserver {
  std::function<void(const std::string&)> say;
  std::function<void(int64_t id, const client::SetJobs&)> show;
};

// Run returns {jobs: [{ns, id, done, unreachable: [MEMBER], behind: [MEMBER]}]}, where a collection
// with nothing to do has no id. It throws if a job fails. Intent says what Run would change.
class IndexTask {
 public:
  static constexpr unsigned kRisks = kExpiry | kMissingField;

  void AddTo(CLI::App& command);
  bson::Document Run(client::Client& client, const TaskObserver& observer, bool wait) const;

  fleet::Intent Intent() const;
  bool MayNeedConsent() const { return expire_after_seconds_.has_value(); }

  // Throws if the options make no sense.
  void Check() const { Definition(), ns(); }
  client::Namespace ns() const { return ParseNamespace(ns_); }
  bson::Document Definition() const;

 protected:
  void AddDefinition(CLI::App& command);

  std::string ns_;
  std::string key_;
  std::string name_;
  std::string partial_filter_;
  std::string collation_;
  bool unique_ = false;
  bool sparse_ = false;
  bool hidden_ = false;
  std::optional<int32_t> expire_after_seconds_;
  int64_t docs_per_second_ = 0;
};

// Gives the name of an index to a new one, and leaves no member without either meanwhile.
class ReplaceTask : public IndexTask {
 public:
  static constexpr unsigned kRisks = IndexTask::kRisks | kLosingUniqueness;

  void AddTo(CLI::App& command);
  bson::Document Run(client::Client& client, const TaskObserver& observer, bool wait) const;
  fleet::Intent Intent() const;
  bool MayNeedConsent() const { return !key_.empty(); }
  void Check() const { key_.empty() ? void(ns()) : IndexTask::Check(); }
  // Whether a second run does the work again where the first has done it.
  bool Repeats() const { return !if_different_; }

 private:
  bool if_different_ = false;
};

class MigrationTask {
 public:
  static constexpr unsigned kRisks = kMissingField;

  void AddTo(CLI::App& command);
  bson::Document Run(client::Client& client, const TaskObserver& observer, bool wait) const;
  fleet::Intent Intent() const;
  static bool MayNeedConsent() { return false; }
  void Check() const;

 private:
  std::string scope_;
  bool all_ = false;
  int format_ = 0;
  std::string cluster_by_;
  int64_t docs_per_second_ = 0;
};

// Dropping an index. It is all Intent: a fleet hides the index first, and one set does not.
class DropTask {
 public:
  static constexpr unsigned kRisks = kLosingUniqueness | kDroppingUsedIndex;

  void AddTo(CLI::App& command);
  void Check() const;
  fleet::Intent Intent() const;
  client::Namespace ns() const { return ParseNamespace(ns_); }
  const std::string& name() const { return name_; }

 private:
  std::string ns_;
  std::string name_;
};

// The collections of "DATABASE.COLLECTION", "DATABASE", or with an empty scope the whole set.
std::vector<client::Namespace> CollectionsIn(client::Client& client, const std::string& scope);

// A misspelt name must not pass for a quick job.
void RequireCollection(client::Client& client, const client::Namespace& ns);

// A task's result, of one entry.
bson::Document OnlyJob(bson::View entry);

// Waits for one job, as client::AwaitJob does, and returns its entry of a task's result.
bson::Document FollowJob(client::Client& client, const std::string& ns, int64_t id,
                         const TaskObserver& observer, bson::View listed = {});

// Runs `task` with progress on the terminal, prints its result and returns true.
bool ReportTask(const CommonOptions& options,
                const std::function<bson::Document(const TaskObserver&)>& task);

// A command that runs a task on one set.
template <class Task>
struct TaskCommand : SetOptions {
  void AddTo(CLI::App& command) {
    task.AddTo(command);
    AddNoWait(command, no_wait);
    AddDryRun(command, dry_run);
    AddConsents(command, Task::kRisks, consents);
    SetOptions::AddTo(command);
  }
  bool Run() const {
    task.Check();
    if (dry_run) return DryRun(*this, task.Intent(), consents);
    return ReportTask(*this, [this](const TaskObserver& observer) {
      client::Client client(Uri());
      if (task.MayNeedConsent()) RequireConsents(client, task.Intent(), consents);
      return task.Run(client, observer, !no_wait);
    });
  }

  Task task;
  bool no_wait = false;
  bool dry_run = false;
  fleet::Consents consents;
};

}  // namespace underway::cli
