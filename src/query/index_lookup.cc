#include "query/index_lookup.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "collation/collator.h"
#include "filter/path.h"
#include "query/explain.h"
#include "query/planner.h"
#include "query/profiled.h"
#include "query/usage.h"
#include "store/indexes/unique_keys.h"

namespace underway::query {
namespace {

using bson::Type;
using filter::Node;

constexpr size_t kMostConditions = 8;
constexpr size_t kMostShapeBytes = 512;
constexpr size_t kShapesPerThread = 1024;

struct Prepared {
  const store::IndexView* index;  // Lasts as long as the collection's version.
  store::Direction direction;
  std::vector<size_t> conditions;  // The conjunct for each of the index's first fields.
  std::string summary;
  std::shared_ptr<const Shape> shape;
  bool is_unique;  // Its conditions make a whole key of a unique index.
};

class IndexLookup : public Plan {
 public:
  IndexLookup(std::shared_ptr<const store::Snapshot> snapshot,
              const store::CollectionView& collection, const Query& query,
              std::shared_ptr<const Prepared> prepared)
      : snapshot_(std::move(snapshot)),
        collection_(collection),
        query_(query),
        prepared_(std::move(prepared)) {}

  std::optional<bson::View> Next(Operation& op) override {
    if (query_.limit != 0 && stats_.returned == query_.limit) return std::nullopt;
    if (prepared_->is_unique && store::CanFindByUniqueKey(collection_, *prepared_->index)) {
      return FindUnique(op);
    }
    do {
      if (!Advance()) return std::nullopt;
      op.Tick();
    } while (++stats_.keys_examined <= query_.skip);
    if (stats_.returned++ == 0) PrefetchDocuments(collection_, *cursor_, query_.limit);
    FetchIndexed(collection_, cursor_->doc_key(), record_, stats_, op);
    op.Tick(TicksFor(record_.document()));
    return record_.document();
  }

  size_t Park() override {
    if (cursor_) cursor_->Park();
    return 0;
  }

  bson::Document Explain(Operation& op, Verbosity verbosity) override {
    return Execution(snapshot_, collection_.definition().ns, query_).Explain(op, verbosity);
  }

  const Stats& stats() const override { return stats_; }
  std::string Summary() const override { return started_ ? prepared_->summary : ""; }

 private:
  bool Advance() {
    if (!cursor_) {
      cursor_ = collection_.ScanIndexGroup(
          *prepared_->index, {Start(), prepared_->conditions.size(), WantedBy(query_)},
          prepared_->direction);
    } else if (cursor_->Valid()) {
      cursor_->Next();
    }
    return cursor_->Valid();
  }

  std::optional<bson::View> FindUnique(Operation& op) {
    if (started_) return std::nullopt;
    op.Tick();
    std::string doc_key;
    if (!store::FindByUniqueKey(collection_, *prepared_->index, Start(), record_, doc_key)) {
      return std::nullopt;
    }
    stats_ = {.returned = query_.skip == 0 ? 1 : 0, .keys_examined = 1, .documents_examined = 1};
    op.Tick(TicksFor(record_.document()));
    return query_.skip == 0 ? std::optional(record_.document()) : std::nullopt;
  }

  // Returns the key of its entries.
  std::string Start() {
    started_ = true;
    const store::IndexView& index = *prepared_->index;
    CountIndexUse(*index.definition);
    const std::span<const Node> conjuncts = query_.filter->root().conjuncts();
    std::string key;
    for (size_t i = 0; i < conjuncts.size(); ++i) {
      collation::AppendKey(key, conjuncts[prepared_->conditions[i]].operand,
                           index.generator->collator(), index.generator->fields()[i].descending);
    }
    return key;
  }

