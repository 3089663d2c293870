// Every way in which the catalog changes, as a pure state machine.
//
// A change carries its own preconditions: Apply judges it against the catalog at its place in the
// log, so one decided by a deposed leader, or from stale votes, cannot do harm.
#pragma once

#include <span>
#include <variant>

#include "catalog/catalog.h"

namespace underway::catalog {

// Repeating it succeeds, unless it names another format or option.
struct CreateCollection {
  std::string ns;
  std::optional<Format> format;  // Else the catalog's default.
  std::optional<bool> keeps_images;
  std::optional<bson::Document> validation;
  const collation::Collator* collator = nullptr;
  uint64_t output_owner = 0;
  std::string tenant_field;  // It needs set version 9.
};
// Or a view. See Catalog::kept_names, of which releases before 0.6.1 know nothing.
struct DropCollection {
  std::string ns;
  bool keeps_name = false;
};
struct DropDatabase {
  std::string name;
  bool keeps_names = false;
};
// The start marker. Creates the collection if need be. Indexes that exist are skipped, and those
// being built are joined.
struct StartBuild {
  std::string ns;
  std::vector<IndexSpec> specs;
  int64_t docs_per_second = 0;
};
// Dropping an unfinished index takes it out of its job, which is aborted once it has none.
struct DropIndexes {
  std::string ns;
  std::vector<std::string> names;
};
struct HideIndex {
  std::string ns;
  std::string name;
  bool hidden = true;
};
// Joins a running migration to the same format, and does nothing if there is nothing to do.
struct StartMigration {
  std::string ns;
  Format to;
  int64_t docs_per_second = 0;
};
struct Vote {
  JobId job = 0;
  MemberId member;
  bool complete = true;        // False takes the vote back.
  uint64_t verifications = 0;  // As the member knew them: a vote from before the last is refused.
};
// Applied for each Verify entry: the member's disk may be older than its votes.
struct LapseVotes {
  MemberId member;
};
struct AssignSlots {
  JobId job = 0;
  std::set<MemberId> members;
  std::set<MemberId> copiers;
};
// See Catalog::aside.
struct SetAside {
  std::set<MemberId> members;
};
// The leader repeats it to log how far its verdict has got.
struct Enforce {
  JobId job = 0;
  std::optional<bson::Document> verdict;
};
struct CommitJob {
  JobId job = 0;
  bool keep_controls = false;  // See Job.
};
// Aborting a build removes its indexes. Aborting a migration starts one back to the former format,
// for the members that have switched.
struct AbortJob {
  JobId job = 0;
  Error reason{Code::kIndexBuildAborted, "the job was aborted by an operator"};
};
struct ControlJob {
  JobId job = 0;
  std::optional<bool> paused;
  std::optional<int64_t> docs_per_second;
  bool answered = false;  // Clears Job::unanswered.
};
struct SetDefaultFormat {
  Format format;
};
// Succeeds only if the user's record is `expected`. No record means no such user.
struct SetUser {
  std::string id;
  std::optional<bson::Document> expected;
  std::optional<bson::Document> record;
  bool only_if_first = false;  // Refused once any user exists.
};

// Starts or joins the build of an index that takes over the name of a committed one. That one is
// retired at the commit, and until then its rules hold too.
struct ReplaceIndex {
  std::string ns;
  IndexSpec spec;
  int64_t docs_per_second = 0;
  bool awaited = false;  // Sets Job::unanswered.
};
// Every member has `successor` ready, so none needs the retired indexes of that name.
struct ForgetRetired {
  std::string ns;
  IndexId successor = 0;
};
enum class Uniqueness { kNone, kPrepared, kUnique };
// Of a committed index. It becomes unique only if `preparation` is still its own: the leader found
// no duplicate in that period, and none can have been added.
struct SetUniqueness {
  std::string ns;
  IndexId index = 0;
  Uniqueness to = Uniqueness::kNone;
  uint64_t preparation = 0;
};
// Makes an index of one field a TTL index, or changes its period.
struct SetExpiry {
  std::string ns;
  IndexId index = 0;
  int64_t seconds = 0;
  std::optional<bool> hidden;  // Also hides or shows it.
};

struct SetOptions {
  std::string ns;
  std::optional<bool> keeps_images;
  std::optional<bson::Document> validation;  // The fields that change.
  std::optional<std::string> tenant_field;   // Empty for none. It needs set version 9.
};
// Creates a view, or with `expected` replaces that definition.
struct SetView {
  std::string ns;
  std::optional<bson::Document> expected;
  bson::Document definition;
};
// The collection keeps its id, so its data, indexes and jobs follow it.
struct RenameCollection {
  std::string ns;
  std::string to;
  bool drop_target = false;
  // An aborted job's error quotes values, so its record stays in its database. Release 0.6.0
  // neither sets nor reads this.
  bool leaves_errors = false;
};
// Sets the block of this name, or without one lifts it. Refused if its epoch would fall.
struct SetWriteBlock {
  std::string name;
  std::optional<WriteBlock> block;
};

// Makes all of the changes, or none.
struct SetUsers {
  std::vector<SetUser> changes;
};

// Joins these to Catalog::marks, but for what has been renamed or dropped. It needs set version 9.
struct AddMarks {
  std::map<std::string, Marks> by_ns;
};

// The order is stored in logs: add only at the end.
using Change = std::variant<CreateCollection, DropCollection, DropDatabase, StartBuild, DropIndexes,
                            HideIndex, StartMigration, Vote, LapseVotes, AssignSlots, Enforce,
                            CommitJob, AbortJob, ControlJob, SetDefaultFormat, SetUser,
                            ReplaceIndex, ForgetRetired, SetUniqueness, SetExpiry, SetOptions,
                            SetView, RenameCollection, SetWriteBlock, SetAside, SetUsers, AddMarks>;

// What `change` does to users. The result borrows it.
std::span<const SetUser> UserChangesIn(const Change& change);

// Whether the two would hold the same entries, refuse the same writes and expire the same
// documents.
bool SameDefinitionAndExpiry(const IndexSpec& a, const IndexSpec& b);

struct Applied {
  bool changed = false;
  bool created_collection = false;
  std::vector<JobId> jobs;  // Started or joined. A job that this change started comes last.
  std::map<JobId, std::vector<std::string>> index_names;  // Those that it wants of each build.
};

// Throws an Error, leaving `catalog` as it was, if the change is refused. At apply that makes its
// entry a no-op, on every member alike. `wall_ms` comes from the entry.
Applied Apply(Catalog& catalog, const Change& change, int64_t wall_ms);

// BSON. Decoding throws kUnsupportedFormat for a kind of change from a newer release.
bson::Document EncodeChange(const Change& change);
Change DecodeChange(bson::View bytes);

// Whether `ns` is in a database that dumps leave out.
bool IsReserved(std::string_view ns);

// Throw kInvalidNamespace and kInvalidOptions.
void CheckNamespace(std::string_view ns);
void CheckFormat(const Format& format);
// Whether a collection could be clustered by it, or have it as its tenant field.
bool IsPlainPath(std::string_view path);

}  // namespace underway::catalog
