#include "query/sample.h"

#include <absl/container/btree_set.h>

#include <random>

#include "base/coding.h"
#include "base/memory_account.h"
#include "store/documents/document_scan.h"

namespace underway::query {
namespace {

constexpr int64_t kLeastDocuments = Operation::kInlineTicks;
constexpr int64_t kScannedPerFetch = 8;
constexpr int64_t kMaxSize = 100'000;
constexpr size_t kPickBytes = 64;
constexpr uint32_t kRowsPerTick = 64;

// By Floyd's algorithm.
absl::btree_set<int64_t> DrawRanks(int64_t size, int64_t count) {
  std::mt19937_64 random(Load<uint64_t>(RandomBytes(sizeof(uint64_t)).data()));
  absl::btree_set<int64_t> ranks;
  for (int64_t last = count - size; last < count; ++last) {
    if (!ranks.insert(std::uniform_int_distribution<int64_t>(0, last)(random)).second)
      ranks.insert(last);
  }
  return ranks;
}

// Moves on by at least one document and at most `most`, and returns by how many.
int64_t Pass(store::DocumentScan& scan, int64_t most, Operation& op) {
  int64_t passed = 0;
  uint32_t rows = 0;
  if (const column::Group* const group = scan.group()) {
    for (uint32_t i = 1, end = scan.rows_in_turn(); i < end && passed < most; ++i) {
      if (group->deleted(scan.row() + i)) continue;
      ++passed;
      rows = i;
    }
  }
  op.Tick(1 + rows / kRowsPerTick);
  rows != 0 ? scan.Skip(rows) : scan.Next();
  return std::max<int64_t>(passed, 1);
}

class Sample : public Source {
 public:
  Sample(int64_t size, SharedState& shared) : shared_(shared) {
    memory_.Set(size * kPickBytes);
    ranks_ = DrawRanks(size, shared.collection->count());
  }

  bool Advance(Operation& op) override {
    if (ranks_.empty()) {
      scan_.reset();
      source_.reset();  // It pins tables.
      return false;
    }
    op.RequirePool();
    if (!scan_) {
      source_.emplace(*shared_.collection, column::Paths(std::span<const std::string>()));
      scan_.emplace(*source_, store::KeyRange());
    }
    const int64_t wanted = *ranks_.begin();
    ranks_.erase(ranks_.begin());
    while (scan_->Valid() && rank_ < wanted) rank_ += Pass(*scan_, wanted - rank_, op);
    if (!scan_->Valid()) {
      Fail(Code::kDataCorruptionDetected, "{} has fewer documents than its count",
           shared_.collection->definition().ns);
    }
    shared_.stats.keys_examined = rank_ + 1;
    return true;
  }

  bson::View Current(Operation& op) override {
    FetchIndexed(*shared_.collection, scan_->key(), record_, shared_.stats, op);
    op.Tick(TicksFor(record_.document()));
    return record_.document();
  }

 private:
  SharedState& shared_;
  MemoryCharge memory_;
  absl::btree_set<int64_t> ranks_;  // Of the documents that are still to come.
  std::optional<store::DocumentSource> source_;
  std::optional<store::DocumentScan> scan_;
  int64_t rank_ = 0;  // Of the scan's document.
  store::Record record_;
};

}  // namespace

bool IsWorthSampling(const store::CollectionView& collection, int64_t size) {
  return size <= kMaxSize &&
         collection.count() > std::max(kLeastDocuments, size * kScannedPerFetch);
}

std::unique_ptr<Source> OpenSample(int64_t size, SharedState& shared) {
  return std::make_unique<Sample>(size, shared);
}

}  // namespace underway::query
