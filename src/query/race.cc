#include "query/race.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "query/key_scan.h"

namespace underway::query {
namespace {

// Costs, in steps along an index. They are times in memory, from journal/query-planner.md.
constexpr int64_t kFetchCost = 16;
constexpr int64_t kNextDocumentCost = 3;
constexpr int64_t kSortCost = 2;
// A scan uses several threads, and columns if it can. These are nearer its processor time than
// its latency, since it takes more of the machine than an index does.
constexpr int64_t kScanFieldsCost = 1;  // Also to find a few whole documents.
constexpr int64_t kScanWholeCost = 2;
constexpr int64_t kLeastScannedDocuments = 50'000;

constexpr int64_t kFirstRoundCost = 6 * kFetchCost;
// A counter then estimates the rest from its size on disk.
constexpr int64_t kMaxCountedKeys = 50'000;
// A trial ends once it has this much to keep.
constexpr size_t kMaxTrialResults = 1000;
constexpr size_t kMaxTrialBytes = 1 << 20;

bool Sorts(const Candidate& candidate, const Goal& goal) {
  return !goal.sort.empty() && !candidate.ordered;
}

bool ReadsFewFields(const Goal& goal) {
  return goal.fields != nullptr && !goal.fields->whole_document;
}

// Of reading what one entry leads to.
int64_t ReadCost(const Candidate& scan) {
  if (scan.table.kind() == Table::Kind::kDocuments) return kNextDocumentCost - 1;
  if (!scan.covers_output || scan.table.any_multikey()) return kFetchCost;
  return scan.exact ? 0 : 1;
}

// By sizes on disk, which spares most long queries a count of their keys.
bool IsPlainlyNarrow(const Candidate& scan, const store::CollectionView& collection) {
  constexpr uint64_t kShare = 4 * kFetchCost / kScanFieldsCost;
  if (scan.disjunction != nullptr) return false;
  return std::ranges::any_of(scan.bounds, &Intervals::empty) ||
         StoredBytes(collection, scan.table, scan.bounds) * kShare <
             StoredBytes(collection, scan.table, {});
}

// Counts the entries within a candidate's bounds.
class Counter {
 public:
  Counter(const Candidate& candidate, const Goal& goal, int64_t wanted)
      : collection_(*goal.collection),
        rest_(candidate.disjunction != nullptr ? std::span(candidate.branches)
                                               : std::span(&candidate, 1)),
        sort_cost_(Sorts(candidate, goal) ? kSortCost : 0) {
    if (candidate.narrows_scan != 0 || candidate.distinct_fields != 0) return;
    const int64_t scan_cost =
        ReadsFewFields(goal) || wanted != 0 ? kScanFieldsCost : kScanWholeCost;
    cost_ =
        collection_.count() * (IsCollectionScan(candidate) ? scan_cost : 1 + ReadCost(candidate));
    rest_ = {};
  }

  // Goes on until its cost reaches `budget`. Returns its whole cost, once that is known.
  std::optional<int64_t> Run(int64_t budget, Operation& op) {
    while (!rest_.empty() && cost_ + scan_cost_ < budget) {
      if (Step(rest_.front(), op)) continue;
      cost_ += std::exchange(scan_cost_, 0);
      rest_ = rest_.subspan(1);
      scan_.reset();
      counted_ = 0;
    }
    return rest_.empty() ? std::optional(cost_) : std::nullopt;
  }

 private:
  // False once scan_cost_ is that of the whole scan.
  bool Step(const Candidate& scan, Operation& op) {
    if (!scan_) scan_.emplace(collection_, scan.table, scan.bounds);
    Stats step;
    const bool more = scan_->Next(op, step);
    scan_cost_ += step.keys_examined + step.documents_examined;
    if (!more) return false;
    scan_cost_ += ReadCost(scan) + sort_cost_;
    if (scan.distinct_fields != 0) scan_->SkipFields(scan.distinct_fields);
    if (++counted_ % kMaxCountedKeys != 0) return true;
    const uint64_t done = StoredBytes(collection_, scan.table, scan.bounds, scan_->cursor().key());
    // Sizes count whole blocks, so one of under a byte for each key says nothing.
    if (std::cmp_less(done, counted_)) return true;
    const uint64_t all = std::max(StoredBytes(collection_, scan.table, scan.bounds), done);
    scan_cost_ = static_cast<int64_t>(static_cast<__int128>(scan_cost_) * all / done);
    return false;
  }

  const store::CollectionView& collection_;
  std::span<const Candidate> rest_;
  const int64_t sort_cost_;
  std::optional<KeyScan> scan_;
  int64_t counted_ = 0;    // By `scan_`.
  int64_t scan_cost_ = 0;  // Likewise.
  int64_t cost_ = 0;       // Of the earlier scans.
};

// Runs a candidate and keeps its results. If it wins, it gives those and then goes on.
class Trial : public Source {
 public:
  Trial(const Candidate& candidate, int64_t wanted, SharedState& shared)
      : candidate_(candidate),
        wanted_(std::min<size_t>(wanted, kMaxTrialResults)),
        shared_(shared) {}

