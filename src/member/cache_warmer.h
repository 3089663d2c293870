// Keeps the member that is next to lead from starting cold.
//
// A leader reads each document that it updates, and a follower only writes the result. So this
// repeats those reads in the background. It skips what it has no time for, and never delays apply.
#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "base/committed.h"
#include "base/pool.h"
#include "store/store.h"

namespace underway::member {

class CacheWarmer {
 public:
  explicit CacheWarmer(store::Store& store) : store_(store) {}

  // On the apply thread, before it applies these.
  void Note(std::span<const Committed> entries);
  // Likewise, while another member is next.
  void Rest() { batch_.before.reset(); }

 private:
  static constexpr int kThreads = 8;

  struct Batch {
    std::shared_ptr<const store::Snapshot> before;  // Null until it has begun.
    std::string payloads;
    Clock::time_point began;
  };

  void Read(const Batch& batch);

  store::Store& store_;
  Batch batch_;
  std::atomic<Deadline> resume_at_{};
  Pool pool_{"warm", kThreads};
};

}  // namespace underway::member
