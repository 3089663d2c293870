// Holds all of the process's background reads, and all its background writes, to what the disk
// takes without stalling (disk_limit.h). Reads from the kernel's cache are free. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/types.h"

namespace underway::background_disk {

enum Direction { kRead, kWrite };

// There are requests to protect. Once this time has passed, nothing is measured or limited.
void ProtectUntil(Deadline until);
// Flushes and compactions are falling behind. Until then they are charged, but need not wait.
void HurryUpkeepUntil(Deadline until);
bool UpkeepIsHurried();
// In bytes a second, if one is in force.
std::optional<double> Limit(Direction direction);

// Measures one read or write of the calling thread.
class Transfer {
 public:
  explicit Transfer(Direction direction);

  struct Outcome {
    Clock::duration wait;  // For the disk.
    Deadline resume;       // When the thread may go on.
  };
  // The kernel says how much was read.
  [[nodiscard]] Outcome End(uint64_t written_bytes = 0) const;

 private:
  const Direction direction_;
  const Clock::time_point began_ = Clock::now();
  const bool measured_;
};

}  // namespace underway::background_disk
