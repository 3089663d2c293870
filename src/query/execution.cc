#include "query/execution.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/key.h"
#include "bson/representative.h"
#include "expr/field_picker.h"
#include "expr/path.h"
#include "query/collection_scan.h"
#include "query/explain.h"
#include "query/planner.h"
#include "query/race.h"

namespace underway::query {
namespace {

// A sort that keeps fewer documents than this drops most of them before copying anything.
constexpr int64_t kMinTrimmedSort = 1000;
// If a sort returns less than one in this many of the documents scanned, it reads those again.
constexpr int64_t kScannedPerRefetch = 32;
constexpr size_t kMaxSortPartBytes = 1 << 20;

// One that was emptied a moment ago may hold any number of tombstones, so it is not read.
bool IsEmpty(const store::CollectionView* collection) {
  return collection == nullptr || collection->count() == 0;
}

// Feeds a sorter. Under a small limit, each thread of a scan first drops all but its own least.
class SortInput : public Reducer {
 public:
  SortInput(bson::View order, const expr::FieldSet& fields, int64_t limit, Sorter& sorter)
      : order_(order), fields_(fields), limit_(limit), sorter_(sorter) {}

  void Add(bson::View document) {
    if (!fields_.whole_document) {
      picked_.clear();
      document = picker_.Append(document, picked_);
    }
    sorter_.Add(key_.Of(document), document);
  }

  std::unique_ptr<Part> NewPart() override;

 private:
  class Least;

