// Tells whether a read of one document must wait for entries that are committed but not applied.
//
// A follower's read waits until the newest time that its client has seen is applied, so every stall
// of apply would be a stall of all reads. But a document that none of the entries up to that time
// touches is the same in an older snapshot. So each entry is noted here on its way to apply: a
// plain write marks the slots of its documents with its position, and any other entry marks
// everything. Marks only rise, and a snapshot that has reached one is past it, so nothing is ever
// removed.
//
// Invariant: kUntouched means that the entries from the snapshot's position up to the time asked
// for are committed, that all were noted, and that none changes the document or what it takes to
// read it. Slots are shared, so the opposite proves nothing.
//
// No I/O. One thread notes, and any thread asks without a lock.
#pragma once

#include <atomic>
#include <span>
#include <string_view>
#include <vector>

#include "base/committed.h"
#include "catalog/catalog.h"

namespace underway::apply {

class UnappliedWrites {
 public:
  // How far entries were noted. It must be taken before the snapshot.
  struct Horizon {
    uint64_t generation = 0;
    Position position = 0;
    uint64_t time = 0;  // The cluster time of a noted entry, and of none before `position`.
  };
  enum class Verdict : uint8_t {
    kUntouched,
    kNotYetKnown,  // So far it is untouched. Ask again once entries past the horizon are noted.
    kMustWait,
  };

  explicit UnappliedWrites(size_t slots = size_t{1} << 16) : marks_(slots) {}

  // Committed entries, in order. Those that were left out before them touch everything.
  void Note(std::span<const Committed> entries);
  // Before the store is replaced, since its history may be another.
  void Forget();

  Horizon horizon() const;
  // `id_key` is bson::Key of the `_id`, so it is for reads that compare ids by their bytes.
  Verdict Judge(const Horizon& horizon, Position snapshot, uint64_t time,
                catalog::CollectionId collection, std::string_view id_key) const;

 private:
  // False if the entry is not a plain write.
  bool Mark(const Committed& entry);
  size_t SlotOf(catalog::CollectionId collection, std::string_view id_key) const;

  std::vector<std::atomic<Position>> marks_;
  std::atomic<Position> everything_;
  std::atomic<uint64_t> generation_ = 0;
  std::atomic<Position> position_;
  std::atomic<uint64_t> time_ = 0;
};

}  // namespace underway::apply
