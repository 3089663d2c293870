#include "command/handlers/views.h"

#include "aggregate/views.h"
#include "collation/spec.h"
#include "command/handlers/collection_options.h"
#include "command/handlers/reads.h"
#include "command/handlers/writes.h"
#include "command/service.h"
#include "expr/caseless_ranges.h"
#include "store/snapshot.h"

namespace underway::command {
namespace {

// What the command leaves out comes from `old`.
void DefineView(Call& call, std::optional<bson::Document> old) {
  const Request& request = call.request();
  for (const std::string_view option : request.command->fields) {
    if (call.arguments().Has(option) && option != "viewOn" && option != "pipeline" &&
        option != "collation") {
      Fail(Code::kInvalidOptions, "a view has no option '{}'", option);
    }
  }
  const bson::View kept = old ? old->view() : bson::View();
  const auto option = [&](std::string_view name) {
    return call.arguments().Has(name) ? call.arguments()[name] : Field(kept, name);
  };
  const std::string_view source = ToString(option("viewOn"));
  if (source.empty()) Fail(Code::kBadValue, "viewOn cannot be empty");
  catalog::CheckNamespace(request.NamespaceOf(source));
  const bson::Element pipeline = option("pipeline");
  const bson::View stages = pipeline.value.missing() ? bson::View() : ToArray(pipeline);
  CheckDefinition(pipeline);
  if (call.arguments().Has("pipeline")) {
    expr::CheckNewPatterns(stages);
  } else {
    expr::ExemptStoredPatterns(stages);
  }
  if (aggregate::BeginsWithDocuments(stages)) Unsupported("$documents as a view's first stage");
  const collation::Collator* const collator =
      old ? aggregate::DefaultCollator(call.snapshot()->catalog(), request.Namespace())
          : ParseCollation(call);
  // Opening the stages evaluates their constants.
  const auto open = [ns = request.NamespaceOf(source), stages = bson::Document(stages),
                     collator](Call& call) {
    aggregate::Open(call.snapshot(), ns, stages, {expr::Variables().Collated(collator)});
  };

  bson::Builder definition;
  definition.Add("viewOn", source).Add("pipeline", stages.AsArray());
  if (collator != nullptr) definition.Add("collation", collation::SpecOf(collator));
  const catalog::SetView change{request.Namespace(), old, definition.Finish()};
  call.CheckThen(open, [change, collator](Call& call) {
    ChangeCatalog(call, change, nullptr, [change, collator](const catalog::Catalog& before) {
      catalog::Catalog catalog = before;
      catalog::Apply(catalog, change, 0);
      aggregate::CheckExpansion(catalog, change.ns, {}, collator);
      aggregate::CheckReaders(before, change.ns, collator);
    });
  });
}

}  // namespace

void CreateView(Call& call) {
  if (!call.arguments().Has("viewOn")) Fail(Code::kInvalidOptions, "pipeline needs viewOn");
  DefineView(call, std::nullopt);
}

void ModifyView(Call& call, bson::View definition) { DefineView(call, bson::Document(definition)); }

bool IsOnView(Call& call, std::string_view ns) {
  return call.snapshot()->catalog().views.Find(ns) != nullptr;
}

std::unique_ptr<aggregate::Pipeline> OpenViewQuery(Call& call, const Request& request) {
  const Arguments& arguments = request.arguments;
  aggregate::Options options = PipelineOptions(call, request);
  bson::Builder stages;
  const auto add = [&](std::string_view stage, std::string_view field) {
    const bson::View spec = arguments.Document(field);
    if (!spec.empty()) stages.PushOpen().Add(stage, spec).Close();
  };
  add("$match", "filter");
  add("$match", "query");
  const bson::Value natural = arguments.Document("sort")["$natural"];
  if (natural.missing()) {
    add("$sort", "sort");
  } else if (bson::ExactInteger(natural) == 1) {
    options.hint = arguments["sort"].value;
  } else {
    Unsupported("a descending $natural sort");
  }
  if (const int64_t skip = arguments.Count("skip").value_or(0); skip != 0) {
    stages.PushOpen().Add("$skip", skip).Close();
  }
  if (const int64_t limit = LimitOf(request, arguments); limit != 0) {
    stages.PushOpen().Add("$limit", limit).Close();
  }
  add("$project", "projection");
  if (request.command->name == "count") stages.PushOpen().Add("$count", "n").Close();
  return aggregate::Open(call.snapshot(), request.Namespace(), stages.Finish(), options);
}

}  // namespace underway::command
