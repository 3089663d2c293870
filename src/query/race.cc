#include "query/race.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <deque>
#include <optional>

#include "base/metrics.h"
#include "query/collection_scan.h"
#include "query/cost.h"
#include "query/key_scan.h"

namespace underway::query {
namespace {

constexpr int64_t kLeastScannedDocuments = 50'000;

constexpr int64_t kFirstRoundCost = 6 * kFetchCost;
// A trial that has spent this has paid for estimates of size.
constexpr int64_t kEstimateAtCost = 32 * kFetchCost;
constexpr double kLeastShare = 0.2;
constexpr auto kLeastTimed = std::chrono::milliseconds(2);
// Counters that have come this far have shown that no candidate is tiny.
constexpr int64_t kTrustAtCost = 128 * kFetchCost;
constexpr int64_t kSkipCost = 16;     // Of passing over keys outside the bounds.
constexpr int64_t kStepBackCost = 6;  // Beyond that of a step forward.
constexpr int64_t kStepsPerSkip = 4;
constexpr int64_t kMostEntryCost = kSkipCost + kStepsPerSkip * kStepBackCost;
// A counter then estimates the rest from its size on disk.
constexpr int64_t kMaxCountedKeys = 50'000;
// A trial ends once it has this much to keep.
constexpr size_t kMaxTrialResults = 1000;
constexpr size_t kMaxTrialBytes = 1 << 20;
// A race for the order ends at this many results, or at the first once it has cost kTrustAtCost.
constexpr int64_t kResultsForOrder = 4;
// In that race a counter, which fetches nothing, covers this many times a trial's cost.
constexpr int64_t kCountedPerTried = 8;
// Each counter opens a cursor of its own, which takes about as long as trials do up to here.
constexpr int64_t kCountAtCost = 4 * kFirstRoundCost;
constexpr size_t kFavouritesPerThread = 256;
constexpr int kWinsToFavour = 2;
constexpr int kWinsBetweenRaces = 32;  // A rival may have become cheaper.

metrics::Counter races("underway_plan_races_total",
                       "Queries whose plans raced to be the cheapest.");

// It skips past a value only at a match, so its keys do not show how far it must read.
bool SkipsUnlessFiltered(const Candidate& candidate) {
  return candidate.distinct_fields != 0 && !candidate.exact;
}

// Counts the entries within a candidate's bounds.
class Counter {
 public:
  Counter(const Candidate& candidate, const Goal& goal, int64_t wanted, bool estimates = true)
      : collection_(*goal.collection),
        estimates_(estimates),
        rest_(ScansOf(candidate)),
        sort_cost_(Sorts(candidate, goal) ? kSortCost : 0) {
    if (candidate.narrows_scan != 0 || candidate.distinct_fields != 0) return;
    cost_ = IsCollectionScan(candidate) ? ScanCost(goal, wanted)
                                        : collection_.count() * (1 + ReadCost(candidate));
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
    const bool found = scan_->Next(op, step, /*pause_at=*/1);
    if (!found) {
      scan_cost_ += kSkipCost;
      return !scan_->ended();
    }
    scan_cost_ += 1 + ReadCost(scan) + sort_cost_;
    if (scan.distinct_fields != 0) scan_->SkipFields(scan.distinct_fields);
    if (++counted_ % kKeysPerTick == 0) op.Tick(1 - kKeysPerTick);
    if (!estimates_ || counted_ % kMaxCountedKeys != 0) return true;
    const uint64_t done = StoredBytes(collection_, scan.table, scan.bounds, scan_->cursor().key());
    // Sizes count whole blocks, so one of under a byte for each key says nothing.
    if (std::cmp_less(done, counted_)) return true;
    const uint64_t all = std::max(StoredBytes(collection_, scan.table, scan.bounds), done);
    scan_cost_ = static_cast<int64_t>(static_cast<__int128>(scan_cost_) * all / done);
    return false;
  }

