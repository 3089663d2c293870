#include "query/find.h"

#include <utility>

#include "bson/key.h"
#include "query/departed.h"
#include "query/execution.h"
#include "query/index_lookup.h"
#include "query/planner.h"
#include "query/profiled.h"
#include "query/text_plan.h"
#include "query/usage.h"

namespace underway::query {
namespace {

bool IsIdEquality(const filter::Node& node) {
  return node.op == filter::Op::kEq && node.path == "_id" && node.collator == nullptr;
}

// The commonest query, {_id: x} and nothing else, needs no planning.
class IdLookup : public Plan {
 public:
  IdLookup(std::shared_ptr<const store::Snapshot> snapshot, const store::CollectionView& collection,
           const Query& query)
      : snapshot_(std::move(snapshot)), collection_(collection), query_(query) {}

  std::optional<bson::View> Next(Operation& op) override {
    if (std::exchange(done_, true)) return std::nullopt;
    op.Tick();
    CountIdIndexUse(collection_.definition());
    if (!collection_.FindById(bson::Key(query_.AskedFilter()->root().operand), record_) ||
        (query_.guard && !query_.filter->Matches(record_.document()))) {
      return std::nullopt;
    }
    stats_ = {.returned = 1, .keys_examined = 1, .documents_examined = 1};
    return record_.document();
  }

  bson::Document Explain(Operation& op, Verbosity verbosity) override {
    return Execution(snapshot_, collection_.definition().ns, query_).Explain(op, verbosity);
  }

  const Stats& stats() const override { return stats_; }
  std::string Summary() const override { return "IDHACK"; }

 private:
  const std::shared_ptr<const store::Snapshot> snapshot_;
  const store::CollectionView& collection_;
  const Query query_;
  store::Record record_;
  Stats stats_;
  bool done_ = false;
};

}  // namespace

std::unique_ptr<Plan> Open(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                           const Query& query) {
  if (MayMeetDeparted(*snapshot, query)) {
    const Query narrowed = WithoutDeparted(*snapshot, ns, query);
    return Open(std::move(snapshot), ns, narrowed);
  }
  if (HasText(query)) return OpenTextPlan(std::move(snapshot), ns, query);
  const store::CollectionView* collection = snapshot->Find(ns);
  if (collection != nullptr && query.filter != nullptr) {
    if (IsIdEquality(query.AskedFilter()->root()) && query.sort.empty() && !HasHint(query.hint) &&
        query.skip == 0 && query.limit >= 0) {
      return std::make_unique<IdLookup>(std::move(snapshot), *collection, query);
    }
    // A query that has proved long may do better by reading everything.
    if (const Operation* op = Operation::Current(); op != nullptr && op->is_inline()) {
      if (auto lookup = OpenIndexLookup(snapshot, *collection, query)) return lookup;
    }
  }
  return std::make_unique<Profiled<Execution>>(ns, ShapeOf(query), std::move(snapshot), ns, query);
}

int64_t Count(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns, Query query,
              Operation& op) {
  if (MayMeetDeparted(*snapshot, query)) query = WithoutDeparted(*snapshot, ns, query);
  const expr::FieldSet none;
  query.fields = &none;
  query.sort = {};
  if (HasText(query)) return OpenTextPlan(std::move(snapshot), ns, query)->Count(op);
  return Profiled<Execution>(ns, ShapeOf(query), std::move(snapshot), ns, query).Count(op);
}

std::optional<std::string> IdKeyOf(const filter::Filter& filter) {
  if (filter.has_text()) return std::nullopt;
  for (const filter::Node& node : filter.root().conjuncts()) {
    if (IsIdEquality(node)) return bson::Key(node.operand);
  }
  return std::nullopt;
}

bson::Value CollatedIdOf(const filter::Filter& filter) {
  if (filter.has_text()) return {};
  for (const filter::Node& node : filter.root().conjuncts()) {
    if (node.op == filter::Op::kEq && node.path == "_id" && node.collator != nullptr)
      return node.operand;
  }
  return {};
}

}  // namespace underway::query
