// Applies committed log entries to the store.
//
// Invariant: readers and the disk see only entry boundaries, so after a restart the store's
// position is exact and replay begins with the next entry.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "base/committed.h"
#include "base/recent_stamps.h"
#include "store/store.h"

namespace underway::apply {

class Pins;

class Applier {
 public:
  // A large batch is spread over `threads`, the caller included. 0: by the number of cores. Each
  // takes `least_share` changes or more: for fewer, waking it and waiting for it cost too much.
  // 0 is likewise by the number of cores.
  explicit Applier(store::Store& store, int threads = 0, size_t least_share = 0);
  ~Applier();

  // Applies consecutive entries, and returns once readers see them all. One thread at a time.
  // Each payload is an encoded effect::Entry.
  // Throws if the disk fails or an entry is newer than this binary: the member must then stop.
  //
  // It asks `has_room` with 0 between steps, and with its bytes before a step that is not small. At
  // a refusal it stops early. It returns how many entries it has applied.
  using HasRoom = std::function<bool(uint64_t bytes)>;
  size_t Apply(
      std::span<const Committed> entries, const HasRoom& has_room = [](uint64_t) { return true; });
  // After the store has been replaced by a copy. The same thread.
  void OnInstalled();

  const RecentStamps& stamps() const;
  // The first entry with events of a transaction that may be open, or have just committed. Else
  // kMaxPosition. Any thread.
  Position FirstEventsAhead() const;
  // Whether an entry has such events, going by its stamp. It is for those from before the start.
  static bool HasFreshEventsAhead(std::string_view payload);

  // Called on the apply thread, with the snapshot just published, after each entry that changes
  // the catalog, and when an index is given up. It must not block. Listeners stay until the applier
  // ends.
  using Listener = std::function<void(const std::shared_ptr<const store::Snapshot>&)>;
  void OnCatalogChange(Listener listener);
  // The same after each Apply, with its entries. With none, the store has been replaced.
  using EntriesListener = std::function<void(std::span<const Committed>)>;
  void OnEntries(EntriesListener listener);

  // The newest snapshot if only ticks have been applied since `position`, or else null.
  std::shared_ptr<const store::Snapshot> UnchangedSince(Position position) const;
  // The snapshot at an effect::Pin entry, or null if it is not applied yet or no longer kept.
  std::shared_ptr<const store::Snapshot> Pinned(Position position) const;
  // The newest one for snapshot sessions, or null if there is no fresh one from `position` on.
  std::shared_ptr<const store::Snapshot> PinnedSince(Position position) const;
  Pins& pins();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace underway::apply
