#include "query/execution.h"

#include <absl/cleanup/cleanup.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/key.h"
#include "bson/representative.h"
#include "expr/field_picker.h"
#include "expr/path.h"
#include "query/choice.h"
#include "query/collection_scan.h"
#include "query/cost.h"
#include "query/explain.h"
#include "query/planner.h"
#include "query/profiled.h"
#include "query/sample.h"

namespace underway::query {
namespace {

// A sort that keeps fewer documents than this drops most of them before copying anything.
constexpr int64_t kMinTrimmedSort = 1000;
// If a sort returns less than one in this many of the documents scanned, it reads those again.
constexpr int64_t kScannedPerRefetch = 32;
constexpr size_t kMaxSortPartBytes = 1 << 20;
constexpr size_t kMaxReorderedBytes = 32 << 20;

// One that was emptied a moment ago may hold any number of tombstones, so it is not read.
bool IsEmpty(const store::CollectionView* collection) {
  return collection == nullptr || collection->count() == 0;
}

// The key by which a plan sorts its results.
class ResultKey {
 public:
  ResultKey(const Goal& goal, std::optional<TieOrder> ties) : ties_(std::move(ties)) {
    if (!goal.sort.empty()) sort_.emplace(goal.sort, goal.collator);
  }

  // Valid until the next call. It may stop short if `sorter` would drop the document anyway.
  std::string_view Of(Source::Entry entry, const Sorter& sorter) {
    const std::string_view head = sort_ ? sort_->Of(entry.part) : "";
    if (!ties_ || sorter.Excludes(head)) return head;
    ties_->Append(entry.part, entry.doc_key, bytes_.assign(head));
    return bytes_;
  }

 private:
  std::optional<SortKey> sort_;
  std::optional<TieOrder> ties_;
  std::string bytes_;
};

// Feeds a sorter. Under a small limit, each thread of a scan first drops all but its own least.
class SortInput : public Reducer {
 public:
  using MakeKey = absl::FunctionRef<ResultKey()>;

  SortInput(MakeKey make_key, const expr::FieldSet& fields, int64_t limit, Sorter& sorter)
      : make_key_(make_key), fields_(fields), limit_(limit), sorter_(sorter) {}

  void Add(bson::View document, std::string_view doc_key = {}) {
    if (!fields_.whole_document) {
      picked_.clear();
      document = picker_.Append(document, picked_);
    }
    sorter_.Add(key_.Of({document, doc_key}, sorter_), document);
  }

  std::unique_ptr<Part> NewPart() override;

 private:
  class Least;

  const MakeKey make_key_;
  const expr::FieldSet& fields_;
  const int64_t limit_;
  Sorter& sorter_;
  ResultKey key_ = make_key_();
  const expr::FieldPicker picker_{fields_};
  std::string picked_;
};

class SortInput::Least : public Part {
 public:
  explicit Least(SortInput& whole)
      : whole_(whole), sorter_(whole.limit_), own_(whole.make_key_, whole.fields_, 0, sorter_) {}

  bool Add(bson::View document, Operation& /*op*/) override {
    own_.Add(document);
    return sorter_.Park() < kMaxSortPartBytes;
  }
  void Merge() override {
    Operation unlimited;
    while (const std::optional<bson::View> document = sorter_.Next(unlimited))
      whole_.Add(*document);
  }

