// Starts and follows Underway's index builds and migrations.
//
// Nothing here keeps state: asking for a job that exists joins it, so any call bears repeating.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"

namespace underway::client {

// One member's answer to listJobs.
struct MemberJobs {
  // Empty if the member does not list it.
  bson::View Find(int64_t id) const;

  Server server;
  std::string error;  // Why there is no answer.
  std::vector<bson::Document> jobs;
  std::vector<std::string> expiry_held;  // The collections whose TTL indexes a restore has held.
  std::optional<int64_t> archive_age_seconds;
};
using SetJobs = std::vector<MemberJobs>;

// The entries of the job `explained` also say where its time has gone.
SetJobs ListJobs(Client& client, bool with_finished, std::optional<int64_t> explained = {});

// Empty for an empty job.
std::string_view PhaseOf(bson::View job);
bool HasEnded(bson::View job);
bool IsOf(bson::View job, std::string_view kind, const Namespace& ns);
// Some member's entry for each job. A job is finished if it has ended on all that list it.
std::map<int64_t, bson::View> JobsById(const SetJobs& members, bool with_finished);
size_t CountIn(std::string_view phase, const SetJobs& members, int64_t id);

// The leader's rows of $indexStats for that name: the index, then any that is to replace it.
std::vector<bson::Document> IndexesNamed(Client& client, const Namespace& ns,
                                         std::string_view name);

// Each returns the job to wait for, or nothing if every member has the result already.
// A rate of 0 is unlimited.
std::optional<int64_t> StartBuild(Client& client, const Namespace& ns, bson::View index,
                                  int64_t docs_per_second);
enum class Replace {
  kAlways,
  kIfDifferent,  // An index that has that definition already is not built again.
  kAsIs,         // It fails unless the index still has that definition.
};
// Joins a build of that definition that some member has yet to finish.
std::optional<int64_t> StartReplacement(Client& client, const Namespace& ns, bson::View index,
                                        int64_t docs_per_second, Replace how);
std::optional<int64_t> StartMigration(Client& client, const Namespace& ns, int format,
                                      const std::string& cluster_by, int64_t docs_per_second);

// "pause", "resume", "abort", or "limit" with a rate.
void ControlJob(Client& client, int64_t id, std::string_view action, int64_t docs_per_second = 0);

// Returns once a majority of the voters, and all that are reachable, have finished the job.
// Throws if it aborts, and Code::kHostUnreachable if a majority stays out of reach, or
// none of them knows of a leader.
// `show` is called on this thread, several times a second and with the last state.
// The set forgets old jobs. One whose end was missed is judged by its result, as its last entry
// describes it: `listed`, if the caller has seen one.
void AwaitJob(Client& client, int64_t id, const std::function<void(const SetJobs&)>& show,
              bson::View listed = {});

}  // namespace underway::client
