// Describes the plan of a read, or of the search that a write begins with. It changes nothing.
#include <algorithm>

#include "command/handlers/mirroring.h"
#include "command/handlers/reads.h"
#include "command/handlers/views.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "member/member.h"

namespace underway::command {
namespace {

query::Verbosity ParseVerbosity(const Arguments& arguments) {
  const auto name = arguments.Optional("verbosity", bson::ToString).value_or("allPlansExecution");
  if (name == "queryPlanner") return query::Verbosity::kQueryPlanner;
  if (name != "executionStats" && name != "allPlansExecution") {
    Fail(Code::kFailedToParse, "unknown verbosity '{}'", name);
  }
  return query::Verbosity::kExecutionStats;
}

bson::Document Describe(Call& call, const Request& inner, query::Verbosity verbosity) {
  const std::string_view name = inner.command->name;
  if (HasIdRange(inner.arguments)) Unsupported("explain of min and max");
  if (name == "aggregate") return OpenPipeline(call, inner)->Explain(call.op(), verbosity);
  if ((name == "find" || name == "count" || name == "distinct") &&
      IsOnView(call, inner.Namespace())) {
    return OpenViewQuery(call, inner)->Explain(call.op(), verbosity);
  }
  if (name == "find" || name == "count" || name == "distinct" || name == "findAndModify") {
    return OpenQuery(call, inner, inner.arguments).plan().Explain(call.op(), verbosity);
  }
  if (name != "update" && name != "delete") Unsupported(fmt::format("explain of {}", name));
  if (inner.batch.size() != 1) Fail(Code::kInvalidLength, "explain takes one statement");
  const Arguments statement = name == "update" ? UpdateStatement(inner.batch.front())
                                               : DeleteStatement(inner.batch.front());
  return OpenQuery(call, inner, statement).plan().Explain(call.op(), verbosity);
}

void Explain(Call& call) {
  const Request inner = call.request().Inner(ToDocument(call.request().body.front()));
  if (inner.max_time_ms != 0) {
    const Deadline deadline = call.started() + std::chrono::milliseconds(inner.max_time_ms);
    call.op().set_deadline(std::min(deadline, call.op().deadline()));
  }
  const bson::Document description = Describe(call, inner, ParseVerbosity(call.arguments()));
  bson::Builder& reply = call.reply();
  reply.Add("explainVersion", "1").AddAll(description);
  reply.Open("serverInfo").Add("host", call.member().options().self);
  reply.Add("version", kProtocolRelease).Close();
}

}  // namespace

std::vector<Command> ExplainCommands() {
  return {{"explain", Explain, Kind::kInspect, Need::kRead, {"verbosity"}}};
}

}  // namespace underway::command