 private:
  SortInput& whole_;
  Sorter sorter_;
  SortInput own_;
};

std::unique_ptr<Reducer::Part> SortInput::NewPart() {
  return limit_ != 0 && limit_ < kMinTrimmedSort ? std::make_unique<Least>(*this) : nullptr;
}

bool MindsTies(const Query& query) {
  const bool reads_nothing =
      query.fields != nullptr && !query.fields->whole_document && query.fields->names.empty();
  return !query.any_order && !reads_nothing &&
         (query.sort["_id"].missing() || query.collator != nullptr);
}

// A write to one document asks for any order, and for no limit.
bool MayStopEarly(const Query& query) {
  return query.limit != 0 || !query.sort.empty() || query.may_stop_early || query.any_order;
}

bool Samples(const Query& query, const Goal& goal) {
  return query.sample != 0 && goal.conjuncts.empty() && query.sort.empty() &&
         !HasHint(query.hint) && query.skip == 0 && query.limit == 0 &&
         IsWorthSampling(*goal.collection, query.sample);
}

// As a list of all _ids in their order does. A collection scan gives that order too, from columns.
bool ListsFewFieldsAsStored(const Candidate& candidate, const Goal& goal) {
  return candidate.disjunction == nullptr && candidate.table.kind() == Table::Kind::kDocuments &&
         goal.conjuncts.empty() && candidate.bounds.empty() && candidate.distinct_fields == 0 &&
         candidate.direction == store::Direction::kForward && !Sorts(candidate, goal) &&
         ReadsFewFields(goal);
}

bool NarrowsAny(const Candidate& candidate, std::span<const std::string> paths) {
  return std::ranges::any_of(ScansOf(candidate), [&](const Candidate& scan) {
    const auto narrowed = scan.table.fields().first(scan.narrowed_fields);
    return std::ranges::find_first_of(narrowed, paths, {}, &index::KeyField::path) !=
           narrowed.end();
  });
}

}  // namespace

Execution::Execution(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                     const Query& query, std::string_view distinct_path)
    : snapshot_(std::move(snapshot)), query_(query) {
  static const filter::Filter everything;
  if (query.skip < 0 || query.limit < 0) Fail(Code::kBadValue, "skip and limit cannot be negative");
  const bool natural = query.sort.front().name == "$natural" && query.sort.Count() == 1;
  natural ? CheckNatural(query.sort.front().value) : CheckSortOrder(query.sort);

  shared_ = {.collection = snapshot_->Find(ns),
             .filter = query.filter != nullptr ? query.filter : &everything,
             .failures = &failures_,
             .memory_bytes = query.sort_options.memory_bytes / 4,
             .bulk = query.limit == 0 || !query.sort.empty()};
  if (query.sort.empty() && query.skip == 0 && query.limit == 0) shared_.reducer = query.reducer;
  if (shared_.reducer == nullptr && MayStopEarly(query))
    failures_.Defer(natural ? bson::View() : query.sort, query.collator);
  if (shared_.collection == nullptr) {
    missing_ns_ = ns;
    return;
  }
  goal_.collection = shared_.collection;
  goal_.collator = query.collator;
  goal_.filter_bytes = shared_.filter->spec().bytes().size();
  for (const filter::Node& node : shared_.filter->root().conjuncts()) {
    goal_.conjuncts.push_back(&node);
  }
  if (query.strict_hint && HasHint(query.hint)) CheckHintHasAllMatches(goal_, query.hint);
  if (natural || Samples(query, goal_)) {
    candidates_.push_back(NaturalScan(goal_));
    return;
  }
  goal_.sort = query.sort;
  if (MindsTies(query)) goal_.ties = Ties::kRepeatable;
  goal_.fields = query.fields;
  // Skipping a document would hide that an expression fails on it.
  if ((!query.first_of_each.empty() || !distinct_path.empty()) &&
      !HasExpression(shared_.filter->root())) {
    skips_values_ = !query.first_of_each.empty() && query.skip == 0 && query.limit == 0;
    goal_.distinct_path = skips_values_ ? query.first_of_each : distinct_path;
    goal_.distinct_elements = !distinct_path.empty();
  }
  candidates_ = ListCandidates(goal_, query.hint);
  if (goal_.ties == Ties::kRepeatable && !query.join_paths.empty() && !Execution::HasJoinIndex()) {
    goal_.ties = Ties::kStored;
  }
}

bool Execution::HasJoinIndex() const {
  return std::ranges::any_of(
      candidates_, [&](const Candidate& each) { return NarrowsAny(each, query_.join_paths); });
}

int64_t WantedBy(const Query& query) {
  int64_t sum = 0;
  return query.limit == 0 || __builtin_add_overflow(query.skip, query.limit, &sum) ? 0 : sum;
}

std::optional<TieOrder> Execution::TiesFor(const Candidate& candidate) const {
  const Candidate* const model = model_ ? &candidates_[*model_] : nullptr;
  if (goal_.ties == Ties::kAny || HaveSameOrder(&candidate, model, goal_)) return std::nullopt;
  return std::optional<TieOrder>(std::in_place, goal_, model);
}

// A query that is short so far does not pay for a race against reading everything.
void Execution::Pick(Operation& op, bool thorough) {
  if (picked_) return;
  if (!candidates_.empty() && !IsEmpty(goal_.collection)) {
    const bool may_scan = thorough && !HasHint(query_.hint);
    if (!thorough && candidates_.size() > 1) goal_.shape = ShapeOf(query_)->hash;
    Choice choice = Choose(candidates_, goal_, wanted(), may_scan, shared_, op);
    winner_ = choice.winner.index;
    source_ = std::move(choice.winner.source);
    model_ = choice.model;
  }
  picked_ = true;
}

void Execution::Start(Operation& op) {
  Pick(op, !op.is_inline());
  started_ = true;
  if (candidates_.empty()) return;
  const Candidate& winner = candidates_[winner_];
  CountUse(winner, *goal_.collection);
  if (source_ != nullptr || IsEmpty(goal_.collection)) return;
  if (!Sorts(winner, goal_)) return OpenWinner();
  if (model_ && (goal_.sort.empty() || winner.ordered)) {
    if (Reorder(op)) return;
    source_.reset();
    sorter_.reset();
    shared_.fields = {.whole_document = true};
    winner_ = *model_;
    return Start(op);
  }
  Sort(query_.sort_options, op);
}

void Execution::OpenWinner() {
  const Candidate& winner = candidates_[winner_];
  const bool whole =
      IsCollectionScan(winner) || (ListsFewFieldsAsStored(winner, goal_) && query_.skip == 0);
  if (Samples(query_, goal_)) {
    return void(source_ = OpenSample(query_.sample, shared_));
  }
  if (IsCollectionScan(winner) || Sorts(winner, goal_)) {
    NoteFieldsRead(winner);
  } else if (whole) {
    shared_.fields = *query_.fields;
  }
  // Reading ahead copies its results, so it pays only if they are less than what is read.
  const bool reduces = !goal_.conjuncts.empty() || !shared_.fields.whole_document;
  if (!Sorts(winner, goal_)) shared_.wanted = wanted();
  source_ = whole && reduces ? OpenCollectionScan(shared_) : OpenSource(winner, shared_);
}

void Execution::Sort(const SortOptions& options, Operation& op) {
  const Candidate& winner = candidates_[winner_];
  OpenWinner();
  sorter_ = std::make_unique<Sorter>(wanted(), options);
  winner.covers_sort && !winner.covers_output ? SortEntries(op) : SortDocuments(op);
  source_.reset();
}

// A sort that only restores the model's order must fail no query, and hold little memory. False if
// the model must run instead.
bool Execution::Reorder(Operation& op) {
  if (op.memory()->IsTight()) return false;
  try {
    Sort({.memory_bytes = std::min(query_.sort_options.memory_bytes, kMaxReorderedBytes)}, op);
    return true;
  } catch (const Error& error) {
    if (error.code() != Code::kQueryExceededMemoryLimitNoDiskUseAllowed) throw;
    return false;
  }
}

void Execution::NoteFieldsRead(const Candidate& winner) {
  const bool whole = IsCollectionScan(winner);
  if (!whole && wanted() != 0 && wanted() < kMinTrimmedSort) return;
  if (whole && Sorts(winner, goal_) && query_.limit != 0 &&
      query_.limit < goal_.collection->count() / kScannedPerRefetch) {
    shared_.fields = {};
    shared_.fields.AddPath("_id");
    sorted_as_ = Sorted::kIds;
  } else if (query_.fields != nullptr) {
    shared_.fields = *query_.fields;
  }
  for (const bson::Element& key : goal_.sort) shared_.fields.AddPath(key.name);
  if (const std::optional<TieOrder> ties = TiesFor(winner)) ties->AddFields(shared_.fields);
}

void Execution::SortDocuments(Operation& op) {
  const Candidate& winner = candidates_[winner_];
  const auto make_key = [&] { return ResultKey(goal_, TiesFor(winner)); };
  SortInput input(make_key, shared_.fields, wanted(), *sorter_);
  shared_.reducer = &input;
  const absl::Cleanup end = [this] {
    shared_.reducer = nullptr;
    shared_.stats.returned = 0;  // A scan counts what it has reduced.
  };
  while (source_->Advance(op)) {
    const std::string_view doc_key = winner.covers_output ? source_->CurrentEntry(op).doc_key : "";
    input.Add(source_->Current(op), doc_key);
  }
}

void Execution::SortEntries(Operation& op) {
  sorted_as_ = Sorted::kDocumentKeys;
  ResultKey key(goal_, TiesFor(candidates_[winner_]));
  std::string bytes;
  while (source_->Advance(op)) {
    const Source::Entry entry = source_->CurrentEntry(op);
    bytes.clear();
    bytes = bson::Builder(std::move(bytes)).Add("", bson::Binary{entry.doc_key}).FinishBytes();
    sorter_->Add(key.Of(entry, *sorter_), bson::View(bytes));
  }
}

bson::View Execution::FetchSorted(Operation& op) {
  if (!fetched_) fetched_.emplace();
  const store::CollectionView& collection = *goal_.collection;
  const bool by_id = sorted_as_ == Sorted::kIds;
  if (by_id ? !collection.FindById(bson::Key(sorted_["_id"]), *fetched_)
            : !collection.Fetch(sorted_.front().value.AsBinary(), *fetched_)) {
    Fail(Code::kDataCorruptionDetected, "an index of {} disagrees with its documents",
         collection.definition().ns);
  }
  if (!by_id) ++shared_.stats.documents_examined;
  op.Tick(1 + TicksFor(fetched_->document()));
  return fetched_->document();
}

// Whether results may be passed over unseen. No filter then runs, so none can fail.
bool Execution::Passes() const { return sorter_ == nullptr && candidates_[winner_].exact; }

bool Execution::Advance(Operation& op) {
  if (!started_) Start(op);
  if (source_ == nullptr && sorter_ == nullptr) return false;
  if (query_.limit != 0 && shared_.stats.returned == query_.limit) return false;
  if (skipped_ < query_.skip && Passes()) skipped_ += source_->PassOver(query_.skip - skipped_, op);
  for (;; ++skipped_) {
    const std::optional<bson::View> next = sorter_ != nullptr ? sorter_->Next(op) : std::nullopt;
    if (sorter_ != nullptr ? !next : !source_->Advance(op)) {
      failures_.ThrowIfAny();
      return false;
    }
    if (next) sorted_ = *next;
    if (failures_.MayPrecedeResults()) failures_.ThrowIfBefore(Current(op));
    if (skipped_ == query_.skip) break;
  }
  ++shared_.stats.returned;
  return true;
}

bson::View Execution::Current(Operation& op) {
  if (sorter_ == nullptr) return source_->Current(op);
  return sorted_as_ == Sorted::kDocuments ? sorted_ : FetchSorted(op);
}

std::optional<bson::View> Execution::Next(Operation& op) {
  if (!Advance(op)) return std::nullopt;
  const bson::View document = Current(op);
  if (skips_values_ && sorter_ == nullptr &&
      bson::IsMostPreferred(expr::FindNested(document, expr::SplitPath(query_.first_of_each)))) {
    query_.keeps_last_of_each ? source_->SkipToLastOfValue(op) : source_->SkipValue();
  }
  return document;
}

size_t Execution::Park() {
  fetched_.reset();
  if (sorter_ != nullptr) return sorter_->Park();
  return source_ != nullptr ? source_->Park() : 0;
}

int64_t Execution::Count(Operation& op) {
  if (!started_ && goal_.collection != nullptr && goal_.conjuncts.empty()) {
    const int64_t left = std::max<int64_t>(goal_.collection->count() - query_.skip, 0);
    candidates_.clear();
    started_ = true;
    return shared_.stats.returned = query_.limit == 0 ? left : std::min(left, query_.limit);
  }
  if (query_.limit == 0) failures_.StopDeferring();
  int64_t count = 0;
  while (Advance(op)) {
    const int64_t left = query_.limit == 0 ? INT64_MAX : query_.limit - shared_.stats.returned;
    const int64_t passed = Passes() ? source_->PassOver(left, op) : 0;
    shared_.stats.returned += passed;
    count += 1 + passed;
  }
  return count;
}

bson::Document Execution::Explain(Operation& op, Verbosity verbosity) {
  const Deadline start = Clock::now();
  shared_.reducer = nullptr;
  Pick(op, true);
  const bool runs = verbosity == Verbosity::kExecutionStats;
  while (runs && Next(op)) {
  }
  std::vector<Candidate> ranked = candidates_;
  if (winner_ != 0) std::swap(ranked.front(), ranked[winner_]);
  Explanation explanation{
      .ns = goal_.collection != nullptr ? goal_.collection->definition().ns : missing_ns_,
      .filter = shared_.filter->spec(),
      .sort = goal_.sort,
      .skip = query_.skip,
      .limit = query_.limit,
      .candidates = ranked};
  if (runs) {
    explanation.stats = &shared_.stats;
    explanation.elapsed = Clock::now() - start;
  }
  return Describe(explanation);
}

std::string Execution::Summary() const {
  if (!picked_) return "";
  return candidates_.empty() ? "EOF" : Summarize(candidates_[winner_]);
}

bool Execution::IsNaturalScan() const {
  return picked_ && !candidates_.empty() && IsCollectionScan(candidates_[winner_]) &&
         !candidates_[winner_].reordered;
}

}  // namespace underway::query
