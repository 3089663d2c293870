#include "runtime/core_times.h"

#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>
#include <sstream>
#include <string>

namespace underway::runtime {

CoreTimes CoreTimes::OfMachine() {
  cpu_set_t all;
  std::memset(&all, 0xff, sizeof all);
  return Of(all);
}

CoreTimes CoreTimes::Of(const cpu_set_t& cores) {
  enum Column { kUser, kNice, kSystem, kIdle, kDiskWait, kInterrupts, kSoftInterrupts, kStolen };
  const Seconds tick(1 / static_cast<double>(sysconf(_SC_CLK_TCK)));
  CoreTimes times;
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum of all.
  while (std::getline(file, line) && line.starts_with("cpu")) {
    std::istringstream columns(line.substr(std::strlen("cpu")));
    int core = 0;
    std::array<double, kStolen + 1> ticks{};
    columns >> core;
    for (double& column : ticks) columns >> column;
    if (!CPU_ISSET(core, &cores)) continue;
    times.idle += (ticks[kIdle] + ticks[kDiskWait]) * tick;
    times.stolen += ticks[kStolen] * tick;
  }
  return times;
}

}  // namespace underway::runtime
