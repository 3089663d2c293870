// The leader's check, by bytes, that a majority's disks can take a write. Thread-safe.
//
// An entry cannot be taken back, so the check comes before a write's first. A write then counts
// until the members' reports show it, which is once they have applied it.
#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "base/types.h"
#include "replica/majority_room.h"

namespace underway::write {

// About what a write adds to each member's log and store, before it frees anything.
struct Footprint {
  uint64_t bytes = 0;
  uint64_t copies = 0;       // Of those: whole documents in a delete's images and stored reply.
  bool grows = false;        // It inserts or updates.
  uint64_t documents = 0;    // Zero if they were not counted.
  uint64_t entry_bytes = 0;  // Of `bytes`: index entries, of which the log shows nothing.

  Footprint& operator+=(const Footprint& other) {
    bytes += other.bytes;
    copies += other.copies;
    documents += other.documents;
    entry_bytes += other.entry_bytes;
    grows |= other.grows;
    return *this;
  }
};

// A large write to a collection that migrates must not cost the members their unfinished copies.
Footprint BesideMigration(Footprint write);

// The error for a write that `room` cannot hold.
std::optional<Error> RefusalFor(const Footprint& write, const replica::Room& room);

class DiskRoom {
 public:
  struct Release {
    uint64_t bytes;
    void operator()(DiskRoom* room) const;
  };
  // Keeps the room of an admitted write. It must last until the write is logged or given up.
  using Hold = std::unique_ptr<DiskRoom, Release>;

  explicit DiskRoom(replica::MajorityRoom& majority) : majority_(majority) {}

  // Refuses the write, or fills `hold`. Throws Wait if only other writes are in the way.
  std::optional<Error> Admit(const Footprint& write, Hold& hold);

 private:
  void CountCopies(const Footprint& write, const replica::Room& room);

  replica::MajorityRoom& majority_;
  std::mutex mutex_;
  uint64_t held_bytes_ = 0;
  // Of the largest write that has lately had to wait. Smaller ones leave it that room.
  uint64_t wanted_bytes_ = 0;
  Deadline wanted_until_;
  // The copies of the last second, since their room is a rate.
  std::deque<std::pair<Deadline, uint64_t>> recent_copies_;
  uint64_t copy_bytes_ = 0;
  Deadline overdrawn_until_;  // By a document whose copies are more than a second's room.
};

}  // namespace underway::write
