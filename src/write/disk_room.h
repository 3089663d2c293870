// The leader's check, by bytes, that a majority's disks can take a write. Thread-safe.
//
// An entry cannot be taken back, so the check comes before a write's first. It leaves the members'
// margins for small writes, which Replica::RefusalToGrow stops in time.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>

#include "base/error.h"
#include "base/types.h"
#include "replica/status.h"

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

// The error for a write that `room` cannot hold.
std::optional<Error> RefusalFor(const Footprint& write, const replica::Room& room);

class DiskRoom {
 public:
  // Refuses the write, or counts it until the members' reports do. Throws Wait if only the other
  // writes that it counts are in the way.
  std::optional<Error> Admit(const Footprint& write, const replica::Room& room);

 private:
  std::mutex mutex_;
  std::multimap<Deadline, Footprint> admitted_;
  Footprint sum_;
  Deadline overdrawn_until_;  // By a document whose copies are more than a second's room.
};

}  // namespace underway::write
