#include "member/store_machine.h"

#include <algorithm>

namespace underway::member {

void StoreMachine::Apply(std::span<const replica::Committed> entries) {
  batch_.clear();
  for (const replica::Committed& entry : entries) {
    batch_.push_back({entry.position, entry.payload, entry.verified});
  }
  applier_.Apply(batch_);
}

bool StoreMachine::Complete() {
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  return std::ranges::all_of(snapshot->collections(), [](const store::CollectionView& collection) {
    return std::cmp_equal(
        collection.ReadyIndexes().size(),
        std::ranges::count(collection.definition().indexes, catalog::IndexState::kCommitted,
                           &catalog::Index::state));
  });
}

}  // namespace underway::member