  // First, so that all that reads it is destroyed before it.
  const std::shared_ptr<const store::Snapshot> snapshot_;
  const store::CollectionView& collection_;
  const Query query_;
  const std::shared_ptr<const Prepared> prepared_;
  std::optional<store::Cursor> cursor_;
  store::Record record_;
  Stats stats_;
  bool started_ = false;
};

// All that the planner reads, but for the values. False if that is long.
bool DescribeShape(const store::CollectionView& collection, const Query& query, ByteBuffer& out) {
  const auto add = [&out](std::string_view bytes) {
    if (out.size() + bytes.size() > kMostShapeBytes) return false;
    PutBytes(out, bytes);
    return true;
  };
  const std::span<const Node> conjuncts = query.filter->root().conjuncts();
  out.clear();
  PutFixed(out, collection.version());
  PutFixed<uint8_t>(out, conjuncts.size());
  PutFixed(out, query.any_order);
  PutFixed(out, reinterpret_cast<uintptr_t>(query.collator));
  // An index of another collation serves any value but a string.
  for (const Node& node : conjuncts) PutFixed(out, node.operand.is(Type::kString));
  if (!add(query.sort.bytes()) || !std::ranges::all_of(conjuncts, add, &Node::path)) return false;
  if (query.fields == nullptr) return true;
  PutFixed(out, query.fields->whole_document);
  return std::ranges::all_of(query.fields->names, add);
}

// Then the values decide whether that index has every match.
bool MeetsPartialFilter(const store::CollectionView& collection, const Node& condition) {
  return std::ranges::any_of(collection.ReadyIndexes(), [&](const store::IndexView& index) {
    const index::PartialFilter* partial = index.generator->partial();
    return partial != nullptr &&
           partial->fields().names.contains(filter::SplitPath(condition.path).head);
  });
}

std::shared_ptr<const Prepared> Prepare(const std::shared_ptr<const store::Snapshot>& snapshot,
                                        const store::CollectionView& collection,
                                        const Query& query) {
  const Execution general(snapshot, collection.definition().ns, query);
  const Candidate* const sole = general.SoleCandidate();
  const std::span<const Node> conjuncts = query.filter->root().conjuncts();
  if (sole == nullptr || sole->table.index() == nullptr || sole->table.any_multikey() ||
      !sole->exact || sole->covers_output || (!query.sort.empty() && !sole->ordered) ||
      sole->merged_fields != 0 || sole->bounds.size() != conjuncts.size() ||
      !std::ranges::all_of(sole->bounds, OnePoint)) {
    return nullptr;
  }
  std::vector<size_t> conditions;
  for (const index::KeyField& field : sole->table.fields().first(conjuncts.size())) {
    const auto condition = std::ranges::find(conjuncts, field.path, &Node::path);
    if (condition == conjuncts.end() || MeetsPartialFilter(collection, *condition)) return nullptr;
    conditions.push_back(condition - conjuncts.begin());
  }
  return std::make_shared<Prepared>(
      sole->table.index(), sole->direction, std::move(conditions), Summarize(*sole), ShapeOf(query),
      sole->only_points() && sole->table.index()->definition->spec.unique);
}

}  // namespace

std::unique_ptr<Plan> OpenIndexLookup(std::shared_ptr<const store::Snapshot>& snapshot,
                                      const store::CollectionView& collection, const Query& query) {
  const std::span<const Node> conjuncts = query.filter->root().conjuncts();
  if (conjuncts.empty() || conjuncts.size() > kMostConditions ||
      !std::ranges::all_of(conjuncts, IsPlainEquality) || HasHint(query.hint) || query.skip < 0 ||
      query.limit < 0 || !query.first_of_each.empty() || !query.join_paths.empty() ||
      collection.count() == 0) {
    return nullptr;
  }
  thread_local ByteBuffer shape;
  thread_local absl::flat_hash_map<std::string, std::shared_ptr<const Prepared>> met;
  if (!DescribeShape(collection, query, shape)) return nullptr;
  auto found = met.find(absl::string_view(shape.data(), shape.size()));
  if (found == met.end()) {
    if (met.size() == kShapesPerThread) met.clear();
    found = met.emplace(std::string(shape.view()), Prepare(snapshot, collection, query)).first;
  }
  const std::shared_ptr<const Prepared>& prepared = found->second;
  if (!prepared) return nullptr;
  return std::make_unique<Profiled<IndexLookup>>(collection.definition().ns, prepared->shape,
                                                 std::move(snapshot), collection, query, prepared);
}

}  // namespace underway::query
