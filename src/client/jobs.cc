#include "client/jobs.h"

#include <algorithm>
#include <utility>

#include "bson/compare.h"
#include "bson/fields.h"
#include "collation/spec.h"
#include "index/spec.h"
#include "index/text_spec.h"

namespace underway::client {
namespace {

constexpr std::chrono::milliseconds kFirstPollInterval{5};
constexpr std::chrono::milliseconds kPollInterval{100};

std::optional<int64_t> LatestJob(const SetJobs& members, bool with_finished,
                                 const std::function<bool(bson::View)>& matches) {
  std::optional<int64_t> latest;
  for (const auto& [id, job] : JobsById(members, with_finished)) {
    if (matches(job) && CountIn("aborted", members, id) == 0) latest = id;
  }
  return latest;
}

// The leader may have nothing left to do while a slower member is still at work, or is catching up
// and has not heard of the job.
std::optional<int64_t> JobToAwait(Client& client, bson::View reply,
                                  const std::function<bool(bson::View)>& matches) {
  if (const auto id = bson::Optional(reply, "jobId", bson::ToInteger)) return id;
  const SetJobs members = ListJobs(client, true);
  if (const auto id = LatestJob(members, false, matches)) return id;
  const std::optional<int64_t> done = LatestJob(members, true, matches);
  const auto unaware = [&](const MemberJobs& member) {
    return member.server.answers() && !member.server.serves() && member.Find(*done).empty();
  };
  return done && std::ranges::any_of(members, unaware) ? done : std::nullopt;
}

bson::Builder BuildCommand(const Namespace& ns, bson::View index, int64_t docs_per_second) {
  bson::Builder command = Command("createIndexes", ns.collection);
  command.OpenArray("indexes").Push(index).Close().Add("wait", false);
  if (docs_per_second > 0) command.Add("docsPerSecond", docs_per_second);
  return command;
}

std::function<bool(bson::View)> BuildsIndex(const Namespace& ns, bson::View index) {
  return [&ns, name = bson::ToString(bson::Field(index, "name"))](bson::View job) {
    return IsOf(job, "index", ns) && std::ranges::count(StringsIn(job, "indexes"), name) > 0;
  };
}

// One for which an earlier run would still wait. Neither an index's first build, nor a member that
// catches up or has no vote, is a reason to leave out a rebuild.
std::optional<int64_t> AwaitedReplacement(Client& client,
                                          const std::function<bool(bson::View)>& matches) {
  SetJobs members = ListJobs(client, true);
  std::erase_if(members, [](const MemberJobs& member) { return !member.server.votes; });
  return LatestJob(members, false,
                   [&](bson::View job) { return matches(job) && IsTruthy(job["replaces"]); });
}

// The server may have stored the filter in the spelling of an equal one.
bool SameFilter(bson::View stored, bson::View wanted) {
  const bson::Value a = stored["partialFilterExpression"];
  const bson::Value b = wanted["partialFilterExpression"];
  if (bson::Compare(a, b) == 0) return true;
  if (!a.is(bson::Type::kDocument) || !b.is(bson::Type::kDocument)) return false;
  index::ParseSpec(wanted, true);  // Only a filter that an index may have can be compared.
  return index::SamePartialFilter(a.AsView(), b.AsView());
}

bson::View CollationOf(bson::View index) {
  return bson::Optional(index, "collation", bson::ToDocument).value_or(bson::View());
}

// An index that names no collation gets that of the _id index.
bool SameCollation(Client& client, const Namespace& ns, bson::View stored, bson::View wanted) {
  const auto ids = CollationOf(wanted).empty() ? IndexesNamed(client, ns, "_id_")
                                               : std::vector<bson::Document>();
  if (!ids.empty()) wanted = bson::ToDocument(bson::Field(ids[0], "spec"));
  return collation::Parse(CollationOf(stored)) == collation::Parse(CollationOf(wanted));
}

bool SameOptions(Client& client, const Namespace& ns, bson::View a, bson::View wanted) {
  const bool text = index::IsTextKey(ToDocument(bson::Field(wanted, "key")));
  const bson::Document b =
      text ? index::Describe(index::ParseSpec(wanted, true)) : bson::Document(wanted);
  const auto same_value = [&](const char* name) { return bson::Compare(a[name], b[name]) == 0; };
  const auto same_flag = [&](const char* name) { return IsTruthy(a[name]) == IsTruthy(b[name]); };
  if (text && !std::ranges::all_of(std::array{"weights", "default_language", "language_override"},
                                   same_value))
    return false;
  return same_value("key") && same_value("expireAfterSeconds") && same_flag("unique") &&
         same_flag("sparse") && same_flag("hidden") && SameFilter(a, b) &&
         (text || SameCollation(client, ns, a, b));
}

// createIndexes is content with an index that a replacement is about to take away.
void RefuseIfBeingReplaced(Client& client, const Namespace& ns, bson::View index) {
  const std::string_view name = bson::ToString(bson::Field(index, "name"));
  const std::vector<bson::Document> named = IndexesNamed(client, ns, name);
  const auto wanted = [&](const bson::Document& row) {
    return SameOptions(client, ns, bson::ToDocument(bson::Field(row, "spec")), index);
  };
  if (named.empty() || !wanted(named.front()) || wanted(named.back())) return;
  Fail(Code::kConflictingOperationInProgress,
       "the index {} of {} is being replaced by one with another definition", name, ns.Full());
}

void ThrowIfAborted(const SetJobs& members, int64_t id) {
  for (const MemberJobs& member : members) {
    const bson::View job = member.Find(id);
    if (PhaseOf(job) != "aborted") continue;
    Fail(Code::kIndexBuildAborted, "job {} was aborted: {}", id,
         bson::Optional(job, "error", bson::ToString).value_or("no reason given"));
  }
}

bool HasResultOf(Client& client, bson::View job) {
  const Namespace ns = Namespace::Parse(bson::ToString(bson::Field(job, "ns")));
  if (IsOf(job, "migration", ns)) {
    const bson::Document stats =
        client.Run(ns.database, Command("collStats", ns.collection).Finish());
    return bson::Compare(stats["storageFormat"], job["to"]) == 0 &&
           bson::Compare(stats["clusterBy"], job["clusterBy"]) == 0;
  }
  // An index that the job was to replace has the name too.
  const auto is_from_job = [&](const bson::Document& row) {
    return !IsTruthy(row["building"]) && bson::Compare(row["jobId"], job["id"]) == 0;
  };
  return IsOf(job, "index", ns) &&
         std::ranges::all_of(StringsIn(job, "indexes"), [&](const std::string& name) {
           return std::ranges::any_of(IndexesNamed(client, ns, name), is_from_job);
         });
}

bool HasSucceeded(bson::View job) { return IsTruthy(job["committed"]) || PhaseOf(job) == "done"; }

void RequireSuccess(Client& client, int64_t id, bson::View last_seen) {
  if (HasSucceeded(last_seen)) return;
  if (last_seen.empty())
    Fail(Code::kNoSuchKey, "job {} has ended, and its outcome is no longer kept", id);
  if (!HasResultOf(client, last_seen))
    Fail(Code::kIndexBuildAborted, "job {} has ended without its result", id);
}

bool Hears(Client& client, const std::string& listener, const std::string& speaker) {
  const bson::Document status =
      client.RunOn(listener, "admin", Command("replSetGetStatus", 1).Finish());
  return std::ranges::any_of(
      bson::ToArray(bson::Field(status, "members")), [&](const bson::Element& element) {
        const bson::View member = bson::ToDocument(element);
        return bson::ToString(bson::Field(member, "name")) == speaker && IsTruthy(member["health"]);
      });
}

// Such a member gets on with a job only when it returns, like one that is down.
bool IsCutOff(Client& client, const std::string& leader, const std::string& member) {
  try {
    return !Hears(client, leader, member) || !Hears(client, member, leader);
  } catch (const Error& error) {
    if (!MayRetry(error)) throw;
    return false;
  }
}

}  // namespace

bson::View MemberJobs::Find(int64_t id) const {
  for (const bson::Document& job : jobs) {
    if (bson::ExactInteger(job["id"]) == id) return job;
  }
  return {};
}

SetJobs ListJobs(Client& client, bool with_finished, std::optional<int64_t> explained) {
  bson::Builder request = Command("listJobs", 1);
  if (explained) request.Add("explain", *explained);
  const auto command = request.Add("all", with_finished).Finish();
  SetJobs members;
  bool leader_hangs = false;
  for (const Server& server : client.topology()->Settled().Members()) {
    MemberJobs& member = members.emplace_back(MemberJobs{server, server.error});
    if (server.role == Role::kUnreachable) continue;
    try {
      const bson::Document reply = client.RunOn(server.address, "admin", command);
      for (const auto& job : bson::ToArray(bson::Field(reply, "jobs"))) {
        member.jobs.emplace_back(bson::ToDocument(job));
      }
      member.expiry_held = StringsIn(reply, "expiryHeld");
      member.archive_age_seconds = bson::Optional(reply, "archiveAgeSeconds", bson::ToInteger);
    } catch (const Error& error) {
      if (!MayRetry(error)) throw;
      member.error = error.what();
      if (error.code() != Code::kExceededTimeLimit) continue;
      leader_hangs |= server.role == Role::kLeader;
      member.server.role = Role::kUnreachable;
      member.server.error = member.error;
    }
  }
  if (!leader_hangs) return members;
  // It has had time to hand over.
  const TopologyView now = client.topology()->Current();
  for (MemberJobs& member : members) {
    const auto server = std::ranges::find(now.servers, member.server.address, &Server::address);
    if (member.error.empty() && server != now.servers.end()) member.server.role = server->role;
  }
  return members;
}

std::string_view PhaseOf(bson::View job) {
  return bson::Optional(job, "phase", bson::ToString).value_or("");
}

bool HasEnded(bson::View job) { return PhaseOf(job) == "done" || PhaseOf(job) == "aborted"; }

bool IsOf(bson::View job, std::string_view kind, const Namespace& ns) {
  return bson::ToString(bson::Field(job, "kind")) == kind &&
         bson::ToString(bson::Field(job, "ns")) == ns.Full();
}

std::map<int64_t, bson::View> JobsById(const SetJobs& members, bool with_finished) {
  std::map<int64_t, bson::View> jobs;
  for (const MemberJobs& member : members) {
    for (const bson::Document& job : member.jobs) {
      const int64_t id = bson::ToInteger(bson::Field(job, "id"));
      // A member that is cut off has not heard of an abort.
      if (with_finished || (!HasEnded(job) && CountIn("aborted", members, id) == 0)) {
        jobs.emplace(id, job);
      }
    }
  }
  return jobs;
}

size_t CountIn(std::string_view phase, const SetJobs& members, int64_t id) {
  return std::ranges::count_if(
      members, [&](const MemberJobs& member) { return PhaseOf(member.Find(id)) == phase; });
}

std::optional<int64_t> StartBuild(Client& client, const Namespace& ns, bson::View index,
                                  int64_t docs_per_second) {
  const bson::Document command = BuildCommand(ns, index, docs_per_second).Finish();
  RefuseIfBeingReplaced(client, ns, index);
  const auto job = JobToAwait(client, client.Run(ns.database, command), BuildsIndex(ns, index));
  if (job) RefuseIfBeingReplaced(client, ns, index);  // That job may have only just begun.
  return job;
}

// Unlike listIndexes, $indexStats speaks of the catalog: a late leader still lists a retired index.
std::vector<bson::Document> IndexesNamed(Client& client, const Namespace& ns,
                                         std::string_view name) {
  bson::Builder command = Command("aggregate", ns.collection);
  command.OpenArray("pipeline").PushOpen().Open("$indexStats").Close().Close().Close();
  std::vector<bson::Document> found;
  client.ForEach(ns.database, command.Open("cursor").Close().Finish(), [&](bson::View row) {
    if (bson::ToString(bson::Field(row, "name")) == name) found.emplace_back(row);
  });
  return found;
}

std::optional<int64_t> StartReplacement(Client& client, const Namespace& ns, bson::View index,
                                        int64_t docs_per_second, Replace how) {
  const auto named = IndexesNamed(client, ns, bson::ToString(bson::Field(index, "name")));
  if (named.size() == 1 &&
      SameOptions(client, ns, bson::ToDocument(bson::Field(named[0], "spec")), index)) {
    const auto built_it = [&](bson::View job) {
      return BuildsIndex(ns, index)(job) && IsTruthy(job["committed"]);
    };
    const std::optional<int64_t> job = how == Replace::kIfDifferent
                                           ? JobToAwait(client, {}, built_it)
                                           : AwaitedReplacement(client, built_it);
    if (job || (how == Replace::kIfDifferent && !IsTruthy(named[0]["building"]))) return job;
  }
  bson::Builder command = BuildCommand(ns, index, docs_per_second);
  if (how == Replace::kAsIs) command.Add("asIs", true);
  const bson::Document reply = client.Run(ns.database, command.Add("replace", true).Finish());
  return bson::ToInteger(bson::Field(reply, "jobId"));
}

std::optional<int64_t> StartMigration(Client& client, const Namespace& ns, int format,
                                      const std::string& cluster_by, int64_t docs_per_second) {
  bson::Builder command = Command("migrate", ns.collection);
  command.Add("to", format);
  if (!cluster_by.empty()) command.Add("clusterBy", cluster_by);
  if (docs_per_second > 0) command.Add("docsPerSecond", docs_per_second);
  return JobToAwait(client, client.Run(ns.database, command.Finish()),
                    [&](bson::View job) { return IsOf(job, "migration", ns); });
}

void ControlJob(Client& client, int64_t id, std::string_view action, int64_t docs_per_second) {
  bson::Builder command = Command("controlJob", id);
  command.Add("action", action);
  if (action == "limit") command.Add("docsPerSecond", docs_per_second);
  client.Change("admin", command.Finish(), [&](const Error&) {
    return action == "abort" && CountIn("aborted", ListJobs(client, true), id) != 0;
  });
}

void AwaitJob(Client& client, int64_t id, const std::function<void(const SetJobs&)>& show,
              bson::View listed) {
  bson::Document last_seen(listed);
  // A member that had applied this much, and does not list the job, has nothing left to do.
  const uint64_t started_by = client.clock().time();
  const auto has_finished = [&](const MemberJobs& member) {
    const bson::View job = member.Find(id);
    if (!job.empty()) return PhaseOf(job) == "done";
    return member.error.empty() && member.server.serves() &&
           member.server.applied_time >= started_by;
  };
  const auto patience = client.topology()->uri().selection_timeout;
  const Clock::time_point began = Clock::now();
  // A short job is seen to end soon, and a long one is not asked about often.
  const auto pause = [began] {
    std::this_thread::sleep_for(
        std::clamp<Clock::duration>((Clock::now() - began) / 4, kFirstPollInterval, kPollInterval));
  };
  for (Deadline give_up = began + patience;; pause()) {
    SetJobs members = ListJobs(client, true);
    show(members);
    ThrowIfAborted(members, id);
    std::erase_if(members, [](const MemberJobs& member) { return !member.server.votes; });
    for (const MemberJobs& member : members) {
      const bson::View job = member.Find(id);
      if (!job.empty() && !HasSucceeded(last_seen)) last_seen = bson::Document(job);
    }
    const auto leader = std::ranges::find(
        members, Role::kLeader, [](const MemberJobs& member) { return member.server.role; });
    const auto is_awaited = [&](const MemberJobs& member) {
      if (member.server.role == Role::kUnreachable || has_finished(member)) return false;
      return member.server.serves() || leader == members.end() ||
             !IsCutOff(client, leader->server.address, member.server.address);
    };
    if (2 * std::ranges::count_if(members, has_finished) > std::ssize(members) &&
        std::ranges::none_of(members, is_awaited)) {
      return RequireSuccess(client, id, last_seen);
    }
    const bool sees_majority =
        2 * std::ranges::count_if(
                members,
                [](const MemberJobs& member) { return member.server.role != Role::kUnreachable; }) >
        std::ssize(members);
    const bool led = std::ranges::any_of(members, [](const MemberJobs& member) {
      return member.server.answers() && member.server.knows_leader;
    });
    if (sees_majority && led) {
      give_up = Clock::now() + patience;
    } else if (Clock::now() > give_up) {
      Fail(Code::kHostUnreachable, "lost sight of job {}: {} ({})", id,
           sees_majority ? "there is no leader" : "a majority is unreachable",
           client.topology()->Current().Describe());
    }
  }
}

}  // namespace underway::client
