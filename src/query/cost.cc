#include "query/cost.h"

#include <algorithm>
#include <ranges>

#include "query/key_scan.h"
#include "query/source.h"

namespace underway::query {
namespace {

constexpr size_t kMaxEstimatedScans = 8;
constexpr double kLeastEstimate = 32 * kFetchCost;  // Sizes count whole blocks.

double ShareOfTable(const Candidate& scan, const store::CollectionView& collection) {
  if (std::ranges::any_of(scan.bounds, &Intervals::empty)) return 0;
  const auto bytes = [&](const FieldBounds& bounds) {
    return static_cast<double>(1 + StoredBytes(collection, scan.table, bounds));
  };
  return bytes(scan.bounds) / bytes({});
}

}  // namespace

bool ReadsFewFields(const Goal& goal) {
  return goal.fields != nullptr && !goal.fields->whole_document;
}

int64_t ReadCost(const Candidate& scan) {
  if (scan.table.kind() == Table::Kind::kDocuments) return kNextDocumentCost - 1;
  if (!scan.covers_output || scan.table.any_multikey()) return kFetchCost;
  return scan.exact ? 0 : 1;
}

std::span<const Candidate> ScansOf(const Candidate& candidate) {
  return candidate.disjunction != nullptr ? std::span(candidate.branches)
                                          : std::span(&candidate, 1);
}

int64_t ScanCost(const Goal& goal, int64_t wanted) {
  const int64_t documents = goal.collection->count();
  const bool by_columns = ReadsFewFields(goal) || wanted != 0;
  const int64_t sorting = goal.sort.empty() ? 0 : documents / kFieldsScannedPerStep;
  return kScanStartCost + kScanPieceCost + sorting +
         (by_columns ? documents / kFieldsScannedPerStep : documents * kScanWholeCost);
}

bool IsPlainlyNarrow(const Candidate& scan, const store::CollectionView& collection) {
  return scan.disjunction == nullptr &&
         ShareOfTable(scan, collection) * 4 * kFetchCost * kFieldsScannedPerStep < 1;
}

double EstimatedCost(const Candidate& candidate, const Goal& goal, int64_t wanted) {
  if (IsCollectionScan(candidate)) return static_cast<double>(ScanCost(goal, wanted));
  double cost = kLeastEstimate;
  for (const Candidate& scan : ScansOf(candidate) | std::views::take(kMaxEstimatedScans)) {
    cost += ShareOfTable(scan, *goal.collection) *
            static_cast<double>(goal.collection->count() * (1 + ReadCost(scan)));
  }
  return cost;
}

bool HasSoundEstimate(const Candidate& candidate) {
  if (candidate.disjunction != nullptr || candidate.distinct_fields != 0) return false;
  const store::IndexView* index = candidate.table.index();
  if (index != nullptr && (candidate.table.any_multikey() || index->definition->spec.sparse ||
                           index->definition->spec.partial_filter)) {
    return false;
  }
  const FieldBounds& bounds = candidate.bounds;
  return bounds.empty() || (std::all_of(bounds.begin(), bounds.end() - 1, OnePoint) &&
                            bounds.back().size() <= kMaxEstimatedScans);
}

}  // namespace underway::query
