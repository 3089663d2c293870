#include "job/stages.h"

#include <algorithm>

namespace underway::job {
namespace {

constexpr size_t kStages = 8;
// A new mark's barrier takes a round, and the next round may be faster.
constexpr uint64_t kRoundsAhead = 3;
// What an idle core needs to scan, roughly. A build reads columns, whatever the documents' size.
constexpr double kBuildSecondsPerDocument = 0.25e-6;
constexpr double kMigrationSecondsPerDocument = 4e-6;
constexpr double kMigrationSecondsPerByte = 2.4e-9;

}  // namespace

double FirstRoundShare(const Environment& env, const store::CollectionView& collection,
                       bool migration) {
  const auto count = static_cast<double>(collection.count());
  const double work = migration
                          ? count * kMigrationSecondsPerDocument +
                                static_cast<double>(collection.bytes()) * kMigrationSecondsPerByte
                          : count * kBuildSecondsPerDocument;
  const double round = std::chrono::duration<double>(env.options.checkpoint_interval).count() *
                       static_cast<double>(env.Threads());
  if (work == 0) return 1;
  if (!migration) return round / work;
  // Its runs take about a third of the documents' bytes.
  const double written = 3 * runtime::Seconds(env.options.checkpoint_interval).count() *
                         env.store.scheduler().disk_rate(runtime::kWrite);
  return std::min(round / work, written / static_cast<double>(collection.bytes()));
}

Mark Stages::First(const Environment& env, const store::CollectionView& collection,
                   bool migration) {
  // An update can move a document of format 2 across the mark, and leave its new key as it is.
  if (migration && collection.format().version != 1) return std::nullopt;
  const double share = FirstRoundShare(env, collection, migration);
  return share >= 1 ? std::nullopt : Beyond(collection, share);
}

Mark Stages::Next(const store::CollectionView& collection, const std::string& mark,
                  const RangeSet& left, const Tally& tally, uint64_t round_documents) {
  Mark wanted =
      Beyond(collection, static_cast<double>(tally.scanned + kRoundsAhead * round_documents) /
                             static_cast<double>(tally.documents + 1));
  if (!wanted || *wanted > mark) return wanted;
  if (left.Overlaps({"", mark})) return mark;
  const auto next = std::ranges::upper_bound(*ends_, mark);
  return next == ends_->end() ? Mark() : *next;
}

// The end of the stage in which `share` of the collection ends.
Mark Stages::Beyond(const store::CollectionView& collection, double share) {
  if (!ends_) ends_ = collection.SplitPoints({}, kStages);
  const auto stage = static_cast<size_t>(share * static_cast<double>(ends_->size() + 1));
  return stage < ends_->size() ? Mark((*ends_)[stage]) : std::nullopt;
}

}  // namespace underway::job
