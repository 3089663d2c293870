#include "query/explain.h"

#include <fmt/core.h>

#include <chrono>

#include "bson/builder.h"
#include "collation/spec.h"
#include "query/source.h"

namespace underway::query {
namespace {

using bson::Builder;
using bson::Document;

// Of one field. A longer list is cut short, so that an explanation always fits in a reply.
constexpr size_t kMaxIntervalsShown = 200;

std::string_view ScanName(const Candidate& candidate) {
  if (candidate.disjunction != nullptr) return candidate.ordered ? "SORT_MERGE" : "OR";
  if (IsCollectionScan(candidate)) return "COLLSCAN";
  if (candidate.table.clustered()) return "CLUSTERED_IXSCAN";
  if (candidate.table.by_id() && candidate.bounds.size() == 1 && OnePoint(candidate.bounds[0])) {
    return "IDHACK";
  }
  return candidate.distinct_fields != 0 ? "DISTINCT_SCAN" : "IXSCAN";
}

std::string_view IndexName(const Table& table) {
  if (table.index() == nullptr) return "_id_";
  return table.index()->definition->spec.name;
}

Builder Stage(std::string_view name) {
  Builder stage;
  stage.Add("stage", name);
  return stage;
}

Document Over(Builder& stage, const Document& input) {
  return stage.Add("inputStage", input.view()).Finish();
}

void AddKeys(Builder& stage, const Candidate& candidate) {
  const Table& table = candidate.table;
  stage.Open("keyPattern");
  for (const index::KeyField& field : table.fields())
    stage.Add(field.path, field.descending ? -1 : 1);
  stage.Close();
  if (!table.clustered()) stage.Add("indexName", IndexName(table));
  stage.Add("isMultiKey", table.any_multikey());
  if (table.index() != nullptr) {
    const catalog::IndexSpec& spec = table.index()->definition->spec;
    stage.Add("isUnique", spec.unique).Add("isSparse", spec.sparse);
    stage.Add("isPartial", spec.partial_filter.has_value());
    if (spec.collator != nullptr) stage.Add("collation", collation::SpecOf(spec.collator));
  }
  stage.Open("indexBounds");
  for (size_t i = 0; i < table.fields().size(); ++i) {
    const Intervals all = {Interval::All()};
    const Intervals& intervals = i < candidate.bounds.size() ? candidate.bounds[i] : all;
    stage.OpenArray(table.fields()[i].path);
    for (size_t n = 0; n < intervals.size() && n <= kMaxIntervalsShown; ++n) {
      stage.Push(n < kMaxIntervalsShown ? ToString(intervals[n]) : std::string("..."));
    }
    stage.Close();
  }
  stage.Close();
}

Document DescribeSource(const Candidate& candidate, bson::View filter) {
  const std::string_view name = ScanName(candidate);
  Builder scan = Stage(name);
  if (candidate.disjunction != nullptr) {
    scan.OpenArray("inputStages");
    for (const Candidate& branch : candidate.branches) scan.Push(DescribeSource(branch, {}).view());
    return scan.Close().Finish();
  }
  const bool holds_documents = name != "IXSCAN" && name != "DISTINCT_SCAN";
  const bool filters = !candidate.exact && !filter.empty();
  if (filters && (holds_documents || candidate.covers_filter)) scan.Add("filter", filter);
  if (name != "COLLSCAN") AddKeys(scan, candidate);
  scan.Add("direction", candidate.direction == store::Direction::kForward ? "forward" : "backward");
  Document plan = scan.Finish();
  if (candidate.merged_fields != 0) {
    Builder merge = Stage("SORT_MERGE");
    plan = Over(merge, plan);
  }
  if (holds_documents) return plan;
  Builder fetch = Stage(candidate.covers_output ? "PROJECTION_COVERED" : "FETCH");
  if (filters && !candidate.covers_filter) fetch.Add("filter", filter);
  return Over(fetch, plan);
}

Document DescribePlan(const Candidate& candidate, const Explanation& explanation) {
  Document plan = explanation.source.empty() ? DescribeSource(candidate, explanation.filter)
                                             : explanation.source;
  if (!explanation.sort.empty() && !candidate.ordered) {
    plan = Over(Stage("SORT").Add("sortPattern", explanation.sort), plan);
  } else if (candidate.reordered) {
    Builder reorder = Stage("REORDER");
    plan = Over(reorder, plan);
  }
  if (explanation.skip != 0) plan = Over(Stage("SKIP").Add("skipAmount", explanation.skip), plan);
  if (explanation.limit != 0) {
    plan = Over(Stage("LIMIT").Add("limitAmount", explanation.limit), plan);
  }
  return plan;
}

void AddStats(Builder& out, const Explanation& explanation, const Document& winner) {
  const Stats& stats = *explanation.stats;
  const int64_t millis =
      std::chrono::duration_cast<std::chrono::milliseconds>(explanation.elapsed).count();
  out.Open("executionStats").Add("executionSuccess", true).Add("nReturned", stats.returned);
  out.Add("executionTimeMillis", millis).Add("totalKeysExamined", stats.keys_examined);
  out.Add("totalDocsExamined", stats.documents_examined);
  out.Open("executionStages").AddAll(winner).Add("nReturned", stats.returned).Close().Close();
}

}  // namespace

Document Describe(const Explanation& explanation) {
  const std::span<const Candidate> candidates = explanation.candidates;
  const Document winner = !explanation.source.empty() ? DescribePlan({}, explanation)
                          : candidates.empty()        ? Stage("EOF").Finish()
                                               : DescribePlan(candidates.front(), explanation);
  Builder out;
  out.Open("queryPlanner").Add("namespace", explanation.ns).Add("parsedQuery", explanation.filter);
  out.Add("winningPlan", winner.view()).OpenArray("rejectedPlans");
  for (size_t i = 1; i < candidates.size(); ++i) {
    out.Push(DescribePlan(candidates[i], explanation).view());
  }
  out.Close().Close();
  if (explanation.stats != nullptr) AddStats(out, explanation, winner);
  return out.Finish();
}

std::string Summarize(const Candidate& candidate) {
  const std::string_view name = ScanName(candidate);
  if (candidate.table.index() == nullptr && name != "IXSCAN") return std::string(name);
  return fmt::format("{} {}", name, IndexName(candidate.table));
}

}  // namespace underway::query
