// Private to the store: what a step has changed besides keys and values.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <mutex>

#include "store/schema.h"
#include "store/step.h"

namespace underway::store {

struct Step::Edits {
  records::Prefixes& Prefixes(const Schema& before) {
    return prefixes ? *prefixes : prefixes.emplace(before.prefixes);
  }
  Garbage& GarbageOf(const Schema& before) {
    return garbage ? *garbage : garbage.emplace(before.garbage);
  }

  std::shared_ptr<const catalog::Catalog> catalog;
  // Of the collections that `catalog` changes. Null for one that it drops.
  std::map<catalog::CollectionId, std::shared_ptr<const catalog::Collection>> definitions;
  bool may_fill = false;
  std::map<catalog::CollectionId, Layout> layouts;
  std::optional<records::Prefixes> prefixes;
  std::optional<Garbage> garbage;
  std::optional<History> history;
  std::optional<HistoryStart> history_start;
  absl::InlinedVector<std::pair<catalog::CollectionId, Totals>, 4> totals;  // The new ones.

  std::mutex ahead_mutex;  // Guards the next three while batches are written ahead.
  MultikeyBits multikey;
  bool leftovers_changed = false;
  bool begun_writing = false;
};

}  // namespace underway::store
