#include "base/memory.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <optional>
#include <string>

namespace underway {
namespace {

namespace fs = std::filesystem;

// From a file whose lines begin with a name and a number.
std::optional<uint64_t> Field(const fs::path& path, std::string_view wanted) {
  std::ifstream file(path);
  std::string name;
  for (uint64_t value = 0; file >> name >> value;) {
    if (name == wanted) return value;
    file.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return std::nullopt;
}

void Limit(Memory& memory, const fs::path& limit_file, std::string_view used_field) {
  uint64_t limit = 0;
  if (!(std::ifstream(limit_file) >> limit)) return;
  const uint64_t used = Field(limit_file.parent_path() / "memory.stat", used_field).value_or(limit);
  memory.total_bytes = std::min(memory.total_bytes, limit);
  memory.available_bytes = std::min(memory.available_bytes, limit - std::min(limit, used));
}

}  // namespace

Memory Memory::Read(const fs::path& root) {
  Memory memory{static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE)),
                Field(root / "proc/meminfo", "MemAvailable:").value_or(0) << 10};
  const fs::path groups = root / "sys/fs/cgroup";
  Limit(memory, groups / "memory/memory.limit_in_bytes", "total_rss");  // Version 1.
  Limit(memory, groups / "memory.max", "anon");
  constexpr std::string_view kOwnGroup = "0::/";
  std::ifstream own(root / "proc/self/cgroup");
  for (std::string line; std::getline(own, line);) {
    if (!line.starts_with(kOwnGroup)) continue;
    fs::path group = groups;
    for (const fs::path& part : fs::path(line.substr(kOwnGroup.size()))) {
      Limit(memory, (group /= part) / "memory.max", "anon");
    }
  }
  return memory;
}

}  // namespace underway
