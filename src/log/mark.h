// Tells a process that merely crashed from one that came back on an old disk. The mark lives in
// shared memory, so it outlasts the process, but neither a reboot nor a restored backup holds it.
//
// Invariant: the mark exists only while the member is verified, and it advances after each sync and
// before any reply that depends on that sync. So a log of the same boot nonce that reaches the mark
// holds every vote and entry that the member ever acknowledged.
//
// The name depends on the member's address and not on its directory: a run from any other directory
// removes the mark, since it makes this one stale. A run on another machine cannot, so there the
// other members refuse the mark (raft/leader_boots.cc).
//
// Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>

#include "base/types.h"

namespace underway::log {

class Mark {
 public:
  struct Value {
    uint64_t nonce = 0;
    uint64_t sequence = 0;  // Of the last frame synced.
  };

  // /dev/shm/underway-HASH-PORT.
  static std::filesystem::path PathFor(const MemberId& member);

  explicit Mark(std::filesystem::path path);
  ~Mark();

  // What an earlier process left, if anything.
  std::optional<Value> Find() const;

  void Advance(uint64_t sequence);
  // Creates the mark, unless Withdraw has been called.
  void Publish(uint64_t nonce);
  void Remove();
  // Removes the mark for the rest of this process, whose disk can no longer be trusted.
  void Withdraw();

 private:
  struct Page;
  void Unmap();

  const std::filesystem::path path_;
  std::mutex mutex_;
  Page* page_ = nullptr;
  uint64_t sequence_ = 0;
  bool withdrawn_ = false;
};

}  // namespace underway::log
