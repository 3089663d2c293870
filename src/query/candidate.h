// One way to find the documents of a query.
//
// Invariant: every document that matches the filter has an entry within a candidate's bounds. So
// any candidate finds the right documents. See choice.h for their order.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/memory_account.h"
#include "expr/field_set.h"
#include "filter/node.h"
#include "index/keys.h"
#include "index/marks.h"
#include "query/bounds.h"
#include "query/intervals.h"
#include "store/snapshot.h"

namespace underway::query {

// Past this, a sort over several $in values is done in memory and not by merging scans.
inline constexpr size_t kMaxMergedScans = 200;
// Each scan of a merge or a union has its own copy of the bounds. Their number times the size of
// the filter stays within this.
inline constexpr size_t kMaxCopiedFilterBytes = 2 << 20;

// Nodes that must all hold. Only the first kMaxConjuncts give bounds.
using Conjuncts = absl::InlinedVector<const filter::Node*, 8>;

// Something stored in key order that leads to documents.
class Table {
 public:
  enum class Kind : uint8_t {
    kDocuments,  // by _id, or in format 2 by cluster key and _id
    kIds,        // format 2's _id index
    kIndex,
  };

  static Table Documents(const store::CollectionView& collection);
  // Whichever table is in order of _id.
  static Table ById(const store::CollectionView& collection);
  static Table Index(const store::IndexView& index);

  Kind kind() const { return kind_; }
  const store::IndexView* index() const { return index_; }  // null unless kIndex
  std::span<const index::KeyField> fields() const;
  // Documents are stored in the simple collation.
  const collation::Collator* collator() const {
    return index_ != nullptr ? index_->generator->collator() : nullptr;
  }
  bool multikey(size_t field) const { return (multikey_ >> field & 1) != 0; }
  bool may_have(index::Mark mark, size_t field) const {
    return (~marks_ & BitOf(mark, field)) == 0;
  }
  bool any_multikey() const { return multikey_ != 0; }
  bool by_id() const { return index_ == nullptr && !cluster_; }
  bool clustered() const { return cluster_.has_value(); }

 private:
  Kind kind_ = Kind::kDocuments;
  const store::IndexView* index_ = nullptr;
  std::optional<std::array<index::KeyField, 2>> cluster_;
  uint32_t multikey_ = 0;
  uint32_t marks_ = UINT32_MAX;
};

// The order of results that the sort leaves open.
enum class Ties : uint8_t {
  kAny,
  kRepeatable,  // the same each time that the query runs on the same documents and indexes
  kStored,
};

// What the planner is asked for.
struct Goal {
  const store::CollectionView* collection = nullptr;
  Conjuncts conjuncts;
  size_t filter_bytes = 0;
  bson::View sort;
  Ties ties = Ties::kAny;
  const expr::FieldSet* fields = nullptr;
  // For distinct: one document for each value at this path is enough.
  std::string_view distinct_path;
  bool distinct_elements = false;  // an array there stands for its elements, and repeats do no harm
  const collation::Collator* collator = nullptr;
  uint64_t shape = 0;  // If not 0, earlier races of this shape may speed its own up.
};

using FieldBounds = absl::InlinedVector<Intervals, 2>;

// One child of a $or.
struct Clause {
  const filter::Node* disjunction;
  size_t position;
};

struct Candidate {
  Table table;
  // In ascending keys, for the table's first fields. The rest are not bounded.
  FieldBounds bounds;
  std::shared_ptr<const MemoryCharge> memory;  // Of the bounds, and of a scan's copy of them.
  store::Direction direction = store::Direction::kForward;

  // Bit i: conjunct i narrows the entries scanned, or at least those whose documents are read.
  uint64_t narrows_scan = 0;
  uint64_t narrows_reads = 0;
  // How many of the first fields narrow the entries scanned. One conjunct may bound several.
  size_t narrowed_fields = 0;
  // The bit of a conjunct that bounds one of those where another could instead, as on an array.
  uint64_t rivalled = 0;
  bool exact = false;  // every entry within the bounds matches

  // It gives the goal's order, by merging a scan for each value of its first `merged_fields`.
  // For distinct, it can skip past the rest of a value of its first `distinct_fields`.
  bool ordered = false;
  size_t merged_fields = 0;
  size_t distinct_fields = 0;
  // It finds tied results in another order than the query's, so a sort must put that right.
  bool reordered = false;

  // The index has all the fields that the filter reads, and those that the sort or the caller does.
  bool covers_filter = false;
  bool covers_sort = false;
  bool covers_output = false;

  // If set, the union of `branches`: one for each child of this $or, or of a $or inside that. Of
  // the above, only `narrows_scan`, `ordered` and `reordered` apply.
  const filter::Node* disjunction = nullptr;
  std::vector<Candidate> branches;
  bson::View merged_by;  // the sort, if it is ordered
  const collation::Collator* merged_with = nullptr;
  std::vector<Clause> clauses;      // of a branch, from the innermost
  bool has_other_branches = false;  // which sizes might favour

  // Whether each of the table's fields is held to a list of values.
  bool only_points() const;
};

inline bool Sorts(const Candidate& candidate, const Goal& goal) {
  return candidate.reordered || (!goal.sort.empty() && !candidate.ordered);
}

// Whether the table's keys hold the top-level field in which `path` lies.
bool HasField(const Table& table, std::string_view path);

// Nothing if the table may lack a matching document. Unless `forced`, also nothing for an index
// that would help in no way.
std::optional<Candidate> Consider(const Table& table, const Goal& goal, bool forced);
// An index that can give the order of an array's elements only if it is not bounded by them.
std::optional<Candidate> ConsiderForOrder(const Table& table, const Goal& goal);
// As if the conjuncts with these bits gave no bounds for multikey fields.
std::optional<Candidate> ConsiderWithout(const Table& table, const Goal& goal, uint64_t conjuncts);

}  // namespace underway::query
