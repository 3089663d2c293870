#include "job/estimate.h"

#include <algorithm>

namespace underway::job {
namespace {

// Rough, so whoever shows a time gives a range. See journal/design/changing-a-fleet.md.
constexpr double kSecondsPerRow = 0.15e-6;
constexpr double kSecondsPerKeyByte = 4e-9;
constexpr double kSecondsPerMigratedEntry = 0.5e-6;
constexpr double kSecondsPerMigratedByte = 4e-9;

}  // namespace

Estimate EstimateBuild(const store::CollectionView& collection, const catalog::IndexSpec& spec) {
  const uint64_t room = RoomToBuild(collection, spec);  // Twice the keys.
  return {.needed_bytes = room,
          .least_bytes = room,
          .written_bytes = room / 2,  // Compressed.
          .core_seconds = kSecondsPerRow * static_cast<double>(collection.count()) +
                          kSecondsPerKeyByte * static_cast<double>(room) / 2};
}

Estimate EstimateMigration(const store::CollectionView& collection, const catalog::Format& to,
                           const DiskRoom& room) {
  if (collection.format() == to) return {};
  const uint64_t live = LiveBytes(collection);
  const uint64_t growth = CopySizes::GrowthTo(collection, to);
  const auto [beside, in_parts] = RoomToMigrate(collection, growth, room);
  const auto entries = collection.count() * (std::ssize(collection.ReadyIndexes()) + to.version);
  return {.needed_bytes = beside,
          .least_bytes = std::min(beside, in_parts),
          .written_bytes = 2 * (live + growth),
          .core_seconds = kSecondsPerMigratedEntry * static_cast<double>(entries) +
                          kSecondsPerMigratedByte * static_cast<double>(collection.bytes())};
}

}  // namespace underway::job
