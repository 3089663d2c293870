#include "command/handlers/reads.h"

#include "aggregate/views.h"
#include "base/short_bytes.h"
#include "collation/spec.h"
#include "command/counters.h"
#include "command/cursors/batches.h"
#include "command/handlers/mirroring.h"
#include "command/handlers/system_collections.h"
#include "command/handlers/views.h"
#include "command/service.h"
#include "command/transactions.h"
#include "expr/arena.h"
#include "expr/text_score.h"
#include "store/snapshot.h"

namespace underway::command {
namespace {

// Parsing this much of a query takes about as long as examining a document.
constexpr size_t kQueryBytesPerTick = 64;
// Roughly how much larger a parsed filter is than its bytes.
constexpr size_t kParsedSizeFactor = 4;

const collation::Collator* CollatorOf(Call& call, const Arguments& arguments, std::string_view ns) {
  return collation::Parse(arguments.Document("collation"),
                          aggregate::DefaultCollator(call.snapshot()->catalog(), ns));
}

void Find(Call& call) {
  const Arguments& arguments = call.arguments();
  const std::string ns = call.request().Namespace();
  if (arguments.Has("collectionUUID")) CheckCollectionUuid(call, ns);
  std::unique_ptr<query::Stream> results =
      HasIdRange(arguments) ? OpenIdRange(call, ns) : OpenSystemQuery(call, ns);
  if (IsOnView(call, ns)) results = OpenViewQuery(call, call.request());
  if (!results) results = std::make_unique<OpenQuery>(call, call.request(), arguments, ns);
  ReplyWithCursor(call, ns, std::move(results),
                  {.size = arguments.Count("batchSize"),
                   .only = arguments.Flag("singleBatch"),
                   .patient = arguments.Flag("noCursorTimeout")});
  counters::queries.Add();
}

int64_t CountMatches(Call& call) {
  const std::string ns = call.request().Namespace();
  if (const auto system = OpenSystemQuery(call, ns)) return system->Count(call.op());
  if (!IsOnView(call, ns))
    return OpenQuery(call, call.request(), call.arguments()).plan().Count(call.op());
  const auto pipeline = OpenViewQuery(call, call.request());
  const std::optional<bson::View> counted = pipeline->Next(call.op());
  return counted ? ToInteger(counted->front()) : 0;
}

void Count(Call& call) {
  AddCount(call.reply(), "n", CountMatches(call));
  AddSnapshotTime(call);
}

bson::Document DistinctValues(Call& call) {
  const Arguments& arguments = call.arguments();
  const std::string ns = call.request().Namespace();
  const collation::Collator* const collator = CollatorOf(call, arguments, ns);
  if (IsOnView(call, ns)) {
    return query::Distinct(*OpenViewQuery(call, call.request()), ToString(arguments["key"]),
                           call.op(), collator);
  }
  call.op().Tick(call.request().body.bytes().size() / kQueryBytesPerTick);
  const auto filter =
      filter::Filter::ParseQuery(arguments.Document("query"), expr::Variables().Collated(collator));
  return query::Distinct(call.snapshot(), ns, ToString(arguments["key"]),
                         {.filter = &filter, .hint = arguments.Hint(), .collator = collator},
                         call.op());
}

void Distinct(Call& call) {
  const bson::Document values = DistinctValues(call);
  CheckRoomForReply(call, values.bytes().size());
  call.reply().Add("values", values.view().AsArray());
  AddSnapshotTime(call);
}

// The commands spell one field in several ways, and each accepts only its own.
bson::View EitherDocument(const Arguments& arguments,
                          std::initializer_list<std::string_view> names) {
  for (const std::string_view name : names) {
    if (arguments.Has(name)) return arguments.Document(name);
  }
  return {};
}

}  // namespace

void OpenQuery::Keep(std::initializer_list<bson::View*> documents) {
  for (const bson::View* document : documents) kept_bytes_ += document->bytes().size();
  if (kept_bytes_ > short_bytes_.size()) {
    long_bytes_ = std::make_unique_for_overwrite<char[]>(kept_bytes_);
  }
  char* next = long_bytes_ ? long_bytes_.get() : short_bytes_.data();
  for (bson::View* document : documents) {
    const char* const copy = std::exchange(next, CopyBytes(next, document->bytes()));
    *document = bson::View({copy, next});
  }
}

OpenQuery::OpenQuery(Call& call, const Request& request, const Arguments& arguments,
                     std::string_view ns)
    : hint_(arguments.Hint()) {
  bson::View filter = EitherDocument(arguments, {"filter", "query", "q"});
  bson::View sort = arguments.Document("sort");
  bson::View projection = arguments.Document("projection");
  call.op().Tick(request.body.bytes().size() / kQueryBytesPerTick);
  Keep({&filter, &sort, &projection});
  const auto variables =
      expr::Variables::FromLet(request.arguments.Document("let"), CollatorOf(call, arguments, ns));
  filter_ = filter::Filter::ParseQuery(filter, variables);
  query::Query query{
      .filter = &filter_,
      .sort = sort,
      .hint = hint_,
      .skip = arguments.Count("skip").value_or(0),
      .limit = LimitOf(request, arguments),
      .sort_options = call.service().SortOptions(arguments.Flag("allowDiskUse", true)),
      .collator = variables.collator(),
      .with_departed = AsksForDeparted(request)};
  if (!projection.empty()) {
    query.with_scores = filter_.has_text() && expr::MayReadScore(projection);
    projection_ = project::Projection::ForFind(projection, &filter_,
                                               expr::WithScores(variables, query.with_scores));
    if (!projection_->AddFields(fields_)) query.fields = &fields_;
  } else if (request.command->name == "count") {
    query.fields = &fields_;
  } else if (request.command->name == "distinct") {  // Only to explain it.
    query.any_order = true;
    query.first_of_each = ToString(arguments["key"]);
    fields_.AddPath(query.first_of_each);
    query.fields = &fields_;
  }
  plan_ = query::Open(call.snapshot(), ns, query);
}

std::optional<bson::View> OpenQuery::Next(Operation& op) {
  const std::optional<bson::View> document = plan_->Next(op);
  if (!document || !projection_) return document;
  projected_ = Project(*projection_, *document, op);
  return projected_.view();
}

size_t OpenQuery::Park() {
  projected_ = {};
  return plan_->Park() + kParsedSizeFactor * kept_bytes_;
}

bson::Document Project(const project::Projection& projection, bson::View document, Operation& op) {
  bson::Document projected = projection.Apply(document, &op);
  expr::CheckSize(projected.bytes().size(), bson::kMaxDocumentBytes);
  return projected;
}

int64_t LimitOf(const Request& request, const Arguments& arguments) {
  if (request.command->name != "count") return arguments.Count("limit").value_or(0);
  return std::abs(std::max(arguments.Optional("limit", bson::ToInteger).value_or(0), -INT64_MAX));
}

expr::Variables VariablesOf(const Arguments& arguments, const collation::Collator* inherited) {
  return expr::Variables::FromLet(arguments.Document("let"),
                                  collation::Parse(arguments.Document("collation"), inherited));
}

std::vector<Command> ReadCommands() {
  return {
      {"find",
       Find,
       Kind::kRead,
       Need::kRead,
       {"filter", "limit", "sort", "singleBatch", "projection", "batchSize", "skip", "hint", "let",
        "allowDiskUse", "noCursorTimeout", "min", "max", "collectionUUID", "collation"}},
      {"count", Count, Kind::kRead, Need::kRead, {"query", "skip", "limit", "hint", "collation"}},
      {"distinct", Distinct, Kind::kRead, Need::kRead, {"key", "query", "hint", "collation"}},
  };
}

}  // namespace underway::command
