// When each document was last written, while any transaction is open. Bytes cannot tell that: a
// document may be changed and changed back. Thread-safe.
//
// Invariant: it errs only toward a later write, if two slots share a hash or it had to forget.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <deque>
#include <mutex>
#include <span>
#include <string>
#include <string_view>

#include "base/types.h"

namespace underway::write {

struct Batch;

class History {
 public:
  // A generation takes 2.1 MiB. With more of them, the oldest is forgotten.
  static constexpr size_t kGenerationSlots = 114'000;
  static constexpr size_t kMaxGenerations = 32;

  // It records from Start until Stop, which forgets all.
  void Start() { recording_ = true; }
  void Stop();
  // For a new term, in which positions may be smaller.
  void Clear();

  void Add(const Batch& batch);
  void Add(std::span<const std::string> slots, Position position);
  // Nobody will ask about writes up to `position` again.
  void Trim(Position position);

  // The position of the slot's last write if that is after `position`, or else 0.
  Position WrittenAfter(std::string_view slot, Position position) const;

 private:
  struct Generation {
    absl::flat_hash_map<size_t, Position> written;  // By the hash of a slot.
    Position newest = 0;
  };

  void Put(std::string_view slot, Position position);

  std::atomic<bool> recording_ = false;
  mutable std::mutex mutex_;
  std::deque<Generation> generations_;
  Position forgotten_ = 0;  // Any slot may have been written there.
};

}  // namespace underway::write
