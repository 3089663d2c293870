#include "runtime/machine.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <optional>
#include <span>
#include <sstream>
#include <string>
#include <thread>
#include <vector>

namespace underway::runtime {
namespace {

namespace fs = std::filesystem;

// Nothing for "max" and for -1, which both mean no limit.
std::optional<double> Number(std::istream&& text) {
  double value = 0;
  return text >> value && value >= 0 ? std::optional(value) : std::nullopt;
}

// The number that follows `label` on the line that begins with the word `name`.
std::optional<double> Field(const fs::path& path, const std::string& name,
                            std::string_view label = " ") {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    const size_t at = line.find(label);
    if (!line.starts_with(name + ' ') || at == std::string::npos) continue;
    return Number(std::istringstream(line.substr(at + label.size())));
  }
  return std::nullopt;
}

// The directories of this process's groups and all their parents, in both versions. A container
// sees its own group at the top, and not the path to it.
std::vector<fs::path> Groups(const fs::path& root, const std::string& controller) {
  const fs::path top = root / "sys/fs/cgroup";
  std::vector<fs::path> groups = {top, top / controller};
  std::ifstream own(root / "proc/self/cgroup");
  for (std::string id, names, path;
       std::getline(own, id, ':') && std::getline(own, names, ':') && std::getline(own, path);) {
    const bool listed =
        fmt::format(",{},", names).find(',' + controller + ',') != std::string::npos;
    if (!listed && !names.empty()) continue;
    fs::path group = listed ? top / controller : top;
    for (const fs::path& part : fs::path(path).relative_path()) groups.push_back(group /= part);
  }
  return groups;
}

int CountCores() {
  // The kernel wants a bit for each CPU that it could have, which may be more than one set holds.
  constexpr size_t kMaxCpus = 8192;
  cpu_set_t cores[kMaxCpus / CPU_SETSIZE];
  if (sched_getaffinity(getpid(), sizeof cores, cores) == 0)
    return CPU_COUNT_S(sizeof cores, cores);
  return std::max<int>(std::thread::hardware_concurrency(), 1);
}

double Quota(const fs::path& group) {
  double quota = 0;
  double period = 0;
  if (!(std::ifstream(group / "cpu.max") >> quota >> period)) {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && period > 0 ? quota / period : kUnlimited;
}

// As "major:minor". Caps are set on a whole disk, not on its partitions.
std::string DiskOf(const fs::path& directory, const fs::path& root) {
  struct stat status{};
  if (stat(directory.c_str(), &status) != 0) {
    return directory.has_relative_path() ? DiskOf(directory.parent_path(), root) : "";
  }
  std::string number = fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev));
  const fs::path device = root / "sys/dev/block" / number;
  if (std::ifstream(device / "partition")) std::ifstream(device / "../dev") >> number;
  return number;
}

// `unit` is "bps" or "iops".
void LowerToCap(double& value, const fs::path& group, const std::string& disk, Direction direction,
                std::string_view unit) {
  const std::string_view way = direction == kRead ? "read" : "write";
  const auto cap = Field(group / "io.max", disk, fmt::format(" {}{}=", way[0], unit));
  const auto old_cap = Field(group / fmt::format("blkio.throttle.{}_{}_device", way, unit), disk);
  value = std::min({value, cap.value_or(kUnlimited), old_cap.value_or(kUnlimited)});
}

// The fields of memory.stat that count against a group's limit, and that the kernel cannot drop.
// The first is always there. Files in memory, such as tmpfs, are `shmem`.
constexpr std::array kHeldFields = {"anon",       "shmem",  "sock",    "kernel_stack",
                                    "pagetables", "percpu", "vmalloc", "slab_unreclaimable"};
constexpr std::array kOldHeldFields = {"total_rss", "total_shmem"};

void LowerToLimit(Memory& memory, const fs::path& limit_file, std::span<const char* const> held) {
  uint64_t limit = 0;
  if (!(std::ifstream(limit_file) >> limit)) return;
  const fs::path stat = limit_file.parent_path() / "memory.stat";
  auto used = Field(stat, held.front());
  for (const char* field : held.subspan(1)) {
    if (used) *used += Field(stat, field).value_or(0);
  }
  const uint64_t left = used ? limit - std::min(limit, static_cast<uint64_t>(*used)) : 0;
  memory.total_bytes = std::min(memory.total_bytes, limit);
  memory.available_bytes = std::min(memory.available_bytes, left);
  uint64_t all = 0;
  if (std::ifstream(limit_file.parent_path() / "memory.current") >> all ||
      std::ifstream(limit_file.parent_path() / "memory.usage_in_bytes") >> all) {
    memory.free_bytes = std::min(memory.free_bytes, limit - std::min(limit, all));
  }
}

}  // namespace

Machine Machine::Read(const fs::path& directory, const fs::path& root) {
  Machine machine{.cores = CountCores()};
  for (const fs::path& group : Groups(root, "cpu")) {
    machine.quota = std::min(machine.quota, Quota(group));
  }
  const std::string& disk = machine.device = DiskOf(directory, root);
  if (disk.empty()) return machine;
  for (const fs::path& group : Groups(root, "blkio")) {
    for (const Direction direction : {kRead, kWrite}) {
      const double looser = machine.disk[direction].bytes;
      LowerToCap(machine.disk[direction].bytes, group, disk, direction, "bps");
      if (machine.disk[direction].bytes < looser) machine.capped_by[direction] = group;
      LowerToCap(machine.disk[direction].operations, group, disk, direction, "iops");
    }
  }
  return machine;
}

int Machine::threads() const { return static_cast<int>(std::min<double>(cores, std::ceil(quota))); }

int64_t Machine::Moved(Direction direction) const {
  const fs::path& group = capped_by[direction];
  if (group.empty()) return 0;
  const bool reads = direction == kRead;
  auto bytes = Field(group / "io.stat", device, reads ? " rbytes=" : " wbytes=");
  if (!bytes) {
    bytes = Field(group / "blkio.throttle.io_service_bytes_recursive", device,
                  reads ? " Read " : " Write ");
  }
  return static_cast<int64_t>(bytes.value_or(0));
}

cpu_set_t AllowedCores() {
  cpu_set_t cores{};
  sched_getaffinity(getpid(), sizeof cores, &cores);
  return cores;
}

Memory Memory::Read(const fs::path& root) {
  const double available_kib = Field(root / "proc/meminfo", "MemAvailable:").value_or(0);
  const double free_kib = Field(root / "proc/meminfo", "MemFree:").value_or(0);
  Memory memory{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
                static_cast<uint64_t>(available_kib) << 10, static_cast<uint64_t>(free_kib) << 10};
  for (const fs::path& group : Groups(root, "memory")) {
    LowerToLimit(memory, group / "memory.max", kHeldFields);
    LowerToLimit(memory, group / "memory.high", kHeldFields);  // Past it, the group is throttled.
    LowerToLimit(memory, group / "memory.limit_in_bytes", kOldHeldFields);
  }
  return memory;
}

}  // namespace underway::runtime
