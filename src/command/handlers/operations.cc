// Seeing and ending the work in progress on this member.
#include "command/handlers/check_crew.h"
#include "command/handlers/sources.h"
#include "command/service.h"
#include "filter/filter.h"
#include "job/engine.h"
#include "member/member.h"

namespace underway::command {
namespace {

// A larger command is shown by its first field alone.
constexpr size_t kMaxShownCommandBytes = 4 << 10;

// Reads only what does not change once a call has begun.
bson::Document DescribeCall(int32_t operation_id, const Call& call) {
  const Request& request = call.request();
  const bson::Element first = request.body.front();
  const bool secret = (request.command->traits & kSecret) != 0;
  const bool named = first.value.is(bson::Type::kString) && !secret &&
                     first.value.bytes().size() <= kMaxShownCommandBytes;
  const int64_t micros = (Clock::now() - call.started()) / std::chrono::microseconds(1);
  const wire::Connection::Peer& peer = call.client().connection().peer();
  bson::Builder out;
  out.Add("type", "op").Add("opid", operation_id).Add("active", true).Add("op", "command");
  out.Add("connectionId", peer.number).Add("client", peer.address);
  out.Add("ns", fmt::format("{}.{}", request.database, named ? first.value.AsString() : "$cmd"));
  out.Add("secs_running", micros / 1'000'000).Add("microsecs_running", micros);
  if (const auth::User* user = call.user()) {
    out.OpenArray("effectiveUsers").PushOpen().Add("user", user->name).Add("db", user->database);
    out.Close().Close();
  }
  CheckCrew::Describe(call, out);
  if (!secret && request.body.bytes().size() <= kMaxShownCommandBytes) {
    return out.Add("command", request.body).Finish();
  }
  out.Open("command");
  named ? out.Add(first) : out.Add(first.name, 1);
  return out.Add("$truncated", true).Close().Finish();
}

// In the shape of MongoDB's index builds, which operators' scripts read.
bson::Document DescribeJob(bson::View job) {
  const std::string_view ns = ToString(Field(job, "ns"));
  const bool build = ToString(Field(job, "kind")) == "index";
  bson::Builder out;
  out.Add("type", "op").Add("active", true).Add("op", "command").Add("ns", ns);
  out.Add("jobId", job["id"]).Open("command");
  out.Add(build ? "createIndexes" : "migrate", CollectionOf(ns))
      .Add("indexes", job["indexes"])
      .Close();
  out.Add("msg", fmt::format("{}: {}", build ? "Index Build" : "Migration",
                             ToString(Field(job, "phase"))));
  out.Open("progress").Add("done", job["docsDone"]).Add("total", job["docsTotal"]).Close();
  return out.Finish();
}

// The older form of $currentOp, whose other fields are its filter.
void CurrentOp(Call& call) {
  if (call.op().is_inline()) return call.RunIn(call.service().status_pool(), CurrentOp);
  const bson::View body = call.request().body;
  bson::Builder conditions;
  for (auto field = ++body.begin(); field != body.end(); ++field) {
    if (field->name != "$ownOps" && !IsCommonField(*field, *call.request().command))
      conditions.Add(*field);
  }
  const bson::Document spec = conditions.Finish();
  const auto filter = filter::Filter::Parse(spec);
  call.reply().OpenArray("inprog");
  for (const bson::Document& operation : CurrentOperations(call, !IsTruthy(body["$ownOps"]))) {
    if (call.reply().size() > bson::kMaxDocumentBytes) {
      Fail(Code::kBSONObjectTooLarge, "too many operations for one reply: use $currentOp");
    }
    if (filter.Matches(operation)) call.reply().Push(operation.view());
  }
  call.reply().Close();
}

void KillOp(Call& call) {
  const int64_t wanted = ToInteger(call.arguments()["op"]);
  const bool any_owner = call.Allows(auth::Level::kAdmin, auth::kAdminDatabase);
  bool refused = false;
  call.service().ForEachCall([&](int32_t operation_id, Call& other) {
    if (operation_id != wanted) return;
    refused = !any_owner && other.owner() != call.owner();
    if (!refused) other.Interrupt();
  });
  if (refused) Fail(Code::kUnauthorized, "operation {} is another user's", wanted);
  call.reply().Add("info", "attempting to kill op");
}

}  // namespace

std::vector<bson::Document> CurrentOperations(Call& call, bool all_users) {
  if (all_users) call.Require(auth::Level::kAdmin, auth::kAdminDatabase);
  call.op().RequirePool();
  std::vector<bson::Document> operations;
  call.service().ForEachCall([&](int32_t operation_id, const Call& other) {
    if (all_users || other.owner() == call.owner()) {
      operations.push_back(DescribeCall(operation_id, other));
    }
  });
  for (const bson::Document& job : call.member().jobs().List(false)) {
    const std::string_view database = DatabaseOf(ToString(Field(job, "ns")));
    if (call.Allows(auth::Level::kRead, database)) operations.push_back(DescribeJob(job));
  }
  return operations;
}

std::vector<Command> OperationCommands() {
  return {
      {"currentOp",
       CurrentOp,
       Kind::kLocal,
       Need::kLogin,
       {},
       "",
       kOnAdmin | kOwnFields | kOnOperations},
      {"killOp",
       KillOp,
       Kind::kLocal,
       Need::kLogin,
       {"op"},
       "",
       kOnAdmin | kAudited | kOnOperations},
  };
}

}  // namespace underway::command
