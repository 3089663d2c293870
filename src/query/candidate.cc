#include "query/candidate.h"

#include <algorithm>
#include <utility>

#include "bson/key.h"
#include "filter/path.h"
#include "index/spec.h"

namespace underway::query {
namespace {

using filter::Node;
using filter::Op;
using index::KeyField;

constexpr KeyField kIdField{.path = "_id", .head = "_id"};

uint64_t Bit(size_t i) { return uint64_t{1} << i; }

bool IsSparse(const Table& table) {
  return table.index() != nullptr && table.index()->generator->sparse();
}

bool SharesHead(bson::View paths, const KeyField& field) {
  return std::ranges::any_of(paths, [&](const bson::Element& path) {
    return filter::SplitPath(path.name).head == field.head;
  });
}

// Bounds that multikey fields do without.
struct Forgone {
  bson::View paths;        // All of those for a field under one of these.
  uint64_t conjuncts = 0;  // Those from the conjuncts with these bits.
};

// Works out a candidate's bounds, field by field.
class Binder {
 public:
  Binder(const Goal& goal, const Forgone& forgone, Candidate& out)
      : conjuncts_(goal.conjuncts.data(), std::min(goal.conjuncts.size(), kMaxConjuncts)),
        forgone_(forgone),
        table_(out.table),
        out_(out),
        room_(/*shrinks=*/goal.ties != Ties::kRepeatable) {}

  // Adds the bounds of field `i`, if it has any.
  void Bind(size_t i) {
    uint64_t used = 0;
    uint64_t exact = 0;
    std::optional<Intervals> intervals = Gather(i, used, exact);
    if (!intervals) return void(leading_ = false);
    excludes_null_ = excludes_null_ || (IsSparse(table_) && !ContainsNull(*intervals));
    if (table_.clustered() && table_.multikey(i)) {
      // Documents whose cluster path meets an array lie together, whatever the array holds.
      intervals->push_back(Interval::Point(bson::View().AsArray()));
      Normalize(*intervals);
      exact = 0;
    }
    if (leading_) {
      out_.narrows_scan |= used;
      ++out_.narrowed_fields;
    }
    leading_ = leading_ && AllPoints(*intervals);
    out_.narrows_reads |= used;
    exact_ |= exact;
    while (out_.bounds.size() < i) out_.bounds.push_back({Interval::All()});
    out_.bounds.push_back(std::move(*intervals));
  }

  // Whether a partial index has every matching document.
  bool BindPartial(const Node& partial) {
    for (size_t c = 0; c < conjuncts_.size(); ++c) {
      if (!Implies(partial, *conjuncts_[c])) continue;
      exact_ |= Bit(c);
      out_.narrows_scan |= Bit(c);
      out_.narrows_reads |= Bit(c);
    }
    return std::ranges::all_of(partial.conjuncts(), [&](const Node& wanted) {
      return std::ranges::any_of(conjuncts_, [&](const Node* c) { return Implies(*c, wanted); });
    });
  }

  // The same for a sparse index: it does if the filter needs one of its fields to be there.
  bool BindSparse() {
    for (size_t c = 0; c < conjuncts_.size() && !excludes_null_; ++c) {
      const Node& node = *conjuncts_[c];
      if (node.op == Op::kExists &&
          std::ranges::count(table_.fields(), node.path, &KeyField::path) != 0) {
        out_.narrows_scan |= Bit(c);
        return true;
      }
    }
    return excludes_null_;
  }

  uint64_t exact() const { return exact_; }

 private:
  struct Taken {
    const KeyField* field;
    const Node* node;
  };

