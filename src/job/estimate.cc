#include "job/estimate.h"

#include <algorithm>

#include "job/migration/part_sizes.h"

namespace underway::job {
namespace {

// Rough: whoever shows a time gives a range around it.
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

Estimate EstimateMigration(const store::CollectionView& collection, const catalog::Format& to) {
  if (collection.format() == to) return {};
  const uint64_t live = LiveBytes(collection);
  const uint64_t growth = CopySizes::GrowthTo(collection, to);
  const uint64_t beside = live * 3 / 2 + growth;
  const auto entries = collection.count() * (std::ssize(collection.ReadyIndexes()) + to.version);
  return {.needed_bytes = beside,
          .least_bytes = std::min(beside, PartSizes::Of(collection, growth).RoomToBegin()),
          .written_bytes = 2 * (live + growth),
          .core_seconds = kSecondsPerMigratedEntry * static_cast<double>(entries) +
                          kSecondsPerMigratedByte * static_cast<double>(collection.bytes())};
}

}  // namespace underway::job
