// Memory that clients make a member hold outside any request's account: messages, transactions,
// waiting cursors and large statements. It comes out of the same budget as the accounts, so that
// the limits of each do not add up.
#pragma once

#include <cstddef>
#include <utility>

namespace underway {

// One holder's part. One thread at a time.
class MemoryHold {
 public:
  // What each kind of holder may have however spent the budget is, so that none is starved.
  static constexpr size_t kAssuredBytes = 48 << 20;

  // Whether all holds and accounts together pass the budget.
  static bool Overdrawn();

  // What an account of this size has drawn from the budget itself.
  static size_t DrawnFor(size_t account_bytes);

  MemoryHold() = default;
  MemoryHold(MemoryHold&& other) noexcept : bytes_(std::exchange(other.bytes_, 0)) {}
  MemoryHold& operator=(MemoryHold&&) = delete;
  ~MemoryHold() { Set(0); }

  // It never fails: the holder asks Overdrawn where it can refuse or wait.
  void Set(size_t bytes) {
    if (bytes != bytes_) Change(bytes);
  }
  size_t bytes() const { return bytes_; }

 private:
  void Change(size_t bytes);

  size_t bytes_ = 0;
};

}  // namespace underway
