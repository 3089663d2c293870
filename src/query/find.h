// Plans and runs queries over one snapshot.
//
// Invariant: a plan returns exactly the documents of its snapshot that match the filter, each
// once, whatever indexes exist and whatever the hint. It reads only indexes that are ready in
// that snapshot. Without a sort, and among documents that tie in it, a query has one order on the
// same documents, indexes and format, whatever its skip and limit.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/operation.h"
#include "bson/value.h"
#include "expr/field_set.h"
#include "filter/filter.h"
#include "query/reducer.h"
#include "query/sort.h"
#include "query/stream.h"

namespace underway::store {
class Snapshot;
}

namespace underway::query {

struct Guard;

// Open copies the struct. What it points to must outlive the plan.
struct Query {
  const filter::Filter* filter = nullptr;  // null matches everything
  bson::View sort;                         // also {$natural: 1}
  bson::Value hint;                        // missing, an index's name or key, or {$natural: 1}
  int64_t skip = 0;
  int64_t limit = 0;  // 0 for none
  // What the caller reads of each result; null for everything. A plan may leave out other fields,
  // and so answer from an index alone. The caller applies its projection either way.
  const expr::FieldSet* fields = nullptr;
  SortOptions sort_options;
  // If not empty, a plan may leave out each result that has an earlier one's value at this path,
  // in a form that is not preferred to it. It is ignored together with `skip` or `limit`.
  std::string_view first_of_each;
  bool keeps_last_of_each = false;  // It must still give the last result with each value.
  // If set, a plan with no sort, skip or limit may give it any of the results instead.
  Reducer* reducer = nullptr;
  // The caller does not mind the order that the sort leaves open.
  bool any_order = false;
  // The caller has a limit of its own, which the plan cannot know.
  bool may_stop_early = false;
  // If no index narrows one of these paths, that order is the stored one, as in a hash join.
  std::span<const std::string> join_paths;
  // Refuses a hinted index that may lack a match. MongoDB would leave such a match out.
  bool strict_hint = false;
  // If not 0, the caller picks this many results at random, and a plan may give only such a pick.
  int64_t sample = 0;
  // Each match of a $text gets its score: see expr/text_score.h.
  bool with_scores = false;
  // Of the sort, and of distinct values. The filter must have been parsed with it.
  const collation::Collator* collator = nullptr;
  // Firms that have moved to another set count like any other. A write needs that, to be refused.
  bool with_departed = false;

  // Only departed.h sets these: what then owns `filter`, and the caller's own filter.
  std::shared_ptr<const Guard> guard;
  const filter::Filter* asked = nullptr;

  const filter::Filter* AskedFilter() const { return asked != nullptr ? asked : filter; }
};

// As `join_paths`, it asks for the stored order whatever indexes there are.
inline const std::string kNoJoinPath[] = {""};

struct Stats {
  int64_t returned = 0;
  int64_t keys_examined = 0;
  int64_t documents_examined = 0;
};

enum class Verbosity { kQueryPlanner, kExecutionStats };

class Plan : public Stream {
 public:
  // {queryPlanner: {namespace, parsedQuery, winningPlan, rejectedPlans}}. For kExecutionStats it
  // first runs the plan to its end, and adds {executionStats: {...}}.
  virtual bson::Document Explain(Operation& op, Verbosity verbosity) = 0;

  virtual const Stats& stats() const = 0;
  // One line for logs and $currentOp, such as "IXSCAN firm_1". Empty before the first Next.
  virtual std::string Summary() const = 0;
  // Whether it has begun to read the whole collection, and leaves ties in stored order.
  virtual bool IsNaturalScan() const { return false; }
  // Whether an index narrows one of the query's `join_paths`, and so may give it another order.
  virtual bool HasJoinIndex() const { return false; }
};

// A collection that does not exist has no documents. Throws for a bad sort or hint, and for a
// filter that names a firm which has moved.
std::unique_ptr<Plan> Open(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                           const Query& query);

// These ignore the query's `fields` and `sort`.
int64_t Count(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns, Query query,
              Operation& op);
// The distinct values at the dotted `path`, in order, as the bytes of a BSON array.
bson::Document Distinct(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                        std::string_view path, Query query, Operation& op);
bson::Document Distinct(Stream& documents, std::string_view path, Operation& op,
                        const collation::Collator* collator = nullptr);

// How many plans in this process have read the index with this catalog id, for $indexStats. The
// _id index goes by its collection's id. The count restarts whenever the catalog's time for it,
// `since_ms`, changes.
int64_t IndexUses(uint64_t id, int64_t since_ms);

// The key of the only _id that the filter can match, if it has an equality on _id. The rest of
// the filter still applies.
std::optional<std::string> IdKeyOf(const filter::Filter& filter);
// The operand of an equality on _id that a collation affects, or else a missing value.
bson::Value CollatedIdOf(const filter::Filter& filter);

}  // namespace underway::query
