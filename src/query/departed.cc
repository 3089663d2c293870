#include "query/departed.h"

#include <algorithm>
#include <array>

#include "query/candidate.h"

namespace underway::query {
namespace {

using filter::Node;
using filter::Op;

constexpr size_t kCollectionsPerThread = 64;

// Whether some table shows that no document has an array on the path.
bool HasOneValue(const store::CollectionView& collection, std::string_view path) {
  const auto shows = [path](const Table& table) {
    const auto fields = table.fields();
    const auto field = std::ranges::find(fields, path, &index::KeyField::path);
    return field != fields.end() && !table.multikey(field - fields.begin());
  };
  return shows(Table::Documents(collection)) ||
         std::ranges::any_of(collection.ReadyIndexes(), [&](const store::IndexView& index) {
           return index.generator->partial() == nullptr && index.generator->text() == nullptr &&
                  shows(Table::Index(index));
         });
}

// Given that the filter names no departed firm. Most queries are of one other firm, and so keep
// their quickest plans.
bool RulesOut(const filter::Filter& filter, const Node& remains,
              const store::CollectionView& collection) {
  const auto fixes_path = [&](const Node& node) {
    return node.op == Op::kEq && node.path == remains.path && node.collator == nullptr &&
           !node.operand.IsNullish();
  };
  return remains.has_path() && std::ranges::any_of(filter.root().conjuncts(), fixes_path) &&
         HasOneValue(collection, remains.path);
}

}  // namespace

// A change of a block gives every collection that it covers a new version.
Blocks BlocksOn(const store::Snapshot& snapshot, std::string_view ns) {
  if (snapshot.catalog().write_blocks.empty()) return {};
  const store::CollectionView* collection = snapshot.Find(ns);
  if (collection == nullptr) return {snapshot.catalog(), ns};
  thread_local std::array<std::pair<uint64_t, Blocks>, kCollectionsPerThread> met;
  auto& [version, blocks] = met[collection->definition().id % met.size()];
  if (version != collection->version()) {
    blocks = {snapshot.catalog(), ns};
    version = collection->version();
  }
  return blocks;
}

Query WithoutDeparted(const store::Snapshot& snapshot, std::string_view ns, Query query) {
  static const filter::Filter everything;
  const filter::Filter& asked = query.filter != nullptr ? *query.filter : everything;
  query.with_departed = true;
  Blocks blocks = BlocksOn(snapshot, ns);
  blocks.RefuseDeparted(asked);
  const filter::Filter* remains = blocks.Remains();
  const store::CollectionView* collection = remains != nullptr ? snapshot.Find(ns) : nullptr;
  if (collection == nullptr || RulesOut(asked, remains->root(), *collection)) return query;
  query.asked = &asked;
  query.guard = std::make_shared<const Guard>(std::move(blocks), asked.Except(*remains));
  query.filter = &query.guard->filter;
  return query;
}

}  // namespace underway::query
