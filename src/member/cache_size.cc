#include "member/cache_size.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "tls/address.h"

namespace underway::member {
namespace {

// Memtables, a job, buffers and the log's newest entries.
constexpr uint64_t kOtherBytes = uint64_t{2} << 30;

// Limits nest, as when systemd sets one for a service or its slice.
uint64_t MemoryBytes() {
  auto bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  const auto lower_to = [&](const std::string& file) {
    if (uint64_t limit = 0; std::ifstream("/sys/fs/cgroup" + file) >> limit) {
      bytes = std::min(bytes, limit);
    }
  };
  lower_to("/memory.max");
  lower_to("/memory/memory.limit_in_bytes");  // Version 1.
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with("0::/")) continue;
    for (std::string group = line.substr(3); !group.empty(); group.resize(group.rfind('/'))) {
      lower_to(group + "/memory.max");
    }
  }
  return bytes;
}

}  // namespace

uint64_t CacheShare(uint64_t memory_bytes, uint64_t members_here) {
  const uint64_t share = memory_bytes / 2 / std::max<uint64_t>(members_here, 1);
  return std::max(memory_bytes / 12, share - std::min(share, kOtherBytes));
}

uint64_t DefaultCacheBytes(std::span<const MemberId> members) {
  return CacheShare(MemoryBytes(), std::ranges::count_if(members, tls::IsOfThisMachine));
}

}  // namespace underway::member
