// The kinds of background work, which share what requests, the log and apply leave.
#pragma once

#include <array>
#include <cstddef>

namespace underway::runtime {

enum class Priority {
  kUrgentUpkeep,  // It has fallen behind, and writes will soon wait for it.
  kFlush,         // Jobs may wait for it.
  kJob,
  kUpkeep,
};

inline constexpr std::array kPriorities = {Priority::kUrgentUpkeep, Priority::kFlush,
                                           Priority::kJob, Priority::kUpkeep};

template <typename T>
struct ByPriority {
  T& operator[](Priority priority) { return each[static_cast<size_t>(priority)]; }
  const T& operator[](Priority priority) const { return each[static_cast<size_t>(priority)]; }

  std::array<T, kPriorities.size()> each{};
};

}  // namespace underway::runtime