  const store::CollectionView& collection_;
  const bool estimates_;
  std::span<const Candidate> rest_;
  const int64_t sort_cost_;
  std::optional<KeyScan> scan_;
  int64_t counted_ = 0;    // By `scan_`.
  int64_t scan_cost_ = 0;  // Likewise.
  int64_t cost_ = 0;       // Of the earlier scans.
};

// Runs a candidate and keeps its results. If it wins, it gives those and then goes on. With none
// `wanted`, it skips from value to value to the end, and keeps nothing.
class Trial : public Source {
 public:
  Trial(const Candidate& candidate, int64_t wanted, SharedState& shared)
      : candidate_(candidate),
        wanted_(std::min<size_t>(wanted, kMaxTrialResults)),
        shared_(shared) {}

  // Goes on until its cost reaches `budget`. Tells whether it has found enough, or all.
  bool Run(int64_t budget, Operation& op) {
    if (source_ == nullptr) {
      source_ = IsCollectionScan(candidate_) ? OpenCollectionScan(shared_)
                                             : OpenSource(candidate_, shared_);
    }
    shared_.stats = stats_;
    const Clock::time_point began = Clock::now();
    bool done = ended_;
    while (!done && Cost() < budget) {
      const Stats& stats = shared_.stats;
      shared_.pause_at =
          stats.keys_examined + stats.documents_examined + 1 + (budget - Cost()) / kMostEntryCost;
      if (!source_->Advance(op)) {
        done = ended_ = !shared_.paused;
      } else if (wanted_ == 0) {
        source_->SkipValue();
      } else {
        bytes_ += results_.emplace_back(source_->Current(op)).bytes().size();
        done = results_.size() == wanted_ || bytes_ >= kMaxTrialBytes;
      }
    }
    shared_.pause_at = INT64_MAX;
    shared_.paused = false;
    stats_ = shared_.stats;
    cost_ = Cost();
    time_ += Clock::now() - began;
    if (time_ >= kLeastTimed) step_time_ = time_ / std::chrono::duration<double>(Cost());
    return done;
  }

  const Stats& stats() const { return stats_; }
  bool ended() const { return ended_; }
  int64_t cost() const { return cost_; }
  int64_t found() const { return std::ssize(results_); }
  // Half of its entries match, so no other plan could be more than twice as fast.
  bool Dense() const {
    return found() > 0 && stats_.keys_examined + stats_.documents_examined <= 4 * found();
  }
  // Of one unit of its cost, in seconds. Infinite until it has run long enough to tell.
  double step_time() const { return step_time_; }
  int64_t missing() const { return std::max<int64_t>(static_cast<int64_t>(wanted_) - found(), 1); }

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
    // A scan cannot pause within a round of pieces, and each round doubles what it has read. So
    // this includes half of the next.
    if (const int64_t read = shared_.stats.documents_examined; IsCollectionScan(candidate_)) {
      return kScanStartCost +
             (read == 0 ? 0 : kScanPieceCost + (read + read / 2) / kFieldsScannedPerStep);
    }
    const bool sequential =
        candidate_.disjunction == nullptr && candidate_.table.kind() == Table::Kind::kDocuments;
    const bool skips =
        candidate_.narrows_reads != candidate_.narrows_scan && !candidate_.disjunction;
    const int64_t back = candidate_.direction == store::Direction::kBackward ? kStepBackCost : 0;
    const int64_t step = skips ? kSkipCost + kStepsPerSkip * back : 1 + back;
    return shared_.stats.keys_examined * step +
           shared_.stats.documents_examined * (sequential ? kNextDocumentCost + back : kFetchCost);
  }

  const Candidate& candidate_;
  const size_t wanted_;
  SharedState& shared_;
  std::unique_ptr<Source> source_;
  Stats stats_;
  std::deque<bson::Document> results_;
  size_t bytes_ = 0;
  bool ended_ = false;
  bool replaying_ = false;
  int64_t cost_ = 0;
  Clock::duration time_{};
  double step_time_ = INFINITY;
};

class Racer {
 public:
  Racer(const std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted,
        SharedState& shared)
      : candidates_(candidates),
        goal_(goal),
        wanted_(wanted),
        shared_(shared),
        lanes_(candidates.size()) {
    for (size_t i = 0; i < lanes_.size(); ++i) {
      const bool may_stop = wanted != 0 || SkipsUnlessFiltered(candidates[i]);
      if (may_stop && !Sorts(candidates[i], goal)) {
        lanes_[i].trial = std::make_unique<Trial>(candidates[i], wanted, shared);
        ++trials_;
      } else {
        lanes_[i].counter.emplace(candidates[i], goal, wanted);
      }
    }
  }

