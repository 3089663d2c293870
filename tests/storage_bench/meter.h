// What this process has used so far.
#pragma once

#include <ctime>
#include <fstream>
#include <string>
#include <string_view>

namespace underway::test {

inline double CpuSeconds(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

// A line of /proc/self/io, such as the bytes fetched from the disk.
inline double IoCount(std::string_view name) {
  std::ifstream file("/proc/self/io");
  std::string label;
  double count = 0;
  while (file >> label >> count && label != name) continue;
  return count;
}

}  // namespace underway::test
