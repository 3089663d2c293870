// The aggregate command, and the first stages whose documents come from the member itself.
#include "aggregate/views.h"
#include "command/cursors/batches.h"
#include "command/handlers/reads.h"
#include "command/handlers/sources.h"
#include "command/handlers/system_collections.h"
#include "command/service.h"
#include "member/member.h"
#include "store/snapshot.h"

namespace underway::command {
namespace {

using Documents = std::vector<bson::Document>;

constexpr size_t kPipelineBytesPerTick = 64;

bool OverCollection(const Request& request) { return !request.body.front().value.IsNumber(); }

Documents CurrentOpStage(Call& call, const Request& request, bson::View spec) {
  if (OverCollection(request) || request.database != auth::kAdminDatabase) {
    Fail(Code::kInvalidNamespace, "$currentOp must be run on admin, with {{aggregate: 1}}");
  }
  const Arguments options(
      "$currentOp", spec,
      {"allUsers", "idleConnections", "idleCursors", "idleSessions", "localOps", "truncateOps"});
  for (const char* idle : {"idleConnections", "idleCursors"}) {
    if (options.Flag(idle)) Unsupported(fmt::format("$currentOp.{}", idle));
  }
  return CurrentOperations(call, options.Flag("allUsers"));
}

Documents CollStatsStage(Call& call, const std::string& ns, bson::View spec) {
  const Arguments options("$collStats", spec, {"storageStats", "count"});
  const store::CollectionView& collection = call.Collection(ns);
  bson::Builder out;
  out.Add("ns", ns).Add("host", call.member().options().self);
  out.Add("localTime", bson::Date{WallMillis()});
  if (options.Has("storageStats")) {
    const Arguments storage("storageStats", options.Document("storageStats"), {"scale"});
    AddStorageStatistics(out.Open("storageStats"), collection, ScaleOf(storage));
    out.Close();
  }
  if (options.Has("count")) AddCount(out, "count", collection.count());
  return {out.Finish()};
}

// Nothing if `first` is an ordinary stage.
std::optional<Documents> RunSourceStage(Call& call, const Request& request, bson::View first) {
  const bson::Element stage = first.front();
  if (stage.name == "$changeStream") Unsupported("$changeStream (change streams)");
  if (first.Count() != 1) return std::nullopt;
  if (stage.name == "$currentOp") return CurrentOpStage(call, request, ToDocument(stage));
  if (stage.name == "$collStats")
    return CollStatsStage(call, request.Namespace(), ToDocument(stage));
  if (stage.name != "$indexStats") return std::nullopt;
  const Arguments none("$indexStats", ToDocument(stage), {});
  const store::CollectionView* collection = call.snapshot()->Find(request.Namespace());
  return collection == nullptr ? Documents() : IndexStatistics(call, *collection);
}

bson::Document AllButFirst(bson::View stages) {
  bson::Builder rest;
  for (auto stage = ++stages.begin(); stage != stages.end(); ++stage) rest.Push(stage->value);
  return rest.Finish();
}

void Aggregate(Call& call) {
  const Request& request = call.request();
  if (!OverCollection(request) && call.op().is_inline() &&
      !aggregate::BeginsWithDocuments(call.arguments().Array("pipeline"))) {
    return call.RunIn(call.service().status_pool(), Aggregate);
  }
  std::unique_ptr<aggregate::Pipeline> pipeline = OpenPipeline(call, request);
  if (call.arguments().Flag("explain")) {
    call.reply().AddAll(pipeline->Explain(call.op(), query::Verbosity::kQueryPlanner));
    return;
  }
  if (!call.arguments().Has("cursor"))
    Fail(Code::kFailedToParse, "the 'cursor' option is required");
  const std::string ns =
      OverCollection(request) ? request.Namespace() : request.NamespaceOf(kNoCollection);
  ReplyWithCursor(call, ns, std::move(pipeline), FirstBatch::FromCursorField(call.arguments()));
}

}  // namespace

aggregate::Options PipelineOptions(Call& call, const Request& request) {
  const Arguments& arguments = request.arguments;
  call.op().Tick(request.body.bytes().size() / kPipelineBytesPerTick);
  const collation::Collator* const inherited =
      OverCollection(request)
          ? aggregate::DefaultCollator(call.snapshot()->catalog(), request.Namespace())
          : nullptr;
  return {.variables = VariablesOf(arguments, inherited).Lasting(),
          .hint = arguments.Hint(),
          .sort_options = call.service().SortOptions(arguments.Flag("allowDiskUse", true))};
}

std::unique_ptr<aggregate::Pipeline> OpenPipeline(Call& call, const Request& request) {
  if (OverCollection(request)) call.Require(auth::Level::kRead, request.database);
  const Arguments& arguments = request.arguments;
  const bson::View stages = ToArray(arguments["pipeline"]);
  const aggregate::Options options = PipelineOptions(call, request);
  const bson::View first = stages.empty() ? bson::View() : ToDocument(stages.front());
  if (std::optional<Documents> source = RunSourceStage(call, request, first)) {
    return aggregate::Over(StreamOf(std::move(*source)), AllButFirst(stages), options);
  }
  if (aggregate::BeginsWithDocuments(stages)) {
    if (OverCollection(request)) Fail(Code::kInvalidNamespace, "$documents needs {{aggregate: 1}}");
    call.Require(auth::Level::kRead, request.database);  // A later stage may read a collection.
    return aggregate::Open(call.snapshot(), request.NamespaceOf(kNoCollection), stages, options);
  }
  if (!OverCollection(request)) {
    Unsupported(fmt::format("{{aggregate: 1}} with the first stage '{}'", first.front().name));
  }
  const std::string ns = request.Namespace();
  if (std::optional<Documents> system = SystemDocuments(call, ns)) {
    return aggregate::Over(StreamOf(std::move(*system)), stages, options);
  }
  return aggregate::Open(call.snapshot(), ns, stages, options);
}

std::vector<Command> AggregateCommands() {
  return {{"aggregate",
           Aggregate,
           Kind::kRead,
           Need::kLogin,
           {"pipeline", "cursor", "explain", "allowDiskUse", "hint", "let",
            "bypassDocumentValidation", "collation"}}};
}

}  // namespace underway::command
