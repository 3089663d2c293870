#include "index/budget.h"

#include "collation/work.h"

namespace underway::index {
namespace {

// The rest of a definition is also in the key generator, and twice in a backup being made.
constexpr size_t kOtherGrowth = 4;
constexpr size_t kWeightsGrowth = 16;  // Each part of a weighted path is a node of a tree.

// Every member sorts a filter's operands as it applies the definition.
constexpr size_t kMaxOperandMarksWork = 64 << 10;

size_t MemoryOf(const catalog::IndexSpec& spec) {
  return (spec.partial_filter ? spec.partial_filter->bytes().size() * kFilterGrowth : 0) +
         (spec.name.size() + spec.key.bytes().size() + spec.listed_options.bytes().size() +
          kWeightsGrowth * spec.text.bytes().size()) *
             kOtherGrowth;
}

}  // namespace

void CheckBudgets(const catalog::Catalog& catalog, const catalog::Job& job) {
  const catalog::Collection& collection = *catalog.Find(job.ns);
  size_t conditions = 0;
  size_t added = 0;
  size_t replaced = 0;
  for (const catalog::Index& index : collection.indexes) {
    if (!index.spec.partial_filter) continue;
    const size_t count = CountConditions(filter::Filter::Parse(*index.spec.partial_filter).root());
    // One that another job replaces still counts, since that job may abort.
    const catalog::Index* successor = collection.FindSuccessor(index.spec.name);
    const bool leaves = successor != nullptr && successor != &index && successor->job == job.id;
    (leaves ? replaced : conditions) += count;
    if (index.job != job.id) continue;
    added += count;
    const bson::Value filter = index.spec.partial_filter->view().AsDocument();
    if (index.spec.collator != nullptr &&
        collation::Work(filter) > filter.bytes().size() + kMaxOperandMarksWork) {
      Fail(Code::kCannotCreateIndex,
           "a collated partial filter has too many combining marks in a row");
    }
  }
  if (added > replaced && conditions > kMaxPartialConditions) {
    Fail(Code::kCannotCreateIndex,
         "the partial filters of a collection may have {} conditions in all, and a $in is one",
         kMaxPartialConditions);
  }
  size_t bytes = 0;
  for (const auto& [name, collection] : catalog.collections) {
    for (const catalog::Index& index : collection->indexes) bytes += MemoryOf(index.spec);
    for (const catalog::Index& index : collection->retired) bytes += MemoryOf(index.spec);
  }
  if (bytes > kMaxDefinitionsBytes) {
    Fail(Code::kCannotCreateIndex,
         "the index definitions of a set may take {} MiB of memory in all: drop some indexes, or "
         "shorten their partial filters",
         kMaxDefinitionsBytes >> 20);
  }
}

size_t CountConditions(const filter::Node& node) {
  size_t count = node.has_path() ? 1 : 0;
  for (const filter::Node& child : node.children) count += CountConditions(child);
  return count;
}

}  // namespace underway::index
