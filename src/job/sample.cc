#include "job/sample.h"

#include <algorithm>
#include <numeric>

#include "job/scan.h"

namespace underway::job {
namespace {

constexpr int64_t kStretchDocuments = 8;  // Neighbours cost little more, and show a missing one.
constexpr int64_t kFirstGap = 256;
constexpr int64_t kGapGrowth = 8;
constexpr int64_t kLongestGap = 1 << 19;

}  // namespace

Sample::Sample(Current current, catalog::CollectionId collection, const column::Paths& paths,
               EntryMaker& maker)
    : current_(std::move(current)),
      collection_(collection),
      paths_(paths),
      maker_(maker),
      longest_gap_(kFirstGap) {
  if (!paths.whole()) DrawGap();
}

void Sample::Digest::EndDocument(std::string_view key) {
  std::ranges::sort(entries_);
  const auto distinct_end = std::ranges::unique(entries_).begin();
  value_ = Checksum(key, std::reduce(entries_.begin(), distinct_end, value_));
  entries_.clear();
}

void Sample::DrawGap() {
  gap_ = static_cast<int64_t>(random_()) % longest_gap_;
  longest_gap_ = std::min(longest_gap_ * kGapGrowth, kLongestGap);
}

void Sample::Take(store::DocumentScan& scan) {
  if (gap_ == -1) stretch_.begin = scan.key();
  stretch_.end = Successor(scan.key());
  Add(scan, digest_);
  if (gap_ == -kStretchDocuments) End();
}

void Sample::Add(store::DocumentScan& scan, Digest& digest) {
  maker_.Make(scan, digest);
  digest.EndDocument(scan.key());
}

void Sample::End() {
  if (gap_ >= 0) return;
  if (!IsRight()) throw WrongColumns();
  digest_ = {};
  DrawGap();
}

bool Sample::IsRight() {
  const std::shared_ptr<const store::Snapshot> snapshot = current_();
  const store::CollectionView& collection = FindCollection(*snapshot, collection_);
  Digest whole;
  int64_t left = 2 * kStretchDocuments;  // Any number may have been inserted between.
  for (store::Cursor cursor = collection.ScanDocuments(stretch_); cursor.Valid(); cursor.Next()) {
    maker_.Make(cursor.key(), cursor.document(), whole);
    whole.EndDocument(cursor.key());
    if (--left > 0) continue;
    stretch_.end = Successor(cursor.key());
    break;
  }
  if (whole.value() == digest_.value()) return true;

  // The scan read an earlier state. Only a difference at one snapshot is a fault.
  const store::DocumentSource source(collection, paths_);
  Digest again;
  for (store::DocumentScan scan(source, stretch_); scan.Valid(); scan.Next()) Add(scan, again);
  return whole.value() == again.value();
}

}  // namespace underway::job