  std::optional<Intervals> Gather(size_t i, uint64_t& used, uint64_t& exact) {
    const KeyField& field = table_.fields()[i];
    const bool many = table_.index() != nullptr && table_.multikey(i);
    if (many && SharesHead(forgone_.paths, field)) return std::nullopt;
    std::optional<Intervals> intervals;
    const Node* source = nullptr;
    bool rivals = false;
    for (size_t c = 0; c < conjuncts_.size(); ++c) {
      if (many && (forgone_.conjuncts & Bit(c)) != 0) continue;
      std::optional<Bounds> bounds = BoundsOf(*conjuncts_[c], field, many, room_, table_.collator(),
                                              table_.may_have(index::Mark::kInnerArray, i));
      if (!bounds || (many && !MayTake(field, *conjuncts_[c], bounds->intervals))) continue;
      if (many && intervals) {
        rivals = true;
        if (!LooksNarrower(bounds->intervals, *intervals)) continue;
        used = exact = 0;
      }
      intervals = intervals && !many ? Intersect(*intervals, bounds->intervals)
                                     : std::move(bounds->intervals);
      source = conjuncts_[c];
      used |= Bit(c);
      if (bounds->exact) exact |= Bit(c);
    }
    if (many && source != nullptr) taken_.push_back({&field, source});
    if (rivals && leading_ && out_.rivalled == 0) out_.rivalled = used;
    return intervals;
  }

  // For a multikey field. A sparse index may have left out the key that holds its null. Fields
  // under one array are keyed element by element, so only one $elemMatch may bound two of them.
  bool MayTake(const KeyField& field, const Node& node, const Intervals& intervals) const {
    if (IsSparse(table_) && ContainsNull(intervals)) return false;
    const auto second_part = [](const KeyField& of) {
      return filter::SplitPath(*filter::SplitPath(of.path).rest).head;
    };
    return std::ranges::all_of(taken_, [&](const Taken& other) {
      return other.field->head != field.head ||
             (other.node == &node && node.op == Op::kElemMatchObject && node.path == field.head &&
              second_part(*other.field) != second_part(field));
    });
  }

  const std::span<const Node* const> conjuncts_;
  const Forgone forgone_;
  const Table& table_;
  Candidate& out_;
  Room room_;
  absl::InlinedVector<Taken, 2> taken_;
  uint64_t exact_ = 0;
  bool leading_ = true;  // every field so far is held to points
  bool excludes_null_ = false;
};

// One part of the order in which a table holds its entries.
struct OrderPart {
  const KeyField* field;
  bool multikey;
  size_t points;  // how many values the bounds allow, or 0 for a range
  const collation::Collator* collator;
  bool strings;  // whether the bounds allow a value that has one

