// Watching and steering jobs, and starting migrations.
#include "base/disk_wait.h"
#include "command/handlers/formats.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "job/engine.h"
#include "member/member.h"
#include "store/snapshot.h"
#include "write/archive_mark.h"
#include "write/rules/restore_hold.h"
#include "write/statements/statement_record.h"
#include "write/writer.h"

namespace underway::command {
namespace {

constexpr std::chrono::seconds kDiskPatience{5};

[[noreturn]] void FailForDisk(Call& /*call*/) {
  Fail(Code::kExceededTimeLimit, "the member cannot read its jobs in time: its disk may hang");
}

// Runs `next(call, read())`. Neither a network thread nor the client waits for a disk that hangs.
template <class Read, class Next>
void ReadRecords(Call& call, const Read& read, Next next) {
  const auto records = std::make_shared<decltype(read())>();
  try {
    Operation from_memory;
    from_memory.SetInline(true);
    from_memory.AvoidDisk();
    const Operation::Scope scope(from_memory);
    *records = read();
  } catch (const TooLongForInline&) {
    Pool& pool = call.service().records_pool();
    if (pool.queued() >= call.service().options().max_queued_requests ||
        (pool.full() && DiskWait::Longest(Clock::now()) >= kDiskPatience)) {
      FailForDisk(call);
    }
    const Done done =
        call.AwaitSuccess([records, next](Call& call) { next(call, std::move(*records)); });
    call.WakeAt(Clock::now() + kDiskPatience, FailForDisk);
    return pool.Post([records, read, done] {
      std::optional<Error> failure;
      try {
        *records = read();
      } catch (const Error& error) {
        failure = error;
      } catch (const std::exception& unexpected) {
        failure = Error(Code::kInternalError, unexpected.what());
      }
      done(failure);
    });
  }
  next(call, std::move(*records));
}

// The error of an aborted build quotes stored values, which may be many, or not be text.
bson::Document Presentable(bson::View job, bool with_duplicates) {
  bson::Builder out;
  for (const bson::Element& field : job) {
    if (field.name == "error") {
      bson::Builder error;
      AddError(error, Error(Code::kIndexBuildAborted, std::string(field.value.AsString())));
      out.Add(field.name, error.Finish()["errmsg"]);
    } else if (HoldsOnlyText(field) &&
               (with_duplicates || (field.name != "duplicates" && field.name != "keyValue"))) {
      out.Add(field);
    }
  }
  return out.Finish();
}

// The status answers through any outage, so also to a user who may have been dropped.
bool MayHaveBeenDropped(Call& call) {
  return call.service().options().require_login && call.user() != nullptr &&
         call.service().users().IsStale(call.started()) &&
         auth::User::Id(call.user()->database, call.user()->name) != member::Users::kKeyHolder;
}

// An error's code and details follow it, and end the entry.
bson::Document WithoutStoredValues(bson::View job) {
  bson::Builder out;
  for (const bson::Element& field : job) {
    if (field.name == "error") break;
    out.Add(field);
  }
  out.Add("error", "the reason is withheld until a leader confirms this member's users");
  return out.Add("code", job["code"]).Finish();
}

// A statement has no record while it searches or waits. Its request ends only once the record is
// applied, so a listing that takes these first misses none.
void AddOpenRequests(Call& call) {
  auto requests = call.service().listing_fence().NoteListing(Clock::now());
  for (auto& [number, request] : call.member().writer().statement_turns().holders()) {
    requests.push_back(std::move(request));
  }
  call.reply().OpenArray("openRequests");
  for (const ListingFence::OpenRequest& request : requests) {
    if (!call.Allows(auth::Level::kRead, DatabaseOf(request.ns))) continue;
    call.reply().PushOpen().Add("kind", request.merges    ? "merge"
                                        : request.deletes ? "delete"
                                                          : "update");
    call.reply().Add("ns", request.ns).Add("started", bson::Date{request.started_ms}).Close();
  }
  call.reply().Close();
}

struct Listing {
  std::vector<bson::Document> jobs;
  std::vector<std::string> expiry_held;
  std::optional<int64_t> archive_age;
};

Listing ReadListing(member::Member& member, bool all, std::optional<int64_t> explained) {
  const auto snapshot = member.store().Current();
  std::vector<bson::Document> jobs = member.ListJobs(all);
  for (bson::Document& job : jobs) {
    if (ToInteger(Field(job, "id")) == explained) job = member.jobs().Explain(job);
  }
  return {std::move(jobs), write::HeldCollections(*snapshot),
          write::ArchiveAge(*snapshot, member.replica().clock().NowMillis())};
}

// A user sees the jobs on collections that it may monitor. A job's error can quote documents, so
// such a job needs the right to read. Older jobs make room for newer ones.
void AddListing(Call& call, Listing listing) {
  constexpr size_t kMaxDetailedBytes = 1 << 20;
  std::vector<bson::Document>& jobs = listing.jobs;
  int64_t forgotten_before = 0;  // The job that says so may be one that the user cannot see.
  for (const bson::Document& job : jobs) {
    if (IsTruthy(job["earlierJobsForgotten"]))
      forgotten_before = std::max(forgotten_before, ToInteger(Field(job, "id")));
  }
  if (forgotten_before != 0) call.reply().Add("jobsForgottenBefore", forgotten_before);
  std::erase_if(jobs, [&](const bson::Document& job) {
    const auth::Level needed = job["error"].missing() ? auth::Level::kMonitor : auth::Level::kRead;
    return !call.Allows(needed, DatabaseOf(ToString(Field(job, "ns"))));
  });
  const bool withhold = MayHaveBeenDropped(call);
  size_t bytes = 0;
  for (auto job = jobs.rbegin(); job != jobs.rend(); ++job) {
    if ((*job)["error"].missing()) continue;
    *job = withhold ? WithoutStoredValues(*job) : Presentable(*job, bytes < kMaxDetailedBytes);
    bytes += job->bytes().size();
  }
  call.reply().OpenArray("jobs");
  for (const bson::Document& job : jobs) call.reply().Push(job.view());
  call.reply().Close().OpenArray("expiryHeld");
  for (const std::string& ns : listing.expiry_held) {
    if (call.Allows(auth::Level::kMonitor, DatabaseOf(ns))) call.reply().Push(ns);
  }
  call.reply().Close();
  if (listing.archive_age) call.reply().Add("archiveAgeSeconds", *listing.archive_age);
}

void ListJobs(Call& call) {
  const bool all = call.arguments().Flag("all");
  if (all) AddOpenRequests(call);
  const std::optional<int64_t> explained = call.arguments().Count("explain");
  ReadRecords(
      call,
      [&member = call.member(), all, explained] { return ReadListing(member, all, explained); },
      AddListing);
}

catalog::Change ParseAction(const Arguments& arguments, catalog::JobId id) {
  const std::string_view action = ToString(arguments["action"]);
  const std::optional<int64_t> rate = arguments.Count("docsPerSecond");
  if (action == "pause" || action == "resume") {
    return catalog::ControlJob{id, action == "pause", rate};
  }
  if (action == "limit" && rate) return catalog::ControlJob{id, std::nullopt, rate};
  if (action == "abort" && !rate) return catalog::AbortJob{id};
  Fail(Code::kBadValue, "the action must be pause, resume, abort, or limit with docsPerSecond");
}

// The refusal must not name a database that the user may not see.
void RequireControl(const Call& call, auth::Level level, int64_t id, std::string_view ns) {
  if (call.Allows(level, DatabaseOf(ns))) return;
  Fail(Code::kUnauthorized, "not authorized to control job {}", id);
}

void ControlStatement(Call& call, const std::vector<write::StatementProgress>& statements) {
  call.Reauthorize();  // It may have waited for the disk.
  const int64_t id = ToInteger(call.request().body.front());
  const auto job = std::ranges::find(statements, id, &write::StatementProgress::id);
  if (job == statements.end()) Fail(Code::kNoSuchKey, "there is no job {}", id);
  RequireControl(call, auth::Level::kEdit, id, job->ns);
  const catalog::Change action = ParseAction(call.arguments(), id);
  write::StatementJobs& jobs = call.member().writer().statement_jobs();
  if (const auto* control = std::get_if<catalog::ControlJob>(&action)) {
    jobs.Control(*control, call.AwaitSuccess([](Call&) {}));
  } else {
    jobs.Abort(id, call.AwaitSuccess([](Call&) {}));
  }
}

// It takes the right that starting the job took.
void ControlJob(Call& call) {
  const int64_t id = ToInteger(call.request().body.front());
  if (id >= write::kFirstStatementJob) {
    return ReadRecords(
        call, [snapshot = call.snapshot()] { return write::ListStatements(*snapshot); },
        ControlStatement);
  }
  const catalog::Job* job = call.snapshot()->catalog().FindJob(id);
  if (job == nullptr) Fail(Code::kNoSuchKey, "there is no job {}", id);
  const bool build = job->kind == catalog::JobKind::kIndex;
  RequireControl(call, build ? auth::Level::kWrite : auth::Level::kAdmin, id, job->ns);
  ChangeCatalog(call, ParseAction(call.arguments(), id));
}

void ResumeExpiry(Call& call) {
  call.member().writer().LogRecords(write::StageExpiryResume, call.AwaitSuccess([](Call&) {}));
}

void Migrate(Call& call) {
  const Arguments& arguments = call.arguments();
  ChangeCatalog(
      call,
      catalog::StartMigration{call.request().Namespace(), ParseFormat(call, arguments["to"]),
                              arguments.Count("docsPerSecond").value_or(0)},
      [](Call& call, const catalog::Applied& applied) {
        if (!applied.jobs.empty()) call.reply().Add("jobId", applied.jobs.back());
      });
}

void SetDefaultFormat(Call& call) {
  ChangeCatalog(call, catalog::SetDefaultFormat{ParseFormat(call, call.request().body.front())});
}

}  // namespace

std::vector<Command> JobCommands() {
  return {
      {"listJobs", ListJobs, Kind::kLocal, Need::kLogin, {"all", "explain"}, "", kOnAdmin},
      {"controlJob",
       ControlJob,
       Kind::kChange,
       Need::kLogin,
       {"action", "docsPerSecond"},
       "",
       kOnAdmin},
      {"resumeExpiry", ResumeExpiry, Kind::kChange, Need::kAdmin, {}, "", kOnAdmin},
      {"migrate", Migrate, Kind::kChange, Need::kAdmin, {"to", "clusterBy", "docsPerSecond"}},
      {"setDefaultFormat",
       SetDefaultFormat,
       Kind::kChange,
       Need::kAdmin,
       {"clusterBy"},
       "",
       kOnAdmin},
  };
}

}  // namespace underway::command