  // Nothing if that candidate has not ended within `budget`. Run may then follow.
  std::optional<Winner> RunAlone(size_t index, int64_t budget, Operation& op) {
    Lane& lane = lanes_[index];
    if (lane.trial ? lane.trial->Run(budget, op)
                   : lane.counter->Run(budget, op).value_or(INT64_MAX) <= budget) {
      return Declare(index);
    }
    return std::nullopt;
  }

  // Of the last winner, as far as the race took it.
  int64_t winners_cost() const { return winners_cost_; }

  Winner Run(Operation& op) {
    races.Add();
    // Equal shares keep two indexes within twice the better one.
    bool weighed = trials_ < (IsCollectionScan(candidates_.back()) ? 2 : 3);
    bool estimated = false;
    for (int64_t budget = kFirstRoundCost;; budget += std::max(kFirstRoundCost, budget / 8)) {
      if (budget >= kEstimateAtCost && !std::exchange(weighed, true)) Weigh();
      std::optional<size_t> winner = RunTrials(budget, op);
      if (trials_ == 0 && budget >= kTrustAtCost && !std::exchange(estimated, true)) {
        winner = PlainlyLeast();
      }
      if (!winner && !AnyDense()) winner = RunCounters(budget, op);
      if (winner) return Declare(*winner);
    }
  }

 private:
  struct Lane {
    double Promise() const { return trial ? weight + static_cast<double>(trial->found()) : 0; }
    // What a trial has left over what it has spent. Matches may not lie evenly, hence the limits.
    double Outlook(double most) const {
      constexpr double kLeast = 0.75;
      if (!trial) return most;
      const auto found = static_cast<double>(trial->found());
      return std::clamp(static_cast<double>(trial->missing()) / (found + 0.5), kLeast, most);
    }
    bool Dense() const { return trial && trial->Dense(); }

    std::optional<Counter> counter;
    std::optional<int64_t> cost;
    std::unique_ptr<Trial> trial;
    double weight = 1;  // What its size says of a trial, as a part of one result.
    double least_share = 2 * kLeastShare;
  };

  Winner Declare(size_t index) {
    Lane& lane = lanes_[index];
    winners_cost_ = lane.trial ? lane.trial->cost() : lane.cost.value_or(INT64_MAX);
    std::unique_ptr<Trial> trial = wanted_ != 0 ? std::move(lane.trial) : nullptr;
    shared_.stats = trial ? trial->stats() : Stats();
    return {index, std::move(trial)};
  }

  bool AnyDense() const { return std::ranges::any_of(lanes_, &Lane::Dense); }

  std::vector<double> Estimates() const {
    std::vector<double> costs;
    costs.reserve(candidates_.size());
    for (const Candidate& each : candidates_) costs.push_back(EstimatedCost(each, goal_, wanted_));
    return costs;
  }

  // Counting costs as much as fetching cached documents, so sizes decide where they can.
  std::optional<size_t> PlainlyLeast() const {
    if (!std::ranges::all_of(candidates_, HasSoundEstimate)) return std::nullopt;
    const std::vector<double> costs = Estimates();
    const auto least = std::ranges::min_element(costs);
    const auto near = [&](double cost) { return cost < 2 * (*least + kBlockCost); };
    // Beside a scan, which takes several threads, counting a rival's keys costs little.
    const bool unsure =
        *least < 8 * kBlockCost || IsCollectionScan(candidates_[least - costs.begin()]);
    if (unsure && std::ranges::count_if(costs, near) > 1) return std::nullopt;
    return least - costs.begin();
  }

  // Chance alone can favour a candidate twice the size of the least. A scan gets no such allowance,
  // since it takes several threads.
  void Weigh() {
    const std::vector<double> costs = Estimates();
    const double least = std::ranges::min(costs);
    for (size_t i = 0; i < lanes_.size(); ++i) {
      const double ratio = least / costs[i];
      lanes_[i].weight =
          IsCollectionScan(candidates_[i]) ? ratio * ratio : std::min(2 * ratio, 1.0);
      // The smallest will end soonest whatever it finds.
      lanes_[i].least_share = ratio == 1 ? 4 * kLeastShare : kLeastShare * (1 + lanes_[i].weight);
    }
  }