  const bson::View order_;
  const expr::FieldSet& fields_;
  const int64_t limit_;
  Sorter& sorter_;
  SortKey key_{order_};
  const expr::FieldPicker picker_{fields_};
  std::string picked_;
};

class SortInput::Least : public Part {
 public:
  explicit Least(SortInput& whole)
      : whole_(whole), sorter_(whole.limit_), own_(whole.order_, whole.fields_, 0, sorter_) {}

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

}  // namespace

Execution::Execution(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
                     const Query& query, std::string_view distinct_path)
    : snapshot_(std::move(snapshot)), query_(query) {
  static const filter::Filter everything;
  if (query.skip < 0 || query.limit < 0) Fail(Code::kBadValue, "skip and limit cannot be negative");
  const bool natural = query.sort.front().name == "$natural" && query.sort.Count() == 1;
  if (!natural && !query.sort.empty()) CheckSortOrder(query.sort);

  shared_ = {.collection = snapshot_->Find(ns),
             .filter = query.filter != nullptr ? query.filter : &everything,
             .memory_bytes = query.sort_options.memory_bytes / 4,
             .bulk = query.limit == 0 || !query.sort.empty()};
  if (query.sort.empty() && query.skip == 0 && query.limit == 0) shared_.reducer = query.reducer;
  if (shared_.collection == nullptr) {
    missing_ns_ = ns;
    return;
  }
  goal_.collection = shared_.collection;
  goal_.filter_bytes = shared_.filter->spec().bytes().size();
  for (const filter::Node& node : shared_.filter->root().conjuncts()) {
    goal_.conjuncts.push_back(&node);
  }
  if (natural) {
    candidates_.push_back(NaturalScan(goal_, query.sort.front().value));
    return;
  }
  goal_.sort = query.sort;
  goal_.fields = query.fields;
  // Skipping a document would hide that an expression fails on it.
  if ((!query.first_of_each.empty() || !distinct_path.empty()) &&
      !HasExpression(shared_.filter->root())) {
    skips_values_ = !query.first_of_each.empty() && query.skip == 0 && query.limit == 0;
    goal_.distinct_path = skips_values_ ? query.first_of_each : distinct_path;
    goal_.distinct_elements = !distinct_path.empty();
  }
  candidates_ = ListCandidates(goal_, query.hint);
}

int64_t Execution::wanted() const {
  int64_t sum = 0;
  return query_.limit == 0 || __builtin_add_overflow(query_.skip, query_.limit, &sum) ? 0 : sum;
}

bool Execution::NeedsSort(const Candidate& candidate) const {
  return !goal_.sort.empty() && !candidate.ordered;
}

// A query that is short so far does not pay for a race against reading everything.
void Execution::Pick(Operation& op, bool thorough) {
  if (picked_) return;
  if (thorough && !candidates_.empty() && !HasHint(query_.hint) &&
      MayScanInstead(candidates_, goal_, wanted())) {
    candidates_.push_back(NaturalScan(goal_, bson::OwnedValue::Int32(1)));
  }
  if (candidates_.size() > 1 && !IsEmpty(goal_.collection)) {
    Winner winner = Race(candidates_, goal_, wanted(), shared_, op);
    winner_ = winner.index;
    source_ = std::move(winner.source);
  }
  picked_ = true;
}

void Execution::Start(Operation& op) {
  Pick(op, !op.is_inline());
  started_ = true;
  if (candidates_.empty()) return;
  const Candidate& winner = candidates_[winner_];
  CountUse(winner, *goal_.collection);
  if (source_ != nullptr) return;
  if (IsEmpty(goal_.collection)) return;
  const bool whole = IsCollectionScan(winner) && winner.direction == store::Direction::kForward;
  if (whole || NeedsSort(winner)) NoteFieldsRead(winner);
  // Reading ahead copies its results, so it pays only if they are less than what is read.
  const bool reduces = !goal_.conjuncts.empty() || !shared_.fields.whole_document;
  source_ = whole && reduces ? OpenCollectionScan(shared_) : OpenSource(winner, shared_);
  if (!NeedsSort(winner)) return;
  sorter_ = std::make_unique<Sorter>(wanted(), query_.sort_options);
  try {
    winner.covers_sort && !winner.covers_output ? SortEntries(op) : SortDocuments(op);
  } catch (const filter::Undecided&) {
    SortWithFailures(op);
  }
  source_.reset();
}

// A plan that has the order stops where its reader does, so a failure counts only if its document
// is reached. This begins again, and sorts the first such document along with the matches.
void Execution::SortWithFailures(Operation& op) {
  source_.reset();
  sorter_ = std::make_unique<Sorter>(wanted(), query_.sort_options);
  sorted_as_ = Sorted::kDocuments;
  const Candidate everything{.table = Table::Documents(*goal_.collection), .exact = true};
  const std::unique_ptr<Source> source = OpenSource(everything, shared_);
  SortKey key(goal_.sort);
  std::string failed_key;
  while (source->Advance(op)) {
    const bson::View document = source->Current(op);
    try {
      if (shared_.filter->Matches(document)) sorter_->Add(key.Of(document), document);
    } catch (const filter::Undecided&) {
      const std::string_view own = key.Of(document);
      if (failure_ && own >= failed_key) continue;
      failed_key = own;
      failure_ = std::current_exception();
    }
  }
  if (failure_) sorter_->Add(failed_key, {});
}

void Execution::NoteFieldsRead(const Candidate& winner) {
  const bool whole = IsCollectionScan(winner);
  if (!whole && wanted() != 0 && wanted() < kMinTrimmedSort) return;
  if (whole && NeedsSort(winner) && query_.limit != 0 &&
      query_.limit < goal_.collection->count() / kScannedPerRefetch) {
    shared_.fields = {};
    shared_.fields.AddPath("_id");
    sorted_as_ = Sorted::kIds;
  } else if (query_.fields != nullptr) {
    shared_.fields = *query_.fields;
  }
  for (const bson::Element& key : goal_.sort) shared_.fields.AddPath(key.name);
}

void Execution::SortDocuments(Operation& op) {
  SortInput input(goal_.sort, shared_.fields, wanted(), *sorter_);
  shared_.reducer = &input;
  const absl::Cleanup end = [this] {
    shared_.reducer = nullptr;
    shared_.stats.returned = 0;  // A scan counts what it has reduced.
  };
  while (source_->Advance(op)) input.Add(source_->Current(op));
}

void Execution::SortEntries(Operation& op) {
  sorted_as_ = Sorted::kDocumentKeys;
  SortKey key(goal_.sort);
  std::string bytes;
  while (source_->Advance(op)) {
    const auto [part, doc_key] = source_->CurrentEntry(op);
    bytes.clear();
    bytes = bson::Builder(std::move(bytes)).Add("", bson::Binary{doc_key}).FinishBytes();
    sorter_->Add(key.Of(part), bson::View(bytes));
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

bool Execution::Advance(Operation& op) {
  if (!started_) Start(op);
  if (source_ == nullptr && sorter_ == nullptr) return false;
  if (query_.limit != 0 && shared_.stats.returned == query_.limit) return false;
  for (;; ++skipped_) {
    if (sorter_ != nullptr) {
      const std::optional<bson::View> next = sorter_->Next(op);
      if (!next) return false;
      if (failure_ && next->empty()) std::rethrow_exception(failure_);
      sorted_ = *next;
    } else if (!source_->Advance(op)) {
      return false;
    }
    if (skipped_ == query_.skip) break;
  }
  ++shared_.stats.returned;
  return true;
}

std::optional<bson::View> Execution::Next(Operation& op) {
  if (!Advance(op)) return std::nullopt;
  if (sorter_ != nullptr) return sorted_as_ == Sorted::kDocuments ? sorted_ : FetchSorted(op);
  const bson::View document = source_->Current(op);
  if (skips_values_ &&
      bson::IsMostPreferred(expr::FindNested(document, expr::SplitPath(query_.first_of_each)))) {
    source_->SkipValue();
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
  int64_t count = 0;
  while (Advance(op)) ++count;
  return count;
}

bson::Document Execution::Explain(Operation& op, Verbosity verbosity) {
  const Deadline start = Clock::now();
  shared_.reducer = nullptr;
  Pick(op, true);
  std::vector<Candidate> ranked = candidates_;
  if (winner_ != 0) std::swap(ranked.front(), ranked[winner_]);
  Explanation explanation{
      .ns = goal_.collection != nullptr ? goal_.collection->definition().ns : missing_ns_,
      .filter = shared_.filter->spec(),
      .sort = goal_.sort,
      .skip = query_.skip,
      .limit = query_.limit,
      .candidates = ranked};
  if (verbosity == Verbosity::kExecutionStats) {
    while (Next(op)) {
    }
    explanation.stats = &shared_.stats;
    explanation.elapsed = Clock::now() - start;
  }
  return Describe(explanation);
}

std::string Execution::Summary() const {
  if (!picked_) return "";
  return candidates_.empty() ? "EOF" : Summarize(candidates_[winner_]);
}

}  // namespace underway::query