  bool IsOrderedBy(const collation::Collator* wanted) const {
    return collator == wanted || !strings;
  }
};
using TableOrder = absl::InlinedVector<OrderPart, 6>;

bool AllowStrings(const Intervals& intervals) {
  static const std::string begin = bson::RankBegin(bson::Rank::kString);
  static const std::string end = bson::RankEnd(bson::Rank::kArray);
  const auto* const first = FirstNotBelow(intervals, begin);
  return first != intervals.end() && first->begin.key < end;
}

void AddOrder(TableOrder& order, const Table& table, const FieldBounds& bounds) {
  for (size_t i = 0; i < table.fields().size(); ++i) {
    const bool points = i < bounds.size() && AllPoints(bounds[i]);
    order.push_back({&table.fields()[i], table.multikey(i), points ? bounds[i].size() : 0,
                     table.collator(), i >= bounds.size() || AllowStrings(bounds[i])});
  }
}

bool IsConstant(const TableOrder& order, std::string_view path,
                const collation::Collator* collator) {
  return std::ranges::any_of(order, [&](const OrderPart& part) {
    return part.points == 1 && !part.multikey && part.field->path == path &&
           (part.collator == nullptr || part.IsOrderedBy(collator));
  });
}

// A document sorts by its least element, within the bounds or not. So a multikey field gives the
// order only if the scan meets all of a document's keys there: it is then returned at the first.
bool MeetsEveryElement(const Candidate& candidate, size_t field) {
  const Table& table = candidate.table;
  if (table.index() == nullptr || field >= table.fields().size() || IsSparse(table)) return false;
  for (size_t i = 0; i < table.fields().size(); ++i) {
    if (table.fields()[i].head != table.fields()[field].head) continue;
    if (table.fields()[i].positional) return false;
    if (i < candidate.bounds.size() && !IsSubset({Interval::All()}, candidate.bounds[i]))
      return false;
  }
  return true;
}

void FitOrder(const Goal& goal, Candidate& out) {
  TableOrder order;
  AddOrder(order, out.table, out.bounds);
  // An index's entries go on with the document key.
  const Table documents = Table::Documents(*goal.collection);
  if (out.table.index() != nullptr) AddOrder(order, documents, {});

  std::optional<bool> backward;
  size_t scans = 1;
  size_t merged_fields = 0;
  size_t i = 0;
  for (const auto& [path, direction] : goal.sort) {
    if (IsConstant(order, path, goal.collator)) continue;
    for (; i < order.size() && order[i].field->path != path; ++i) {
      if (order[i].points == 1 || IsConstant(order, order[i].field->path, order[i].collator))
        continue;
      scans *= order[i].points;
      if (backward || scans == 0 || scans > kMaxMergedScans) return;
      if (scans * goal.filter_bytes > kMaxCopiedFilterBytes) return;
      merged_fields = i + 1;
    }
    if (i == order.size() || (order[i].multikey && !MeetsEveryElement(out, i))) return;
    if (!order[i].IsOrderedBy(goal.collator)) return;
    const bool against = order[i++].field->descending != index::IsDescending(direction);
    if (backward.value_or(against) != against) return;
    backward = against;
  }
  out.ordered = true;
  out.merged_fields = merged_fields;
  if (backward.value_or(false)) out.direction = store::Direction::kBackward;
}

// A missing field and an empty array give `distinct` no value, so their keys need not be read
// unless some document has had the value that shares one.
void LeaveOutValueless(size_t field, Candidate& out) {
  Intervals keys;
  if (!out.table.may_have(index::Mark::kUndefined, field))
    keys.push_back(Interval::Point({bson::Type::kUndefined, ""}));
  if (!out.table.may_have(index::Mark::kNull, field))
    keys.push_back(Interval::Point(bson::Value::Null()));
  if (keys.empty()) return;
  if (out.bounds.size() == field) out.bounds.push_back({Interval::All()});
  out.bounds[field] = Intersect(out.bounds[field], Complement(keys));
}

void FitDistinct(const Goal& goal, Candidate& out) {
  const std::string_view path = goal.distinct_path;
  if (!goal.sort.empty() && (!out.ordered || out.merged_fields != 0)) return;
  // It would skip the other spellings of a string, of which one may be the preferred.
  if (out.table.collator() != nullptr) return;
  const bool by_element = goal.distinct_elements && goal.conjuncts.empty() &&
                          out.table.index() != nullptr && !out.table.index()->generator->dotted();
  for (size_t i = 0; i < out.table.fields().size(); ++i) {
    if (out.table.fields()[i].path == path && (by_element || !out.table.multikey(i))) {
      out.ordered = true;
      out.distinct_fields = i + 1;
      if (goal.distinct_elements) LeaveOutValueless(i, out);
      return;
    }
    if (i >= out.bounds.size() || !OnePoint(out.bounds[i])) return;
  }
}

bool HasFields(const Table& table, const Node& node) {
  if (node.has_path()) return HasField(table, node.path);
  return node.op != Op::kExpr && std::ranges::all_of(node.children, [&](const Node& child) {
           return HasFields(table, child);
         });
}

void FitCovering(const Goal& goal, Candidate& out) {
  const Table& table = out.table;
  if (table.index() == nullptr || !table.index()->generator->decodable()) return;
  out.covers_filter = out.exact || std::ranges::all_of(goal.conjuncts, [&](const Node* node) {
                        return HasFields(table, *node);
                      });
  const auto has = [&](std::string_view path) { return HasField(table, path); };
  out.covers_sort = out.covers_filter &&
                    (out.ordered || std::ranges::all_of(goal.sort, has, &bson::Element::name));
  out.covers_output = out.covers_sort && goal.fields != nullptr && !goal.fields->whole_document &&
                      std::ranges::all_of(goal.fields->names, has);
}

// A quick look, which spares most queries the work of considering most indexes.
bool MayHelpUnbounded(const Table& table, const Goal& goal) {
  const std::string_view first = table.fields().front().path;
  return table.index() == nullptr || goal.fields != nullptr || IsSparse(table) ||
         table.index()->generator->partial() != nullptr || goal.sort.front().name == first;
}

std::shared_ptr<const MemoryCharge> Charged(const FieldBounds& bounds) {
  size_t bytes = 0;
  for (const Intervals& set : bounds) {
    bytes += set.capacity() * sizeof(Interval);
    for (const Interval& each : set) bytes += each.begin.key.size() + each.end.key.size();
  }
  MemoryCharge memory;
  memory.Set(2 * bytes);
  return std::move(memory).Share();
}

std::optional<Candidate> Fit(const Table& table, const Goal& goal, bool forced,
                             const Forgone& forgone) {
  std::optional<Candidate> result;
  if (table.index() != nullptr && table.index()->generator->text() != nullptr) return result;
  Candidate& out = result.emplace();
  out.table = table;
  Binder binder(goal, forgone, out);
  binder.Bind(0);
  bool usable = forced || !out.bounds.empty() || MayHelpUnbounded(table, goal);
  // Without the cluster key, skipping from one cluster to the next is no faster than reading on.
  if (usable && (table.index() != nullptr || !out.bounds.empty())) {
    for (size_t i = 1; i < table.fields().size(); ++i) binder.Bind(i);
  }
  if (usable && table.index() != nullptr) {
    const index::PartialFilter* partial = table.index()->generator->partial();
    if (partial != nullptr) usable = binder.BindPartial(partial->Parsed()->root());
    if (IsSparse(table)) usable = binder.BindSparse();
  }
  if (usable) {
    const size_t count = goal.conjuncts.size();
    out.exact = count <= kMaxConjuncts && binder.exact() == Bit(count) - 1;
    if (!goal.sort.empty()) FitOrder(goal, out);
    if (!goal.distinct_path.empty()) FitDistinct(goal, out);
    FitCovering(goal, out);
    usable = forced || out.narrows_scan != 0 || out.ordered ||
             (out.covers_output && !table.any_multikey());
  }
  if (usable) {
    out.memory = Charged(out.bounds);
  } else {
    result.reset();
  }
  return result;
}

}  // namespace

Table Table::Documents(const store::CollectionView& collection) {
  Table table;
  if (const std::string_view path = collection.format().cluster_by; !path.empty()) {
    table.cluster_ = std::array{KeyField{path, filter::SplitPath(path).head}, kIdField};
    table.multikey_ = collection.cluster_multikey() ? 1 : 0;
  }
  return table;
}

Table Table::ById(const store::CollectionView& collection) {
  Table table;
  if (!collection.format().cluster_by.empty()) table.kind_ = Kind::kIds;
  return table;
}

Table Table::Index(const store::IndexView& index) {
  Table table;
  table.kind_ = Kind::kIndex;
  table.index_ = &index;
  table.multikey_ = index.multikey;
  if (index.generator->keeps_marks()) {
    table.marks_ = index.multikey;
    table.multikey_ &= (1U << index::kMaxMarkedFields) - 1;
  }
  return table;
}

std::span<const KeyField> Table::fields() const {
  if (index_ != nullptr) return index_->generator->fields();
  if (cluster_) return *cluster_;
  return {&kIdField, 1};
}

bool Candidate::only_points() const {
  return bounds.size() == table.fields().size() && std::ranges::all_of(bounds, AllPoints);
}

bool HasField(const Table& table, std::string_view path) {
  return std::ranges::count(table.fields(), filter::SplitPath(path).head, &KeyField::path) != 0;
}

std::optional<Candidate> Consider(const Table& table, const Goal& goal, bool forced) {
  return Fit(table, goal, forced, {});
}

std::optional<Candidate> ConsiderForOrder(const Table& table, const Goal& goal) {
  std::optional<Candidate> candidate = Fit(table, goal, false, {.paths = goal.sort});
  if (candidate && !candidate->ordered) candidate.reset();
  return candidate;
}

std::optional<Candidate> ConsiderWithout(const Table& table, const Goal& goal, uint64_t conjuncts) {
  return Fit(table, goal, false, {.conjuncts = conjuncts});
}

}  // namespace underway::query