  // A dense trial runs alone. Otherwise one that lags gets less, but keeps a share: its matches may
  // lie together further on.
  std::optional<size_t> RunTrials(int64_t budget, Operation& op) {
    const auto first_dense = [this] { return std::ranges::find_if(lanes_, &Lane::Dense); };
    for (auto lane = lanes_.begin(); lane != lanes_.end(); ++lane) {
      if (!lane->trial || (AnyDense() && lane != first_dense())) continue;
      const double most = std::ranges::max_element(lanes_, {}, &Lane::Promise)->Promise();
      const double share =
          std::max(lane->Promise() / most, lane->least_share) * Speed(*lane->trial);
      if (lane->trial->Run(Part(budget, share), op)) return lane - lanes_.begin();
    }
    return std::nullopt;
  }

  // A counted candidate wins once it costs less than any trial seems to have left.
  std::optional<size_t> RunCounters(int64_t budget, Operation& op) {
    if (trials_ > 0) {
      const auto outlook = [most = trials_ == 1 ? 2 : 3](const Lane& lane) {
        return lane.Outlook(most);
      };
      budget = Part(budget, outlook(*std::ranges::min_element(lanes_, {}, outlook)));
    }
    bool all_known = true;
    for (Lane& lane : lanes_) {
      if (lane.counter) lane.cost = lane.counter->Run(budget, op);
      all_known = all_known && lane.cost;
    }
    const auto known_cost = [](const Lane& lane) { return lane.cost.value_or(INT64_MAX); };
    const auto best = std::ranges::min_element(lanes_, {}, known_cost);
    if (!all_known && known_cost(*best) > budget) return std::nullopt;
    // A trial that has found little may yet be near the end of its entries.
    for (size_t i = 0; wanted_ != 0 && i < lanes_.size(); ++i) {
      if (lanes_[i].trial && CostsAtMost(candidates_[i], *best->cost, op)) return i;
    }
    return best - lanes_.begin();
  }

  bool CostsAtMost(const Candidate& candidate, int64_t cost, Operation& op) const {
    if (cost >= kTrustAtCost && HasSoundEstimate(candidate) &&
        EstimatedCost(candidate, goal_, wanted_) > 4 * (static_cast<double>(cost) + kBlockCost)) {
      return false;
    }
    return Counter(candidate, goal_, wanted_).Run(cost, op).value_or(INT64_MAX) <= cost;
  }

  // Beside the fastest trial's. A fetch that misses the caches takes several times the usual.
  double Speed(const Trial& trial) const {
    double speed = 1;
    for (const Lane& lane : lanes_) {
      if (lane.trial && lane.trial->step_time() < trial.step_time() &&
          std::isfinite(trial.step_time())) {
        speed = std::min(speed, lane.trial->step_time() / trial.step_time());
      }
    }
    return speed;
  }

  static int64_t Part(int64_t budget, double share) {
    return static_cast<int64_t>(share * static_cast<double>(budget));
  }

  const std::vector<Candidate>& candidates_;
  const Goal& goal_;
  const int64_t wanted_;
  SharedState& shared_;
  std::vector<Lane> lanes_;
  size_t trials_ = 0;
  int64_t winners_cost_ = 0;
};

// What a thread remembers of one shape's races.
struct Favourite {
  uint64_t race = 0;
  size_t index = 0;
  int64_t cost = 0;  // About the most that it has lately needed.
  int wins = 0;      // In a row.
};

Favourite& FavouriteOf(const std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted) {
  thread_local std::array<Favourite, kFavouritesPerThread> favourites;
  const uint64_t race =
      absl::HashOf(goal.shape, goal.collection->version(), candidates.size(), wanted);
  Favourite& favourite = favourites[race % favourites.size()];
  if (favourite.race != race || favourite.index >= candidates.size()) favourite = {.race = race};
  return favourite;
}

}  // namespace