  // Goes on until its cost reaches `budget`. Tells whether it has found enough, or all.
  bool Run(int64_t budget, Operation& op) {
    if (source_ == nullptr) source_ = OpenSource(candidate_, shared_);
    shared_.stats = stats_;
    bool done = false;
    while (!done && Cost() < budget) {
      const Stats& stats = shared_.stats;
      shared_.pause_at =
          stats.keys_examined + stats.documents_examined + 1 + (budget - Cost()) / kFetchCost;
      if (source_->Advance(op)) {
        bytes_ += results_.emplace_back(source_->Current(op)).bytes().size();
        done = results_.size() == wanted_ || bytes_ >= kMaxTrialBytes;
      } else {
        done = !shared_.paused;
      }
    }
    shared_.pause_at = INT64_MAX;
    stats_ = shared_.stats;
    return done;
  }

  const Stats& stats() const { return stats_; }
  int64_t found() const { return std::ssize(results_); }

  bool Advance(Operation& op) override {
    if (std::exchange(replaying_, true) && !results_.empty()) results_.pop_front();
    return !results_.empty() || source_->Advance(op);
  }
  bson::View Current(Operation& op) override {
    return results_.empty() ? source_->Current(op) : results_.front().view();
  }
  size_t Park() override { return (results_.empty() ? 0 : bytes_) + source_->Park(); }

 private:
  int64_t Cost() const {
    const bool sequential =
        candidate_.disjunction == nullptr && candidate_.table.kind() == Table::Kind::kDocuments;
    return shared_.stats.keys_examined +
           shared_.stats.documents_examined * (sequential ? kNextDocumentCost : kFetchCost);
  }

  const Candidate& candidate_;
  const size_t wanted_;
  SharedState& shared_;
  std::unique_ptr<Source> source_;
  Stats stats_;
  std::deque<bson::Document> results_;
  size_t bytes_ = 0;
  bool replaying_ = false;
};

}  // namespace

bool MayScanInstead(const std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted) {
  if (goal.collection->count() < kLeastScannedDocuments) return false;
  return std::ranges::none_of(candidates, [&](const Candidate& candidate) {
    // A sort might pass its memory, and whole documents that all match cost most to send.
    const bool must_sort =
        candidate.ordered && (wanted == 0 || std::cmp_greater(wanted, kMaxTrialResults));
    const bool all_sent = candidate.exact && goal.sort.empty() && !ReadsFewFields(goal);
    const bool cheap = candidate.disjunction == nullptr && candidate.narrows_scan != 0 &&
                       ReadCost(candidate) < kFetchCost;
    return IsCollectionScan(candidate) || candidate.distinct_fields != 0 || must_sort || all_sent ||
           cheap || IsPlainlyNarrow(candidate, *goal.collection);
  });
}

Winner Race(const std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted,
            SharedState& shared, Operation& op) {
  struct Lane {
    std::optional<Counter> counter;
    std::unique_ptr<Trial> trial;
    std::optional<int64_t> cost;
  };
  std::vector<Lane> lanes(candidates.size());
  for (size_t i = 0; i < lanes.size(); ++i) {
    if (wanted != 0 && !Sorts(candidates[i], goal) && !IsCollectionScan(candidates[i])) {
      lanes[i].trial = std::make_unique<Trial>(candidates[i], wanted, shared);
    } else {
      lanes[i].counter.emplace(candidates[i], goal, wanted);
    }
  }
  const auto known_cost = [](const Lane& lane) { return lane.cost.value_or(INT64_MAX); };
  const auto trials =
      std::ranges::count_if(lanes, [](const Lane& lane) { return lane.trial != nullptr; });
  int64_t most_found = 0;
  for (int64_t budget = kFirstRoundCost;; budget += std::max(kFirstRoundCost, budget / 8)) {
    // What the trials spend is lost if a counted candidate wins, so it wins sooner against several.
    const int64_t counted_budget = budget * (std::max<int64_t>(trials, 1) + 1) / 2;
    bool undecided = false;
    for (size_t i = 0; i < lanes.size(); ++i) {
      Lane& lane = lanes[i];
      if (lane.counter) {
        lane.cost = lane.counter->Run(counted_budget, op);
      } else {
        // One that lags gets less, but keeps a share: its matches may lie together further on.
        const int64_t share =
            std::max(budget * (lane.trial->found() + 1) / (most_found + 1), budget / 3);
        if (lane.trial->Run(share, op)) {
          shared.stats = lane.trial->stats();
          return {i, std::move(lane.trial)};
        }
        most_found = std::max(most_found, lane.trial->found());
      }
      undecided = undecided || !lane.cost;
    }
    const auto best = std::ranges::min_element(lanes, {}, known_cost);
    if (undecided && known_cost(*best) > counted_budget) continue;
    shared.stats = {};
    return {static_cast<size_t>(best - lanes.begin())};
  }
}

}  // namespace underway::query
