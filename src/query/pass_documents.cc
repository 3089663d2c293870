#include "query/pass_documents.h"

#include "query/key_scan.h"
#include "store/documents/document_scan.h"

namespace underway::query {
namespace {

constexpr size_t kCuts = 4;

Passed PassForward(const store::DocumentSource& keys, const store::KeyRange& range, int64_t most,
                   Stats& stats, Operation& op) {
  Passed passed;
  store::DocumentScan scan(keys, range);
  for (; scan.Valid() && passed.count < most; scan.Next()) {
    ++stats.keys_examined;
    if (++passed.count % kKeysPerTick == 0) op.Tick();
  }
  if (scan.Valid()) passed.edge = scan.key();
  return passed;
}

// The start of the range's last part, which by sizes on disk has at most a few times `documents`.
std::string LastPart(const store::CollectionView& collection, store::KeyRange range,
                     int64_t documents) {
  const Table table = Table::Documents(collection);
  const auto before = [&](std::string_view key) {
    return static_cast<double>(StoredBytes(collection, table, {}, key));
  };
  const double enough =
      before({}) * kCuts * static_cast<double>(documents) / static_cast<double>(collection.count());
  while (before(range.end) - (range.begin.empty() ? 0 : before(range.begin)) > enough) {
    std::vector<std::string> cuts = collection.SplitPoints(range, kCuts);
    if (cuts.empty() || cuts.back() <= range.begin || cuts.back() >= range.end) break;
    range.begin = std::move(cuts.back());
  }
  return std::move(range.begin);
}

}  // namespace

// Columns are read only forward. So backward it counts part by part, and reads the last one twice.
Passed PassDocuments(const store::CollectionView& collection, store::KeyRange range,
                     store::Direction direction, int64_t most, Stats& stats, Operation& op) {
  op.RequirePool();
  const store::DocumentSource keys(collection, column::Paths({}));
  if (direction == store::Direction::kForward) return PassForward(keys, range, most, stats, op);
  int64_t left = most;
  while (range.begin < range.end) {
    const store::KeyRange part{LastPart(collection, range, left), range.end};
    const int64_t count = PassForward(keys, part, INT64_MAX, stats, op).count;
    if (count >= left) return {most, PassForward(keys, part, count - left, stats, op).edge};
    left -= count;
    range.end = part.begin;
  }
  return {most - left};
}

}  // namespace underway::query
