// Where the time of background threads has gone. Each Task (task.h) adds to the account of its
// priority, which the metrics show, and to one of the caller's choice, such as a job's.
//
// Invariant: a task's activities add up to the time for which it has existed.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <string_view>

#include "runtime/priority.h"
#include "runtime/resources.h"

namespace underway::runtime {

enum class Activity : uint8_t {
  kComputing,
  kWaitingForCore,
  kOnDisk,
  kHeldForCores,    // By the scheduler, to leave cores to requests or to other background work.
  kHeldByReadCap,   // Likewise, to stay under what the disk can read.
  kHeldByWriteCap,  // Or write.
  kHeldBySyncs,     // Likewise, since its writes slow the log's syncs.
  kOther,           // Such as waiting for a lock or a flush.
};

inline constexpr std::array<std::string_view, 8> kActivityNames = {
    "computing",        "waiting_for_core",  "on_disk",       "held_for_cores",
    "held_by_read_cap", "held_by_write_cap", "held_by_syncs", "other"};

struct Usage {
  Seconds& operator[](Activity activity) { return time[static_cast<size_t>(activity)]; }
  Seconds operator[](Activity activity) const { return time[static_cast<size_t>(activity)]; }
  Usage operator-(const Usage& earlier) const;

  std::array<Seconds, kActivityNames.size()> time{};  // Summed over threads.
  std::array<uint64_t, 2> bytes{};                    // By Direction, that reached the disk.
};

// A running total. Thread-safe, and takes no lock.
class Account {
 public:
  void Add(const Usage& usage);
  Usage Read() const;

 private:
  std::array<std::atomic<int64_t>, kActivityNames.size()> nanoseconds_{};
  std::array<std::atomic<uint64_t>, 2> bytes_{};
};

// Of the whole process.
Account& AccountOf(Priority priority);

}  // namespace underway::runtime