bool MayScanInstead(const std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted) {
  if (goal.collection->count() < kLeastScannedDocuments) return false;
  return std::ranges::none_of(candidates, [&](const Candidate& candidate) {
    // A sort might pass its memory, and whole documents that all match cost most to send.
    const bool must_sort = candidate.ordered && !goal.sort.empty() &&
                           (wanted == 0 || std::cmp_greater(wanted, kMaxTrialResults));
    const bool all_sent = candidate.exact && goal.sort.empty() && !ReadsFewFields(goal);
    const bool cheap = candidate.disjunction == nullptr && candidate.narrows_scan != 0 &&
                       ReadCost(candidate) < kFetchCost;
    const bool skips =
        candidate.distinct_fields != 0 && (candidate.covers_filter || candidate.exact);
    return IsCollectionScan(candidate) || skips || must_sort || all_sent || cheap ||
           IsPlainlyNarrow(candidate, *goal.collection);
  });
}

Winner Race(const std::vector<Candidate>& candidates, const Goal& goal, int64_t wanted,
            SharedState& shared, Operation& op) {
  Racer racer(candidates, goal, wanted, shared);
  if (goal.shape == 0) return racer.Run(op);
  Favourite& favourite = FavouriteOf(candidates, goal, wanted);
  const int wins = std::exchange(favourite.wins, 0);  // It stays so if the query proves long.
  if (wins >= kWinsToFavour && wins < kWinsBetweenRaces) {
    if (auto winner = racer.RunAlone(favourite.index, 2 * favourite.cost, op)) {
      favourite.wins = wins + 1;
      return std::move(*winner);
    }
  }
  Winner winner = racer.Run(op);
  const bool again = winner.index == favourite.index && wins != 0;
  favourite.index = winner.index;
  favourite.cost = std::clamp(std::max(racer.winners_cost(), again ? favourite.cost * 3 / 4 : 0),
                              kFirstRoundCost, kTrustAtCost / 2);
  favourite.wins = again ? kWinsToFavour : 1;
  return winner;
}

Winner RaceForOrder(const std::vector<Candidate>& candidates, size_t likeliest, const Goal& goal,
                    int64_t wanted, SharedState& shared, Operation& op) {
  std::vector<std::unique_ptr<Trial>> trials;
  trials.reserve(candidates.size());
  std::deque<Counter> counters;
  for (const Candidate& each : candidates) {
    trials.push_back(Sorts(each, goal) ? nullptr
                                       : std::make_unique<Trial>(each, kResultsForOrder, shared));
  }
  const auto won = [&](size_t i, bool goes_on) {
    shared.stats = goes_on ? trials[i]->stats() : Stats();
    return Winner{i, goes_on ? std::move(trials[i]) : nullptr};
  };
  // Past this, the race would cost a good part of reading the whole collection.
  const int64_t most = ScanCost(goal, kResultsForOrder) / (4 * std::ssize(candidates));
  for (int64_t budget = kFirstRoundCost; budget < most;
       budget += std::max(kFirstRoundCost, budget / 8)) {
    for (size_t i = 0; i < trials.size(); ++i) {
      Trial* const trial = trials[i].get();
      if (trial == nullptr) continue;
      if (trial->Run(budget, op) || (budget >= kTrustAtCost && trial->found() > 0)) {
        return won(i, trial->ended() || (wanted != 0 && trial->found() >= wanted));
      }
    }
    if (budget < kCountAtCost &&
        std::ranges::all_of(trials, [](const auto& each) { return each != nullptr; }))
      continue;
    std::pair<int64_t, size_t> least(INT64_MAX, 0);
    for (size_t i = 0; i < candidates.size(); ++i) {
      if (i == counters.size()) {
        counters.emplace_back(candidates[i], goal, kResultsForOrder, /*estimates=*/false);
      }
      const std::optional<int64_t> cost = counters[i].Run(kCountedPerTried * budget, op);
      least = std::min(least, {cost.value_or(INT64_MAX), i});
    }
    if (const auto [cost, i] = least; cost <= kCountedPerTried * budget) {
      return trials[i] ? won(i, cost <= kScanStartCost) : won(likeliest, false);
    }
  }
  return won(likeliest, false);
}

}  // namespace underway::query
