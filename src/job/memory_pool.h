// Shares the memory budget among a member's jobs, a round at a time. Thread-safe.
//
// Invariant: the leases never add up to more than the budget. None takes all that is free, so a
// small build starts at once beside a large one.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace underway::job {

class MemoryPool {
 public:
  explicit MemoryPool(uint64_t budget_bytes) : budget_(budget_bytes), free_(budget_bytes) {}

  // The allocator keeps freed pages for seconds, which a smaller budget cannot afford. With one,
  // this gives them back.
  static constexpr uint64_t kTightBytes = 128 << 20;
  void ReturnFreedPages() const;

  class Lease {
   public:
    // Waits for `least_bytes`, or for the whole budget if that is smaller.
    Lease(MemoryPool& pool, uint64_t least_bytes, uint64_t most_bytes) : pool_(pool) {
      least_bytes = std::min(least_bytes, pool.budget_);
      std::unique_lock lock(pool.mutex_);
      const uint64_t ticket = pool.tickets_++;
      pool.changed_.wait(lock,
                         [&] { return pool.serving_ == ticket && pool.free_ >= least_bytes; });
      const uint64_t share = std::min(pool.free_, pool.budget_ / ++pool.leases_) * 3 / 4;
      bytes_ = std::max(least_bytes, std::min(most_bytes, share));
      pool.free_ -= bytes_;
      ++pool.serving_;
      pool.changed_.notify_all();
    }
    ~Lease() {
      const std::lock_guard lock(pool_.mutex_);
      pool_.free_ += bytes_;
      --pool_.leases_;
      pool_.changed_.notify_all();
    }
    Lease(const Lease&) = delete;
    Lease& operator=(const Lease&) = delete;

    uint64_t bytes() const { return bytes_; }

   private:
    MemoryPool& pool_;
    uint64_t bytes_ = 0;
  };

 private:
  const uint64_t budget_;
  std::mutex mutex_;
  std::condition_variable changed_;
  uint64_t free_;
  uint64_t leases_ = 0;
  uint64_t tickets_ = 0;
  uint64_t serving_ = 0;
};

}  // namespace underway::job
