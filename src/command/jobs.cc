// Watching and steering jobs, and starting migrations.
#include "command/formats.h"
#include "command/service.h"
#include "command/writes.h"
#include "member/member.h"
#include "store/snapshot.h"
#include "write/statement_record.h"
#include "write/writer.h"

namespace underway::command {
namespace {

// A user sees the jobs on collections that it may read.
void ListJobs(Call& call) {
  call.reply().OpenArray("jobs");
  for (const bson::Document& job : call.member().ListJobs(call.arguments().Flag("all"))) {
    const std::string_view ns = ToString(Field(job, "ns"));
    if (call.Allows(auth::Level::kRead, DatabaseOf(ns))) call.reply().Push(job.view());
  }
  call.reply().Close();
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

void ControlStatement(Call& call, int64_t id) {
  const auto statements = write::ListStatements(*call.snapshot());
  const auto job = std::ranges::find(statements, id, &write::StatementProgress::id);
  if (job == statements.end()) Fail(Code::kNoSuchKey, "there is no job {}", id);
  call.Require(auth::Level::kWrite, DatabaseOf(job->ns));
  if (!std::holds_alternative<catalog::AbortJob>(ParseAction(call.arguments(), id))) {
    Fail(Code::kIllegalOperation, "job {} is a statement, which can only be aborted", id);
  }
  call.member().writer().statement_jobs().Abort(id, call.AwaitSuccess([](Call&) {}));
}

// It takes the right that starting the job took.
void ControlJob(Call& call) {
  const int64_t id = ToInteger(call.request().body.front());
  if (id >= write::kFirstStatementJob) return ControlStatement(call, id);
  const catalog::Job* job = call.snapshot()->catalog().FindJob(id);
  if (job == nullptr) Fail(Code::kNoSuchKey, "there is no job {}", id);
  const bool build = job->kind == catalog::JobKind::kIndex;
  call.Require(build ? auth::Level::kWrite : auth::Level::kAdmin, DatabaseOf(job->ns));
  ChangeCatalog(call, ParseAction(call.arguments(), id));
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
      {"listJobs", ListJobs, Kind::kLocal, Need::kLogin, {"all"}, "", kOnAdmin},
      {"controlJob",
       ControlJob,
       Kind::kChange,
       Need::kLogin,
       {"action", "docsPerSecond"},
       "",
       kOnAdmin},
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
