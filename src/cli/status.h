// What a set is doing, as `status`, `jobs list` and `fleet status` show it.
#pragma once

#include <string>

#include "cli/terminal.h"

namespace underway::cli {

struct SetStatus {
  // Asks every member. It needs no leader.
  static SetStatus Of(client::Client& client);

  // One member leads and commits, and all serve. None knows of data that the set has lost.
  bool Healthy() const;
  std::string_view Health() const;
  // {ok, set, term, leader, waitingFor, expiryHeld, archiveAgeSeconds, members: [{address, role,
  // entriesBehind, secondsBehind, columnsPercent, release, freeBytes, note}], jobs}
  bson::Document ToDocument() const;
  std::string Text() const;

  struct Member {
    client::Server server;
    std::optional<int64_t> entries_behind;  // In applying the log, as the leader sees it.
    std::optional<int64_t> seconds_behind;
    std::optional<int64_t> columns_percent;  // Of its documents, those that have column files.
    std::optional<int64_t> free_bytes;
    std::string release;
    std::string note;
    bool progresses = true;
    bool hears_earlier_set = false;
  };

  std::string name;
  std::string leader;
  int64_t term = 0;
  std::vector<std::string> waiting_for;
  std::vector<std::string> expiry_held;        // As the leader says.
  std::optional<int64_t> archive_age_seconds;  // Likewise.
  std::vector<Member> members;
  client::SetJobs jobs;
};

double MeanPercent(const client::SetJobs& members, int64_t id);

// Finds the member that holds up a fleet's jobs the most, and why.
class Straggler {
 public:
  void Consider(const std::string& set, const client::SetJobs& members, int64_t id);

  // {set, member, job, percent, reason}. Both are empty if no job is unfinished.
  bson::View found() const { return found_; }
  std::string Text() const;

 private:
  std::optional<std::tuple<bool, bool, double, double>> lateness_;
  bson::Document found_;
};

// Adds `members`: each one's entry for the job.
void DescribeParts(bson::Builder& out, const client::SetJobs& members, int64_t id);
std::string JobTitle(bson::View job);
// Adds jobs: [{id, kind, ns, indexes, members: [{address, and that member's listJobs entry}]}].
void DescribeJobs(bson::Builder& out, const client::SetJobs& members, bool with_finished);
std::string JobsText(const client::SetJobs& members, bool with_finished);

}  // namespace underway::cli
