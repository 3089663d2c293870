#include "member/store_machine.h"

#include <algorithm>

#include "base/error.h"

namespace underway::member {

void StoreMachine::Apply(std::span<const Committed> entries) {
  try {
    applier_.Apply(entries);
  } catch (const Error& error) {
    if (error.code() != Code::kDataCorruptionDetected) throw;
    // Damaged files are dealt with where the store finds them.
    throw store::Misfit(error);
  }
}

bool StoreMachine::Complete() {
  const std::shared_ptr<const store::Snapshot> snapshot = store_.Current();
  return std::ranges::all_of(snapshot->unfinished(), [](const store::CollectionView& collection) {
    const auto lacks = [&](const catalog::Index& index) {
      return index.state == catalog::IndexState::kCommitted && !collection.CompleteIndex(index.id);
    };
    return collection.format() == collection.definition().format &&
           std::ranges::none_of(collection.definition().indexes, lacks);
  });
}

}  // namespace underway::member
