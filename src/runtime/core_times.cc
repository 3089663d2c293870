#include "runtime/core_times.h"

#include <unistd.h>

#include <array>
#include <fstream>
#include <string>

namespace underway::runtime {

CoreTimes CoreTimes::OfMachine() {
  enum Column { kUser, kNice, kSystem, kIdle, kDiskWait, kInterrupts, kSoftInterrupts, kStolen };
  std::ifstream file("/proc/stat");
  std::string name;
  std::array<double, kStolen + 1> ticks{};
  file >> name;
  for (double& column : ticks) file >> column;
  return {.stolen = Seconds(ticks[kStolen] / static_cast<double>(sysconf(_SC_CLK_TCK)))};
}

}  // namespace underway::runtime
