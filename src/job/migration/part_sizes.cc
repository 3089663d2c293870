#include "job/migration/part_sizes.h"

#include <algorithm>

namespace underway::job {
namespace {

constexpr char kData = static_cast<char>(store::Section::kData);
// Past the levels that are free, each part costs a rewrite of some earlier ones.
constexpr uint64_t kMostParts = 24;
// Over the new tables. Runs are freed as those grow, but only by whole segments.
constexpr double kPeakOverTables = 1.3;
constexpr double kWithColumns = 1.25;
constexpr uint64_t kBeforeColumnsBytes = 128 << 20;  // From the line for jobs to that for columns.
constexpr uint64_t kCutsPerPart = 8;
constexpr uint64_t kLocatorBytesPerDocument = 24;

double PeakPerByte(const PartSizes& sizes) {
  const auto copy = static_cast<double>(sizes.documents + sizes.indexes + 1);
  return kPeakOverTables * (1 + static_cast<double>(sizes.growth + sizes.locator) / copy);
}

uint64_t LeastPart(const PartSizes& sizes) {
  return std::min(sizes.unmoved, sizes.documents / kMostParts) + 1;
}

}  // namespace

PartSizes PartSizes::Of(const store::CollectionView& collection, uint64_t growth) {
  const store::Layout& layout = collection.layout();
  const store::Snapshot& snapshot = collection.snapshot();
  const std::string end(store::kPastAllKeys);
  PartSizes of{
      .documents = DocumentBytes(collection, {"", end}),
      .unmoved = DocumentBytes(collection, {layout.frontier ? layout.frontier->moved : "", end}),
      .growth = growth};
  for (const store::Target& target : layout.live.targets) {
    const uint64_t bytes = snapshot.StoredBytes(target.prefix);
    if (target.kind == store::TargetKind::kIds) {
      of.locator = std::max(bytes, collection.count() * kLocatorBytesPerDocument);
    }
    if (target.kind != store::TargetKind::kIndex) continue;
    of.indexes += bytes;
    of.largest_index = std::max(of.largest_index, bytes);
  }
  return of;
}

// The old indexes serve until the switch, and the new ones are built one at a time.
uint64_t PartSizes::RoomToBegin() const {
  return growth + locator + std::max(RoomForLeastPart(), indexes + largest_index);
}

uint64_t PartSizes::RoomForLeastPart() const {
  return static_cast<uint64_t>(PeakPerByte(*this) * static_cast<double>(LeastPart(*this)));
}

// Column files give way to a part only if they must, since it is costly to make them again.
uint64_t PartSizes::Next(uint64_t room, uint64_t spare) const {
  if (room < RoomForLeastPart()) return 0;
  spare -= std::min(spare / 3, kBeforeColumnsBytes);
  const double bytes = static_cast<double>(spare) / (PeakPerByte(*this) * kWithColumns);
  return std::max(LeastPart(*this), static_cast<uint64_t>(bytes));
}

uint64_t DocumentBytes(const store::CollectionView& collection, const Range& keys) {
  return collection.snapshot().StoredBytes(collection.layout().live.documents().prefix,
                                           {kData + keys.begin, kData + keys.end});
}

std::string PartEnd(const store::CollectionView& collection, uint64_t bytes) {
  const store::Layout& layout = collection.layout();
  const std::string& begin = layout.frontier->moved;
  std::string end(store::kPastAllKeys);
  const uint64_t left = DocumentBytes(collection, {begin, end});
  if (left <= bytes) return end;
  const auto fits = [&](const std::string& key) {
    return DocumentBytes(collection, {begin, key}) <= bytes;
  };

  std::vector<std::string> cuts;
  for (const std::string& last : collection.snapshot().TableEnds(layout.live.documents().prefix)) {
    if (last.starts_with(kData)) cuts.push_back(Successor(last.substr(1)));
  }
  if (const auto past = std::ranges::partition_point(cuts, fits);
      past != cuts.begin() && DocumentBytes(collection, {begin, past[-1]}) > bytes / 4 * 3) {
    return past[-1];
  }

  cuts = collection.SplitPoints({begin, ""}, kCutsPerPart * (left / (bytes + 1) + 1));
  std::erase_if(cuts, [&](const std::string& cut) { return cut <= begin || cut >= end; });
  if (cuts.empty()) return end;
  return std::ranges::partition_point(cuts.begin() + 1, cuts.end(), fits)[-1];
}

uint64_t BufferedBytes(const store::CollectionView& collection) {
  const store::Copy& next = *collection.layout().next;
  if (next.documents().mode != store::Mode::kBuffer) return 0;
  uint64_t bytes = 0;
  for (const store::Target& target : next.targets) {
    for (const store::Prefix side : {target.side, target.frozen}) {
      if (side) bytes += collection.snapshot().StoredBytes(side);
    }
  }
  return bytes;
}

}  // namespace underway::job
