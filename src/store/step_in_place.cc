// A step's edits for a migration in place. See Deferral in layout.h.
#include <algorithm>

#include "store/step.h"

namespace underway::store {

void Step::Defer(catalog::CollectionId collection) {
  Layout& edited = Edit(collection);
  const auto building = [](const Target& target) { return target.mode != Mode::kDirect; };
  // Removing leftovers reads the documents.
  if (edited.deferral || has_leftovers() || std::ranges::any_of(edited.live.targets, building)) {
    Fail(Code::kConflictingOperationInProgress, "the collection's indexes are still changing");
  }
  edited.deferral = Deferral{.buffer = NewPrefix(Family::kSide),
                             .documents = before_->FindCollection(collection)->count()};
  if (!edited.next) return;
  for (Target& target : edited.next->targets) target.skip_from.reset();
}

void Step::ReleaseLive(catalog::CollectionId collection, uint64_t checksums) {
  Layout& edited = Edit(collection);
  CHECK(edited.deferral && !edited.deferral->replaying() && !edited.released());
  edited.deferral->released = edited.live.documents().prefix;
  edited.deferral->checksums = checksums;
  for (Target& target : edited.live.targets) target.prefix = NewPrefix(target.prefix.family);
}

void Step::DeferFrom(catalog::CollectionId collection, std::optional<std::string> id_key) {
  Layout& edited = Edit(collection);
  CHECK(edited.deferral && !edited.released());
  if (!id_key) return edited.deferral.reset();
  CHECK(*id_key > edited.deferral->from);
  edited.deferral->from = std::move(*id_key);
}

}  // namespace underway::store
