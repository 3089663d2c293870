// The memory that requests hold: one account for each, all drawn from one budget for the member.
//
// Invariant: whatever grows with a request's input is charged to its account until it is freed,
// also while a cursor waits. Work outside a request, such as apply, has no account and is never
// refused.
#pragma once

#include <atomic>
#include <cstddef>
#include <memory>
#include <utility>

namespace underway {

// Thread-safe.
class MemoryAccount {
 public:
  static constexpr size_t kMaxBytes = 512 << 20;
  static constexpr size_t kDefaultBudgetBytes = 1280 << 20;
  static void SetBudget(size_t bytes);

  explicit MemoryAccount(bool refusable) : refusable_(refusable) {}

  // Throws kExceededMemoryLimit past kMaxBytes, and if refusable an overload past the budget.
  void Take(size_t bytes);
  void Return(size_t bytes);
  // Whether half of either is gone. What can move to disk should then do so.
  bool IsTight() const;
  size_t bytes() const { return bytes_; }

 private:
  const bool refusable_;
  std::atomic<size_t> bytes_ = 0;
};

// What one holder has in memory. It goes to the account of the Operation that is current when it
// first amounts to a step. So a holder of many small charges adds a step for each to its own.
class MemoryCharge {
 public:
  static constexpr size_t kStepBytes = 1 << 10;

  MemoryCharge() = default;
  MemoryCharge(MemoryCharge&& other) noexcept
      : account_(std::move(other.account_)), bytes_(std::exchange(other.bytes_, 0)) {}
  MemoryCharge& operator=(MemoryCharge&&) = delete;
  ~MemoryCharge() {
    if (account_) account_->Return(Rounded(bytes_));
  }

  // Call before allocating. Throws as MemoryAccount::Take, but only when the charge grows.
  void Set(size_t bytes) {
    if (Rounded(bytes) != Rounded(bytes_)) Settle(bytes);
    bytes_ = bytes;
  }
  void Add(size_t bytes) { Set(bytes_ + bytes); }

  size_t bytes() const { return bytes_; }
  // Whether it is worth giving up, and memory is short.
  bool ShouldShrink() const { return bytes_ > kWorthShrinking && account_ && account_->IsTight(); }

  // For a holder that is copied. Null if nothing is charged.
  std::shared_ptr<const MemoryCharge> Share() && {
    return account_ ? std::make_shared<MemoryCharge>(std::move(*this)) : nullptr;
  }

 private:
  static constexpr size_t kWorthShrinking = 4 << 20;

  static size_t Rounded(size_t bytes) { return bytes / kStepBytes * kStepBytes; }
  void Settle(size_t bytes);

  std::shared_ptr<MemoryAccount> account_;
  size_t bytes_ = 0;
};

}  // namespace underway
