// The kinds of background work, which share what requests, the log and apply leave.
#pragma once

#include <array>
#include <cstddef>

namespace underway::runtime {

enum class Priority {
  kFlush,
  kJob,
  kCopy,    // Of the store, for another member or a backup.
  kUpkeep,  // Compactions and other chores.
};

inline constexpr std::array kPriorities = {Priority::kFlush, Priority::kJob, Priority::kCopy,
                                           Priority::kUpkeep};

template <typename T>
struct ByPriority {
  T& operator[](Priority priority) { return each[static_cast<size_t>(priority)]; }
  const T& operator[](Priority priority) const { return each[static_cast<size_t>(priority)]; }

  std::array<T, kPriorities.size()> each{};
};

}  // namespace underway::runtime
