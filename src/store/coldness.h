// Private to the store: whether a migration's input is coming from the disk, rather than from the
// kernel's cache. If so the collection does not live in memory, and its copy need not either.
// Thread-safe; a lost update does no harm.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

namespace underway::store {

class Coldness {
 public:
  void Fetched(uint64_t bytes, bool from_disk) {
    const double weight = std::min(1.0, static_cast<double>(bytes) / kRememberedBytes);
    const double share = disk_share_;
    disk_share_ = share + ((from_disk ? 1 : 0) - share) * weight;
  }

  bool cold() const { return disk_share_ > 0.5; }

 private:
  static constexpr double kRememberedBytes = 64 << 20;

  std::atomic<double> disk_share_ = 0;
};

}  // namespace underway::store
