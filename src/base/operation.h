// The limits of one request. Used by one thread at a time; Kill and is_inline may come from any.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/set_time.h"
#include "base/types.h"

namespace underway {

// The request has outgrown its network thread. It has changed nothing: run it again in a pool.
// Deliberately not an Error, so that handlers of faults let it pass.
struct TooLongForInline {};
// The same for a request that may yet be short, but needs bytes that are not in memory.
struct NeedsDisk : TooLongForInline {};
// The same for one that needs a date. It may stay on its thread once it is given the time.
struct NeedsTime : TooLongForInline {};

// What one sort, group or lookup may hold in memory.
inline constexpr size_t kQueryMemoryBytes = 100 << 20;

class MemoryAccount;
struct Tenant;

class Operation {
 public:
  // Documents and keys that a request may examine on a network thread: about half a millisecond.
  static constexpr int64_t kInlineTicks = 256;

  // Makes `operation` the calling thread's for a while, for work too deep to be handed it.
  class Scope {
   public:
    explicit Scope(Operation& operation) : outer_(std::exchange(current_, &operation)) {}
    ~Scope() { current_ = outer_; }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;

   private:
    Operation* outer_;
  };
  // While one exists, the long work of its thread passes it every so many ticks. See runtime::Turn.
  class Gate {
   public:
    // Both may wait, and throw as Check does.
    virtual void Pass(const Operation& operation) = 0;
    // The request's account is about to grow to this.
    virtual void BeforeHolding(size_t bytes) = 0;

    static Gate* Current() { return current_gate_; }

    Gate(const Gate&) = delete;
    Gate& operator=(const Gate&) = delete;

   protected:
    Gate() : outer_(std::exchange(current_gate_, this)) {}
    virtual ~Gate() { current_gate_ = outer_; }
    Gate* outer() const { return outer_; }

   private:
    static inline thread_local Gate* current_gate_ = nullptr;

    Gate* const outer_;
  };

  // Null outside any Scope.
  static Operation* Current() { return current_; }

  Operation() = default;
  explicit Operation(Deadline deadline) : deadline_(deadline) {}

  // Call once for each document or key examined. Throws TooLongForInline, kInterrupted or
  // kMaxTimeMSExpired. Some milliseconds after SetInline, it begins to offer the core to others.
  void Tick(int64_t work = 1) {
    ticks_left_ -= work;
    if (ticks_left_ < 0) Refill();
  }
  // Throws if killed or past the deadline.
  void Check() const;
  // For work that is long by its nature.
  void RequirePool() const {
    if (is_inline()) throw TooLongForInline{};
  }

  void SetInline(bool on_network_thread, int64_t ticks = kInlineTicks) {
    inline_.store(on_network_thread, std::memory_order_relaxed);
    ticks_left_ = ticks;
    refills_ = 0;
    disk_ = Disk::kAllowed;
  }
  bool is_inline() const { return inline_.load(std::memory_order_relaxed); }

  // Until the next SetInline, a read of the store throws NeedsDisk rather than wait for the disk.
  void AvoidDisk() { disk_ = Disk::kAvoid; }
  bool avoids_disk() const { return disk_ != Disk::kAllowed; }
  void NoteDiskAvoided() { disk_ = Disk::kAvoided; }
  // The read was too long for a short request, wherever its bytes are.
  void NoteReadTooLong() { disk_ = Disk::kTooLong; }
  void ThrowIfDiskAvoided() const {
    if (disk_ == Disk::kAvoided) throw NeedsDisk{};
    if (disk_ == Disk::kTooLong) throw TooLongForInline{};
  }

  // It changes nothing, so it may end as an overload whenever the member runs short.
  void MarkRefusable() { refusable_ = true; }
  bool refusable() const { return refusable_; }
  const std::shared_ptr<MemoryAccount>& memory();

  // The time for its dates, which is asked for at first need. That throws NeedsTime on a network
  // thread. Elsewhere it waits, and throws NoTimeError, or as Check does.
  const SetTime& Time();
  const std::optional<SetTime>& known_time() const { return time_; }
  // `time` must have been asked for since the work that uses it began.
  void set_time(const std::optional<SetTime>& time) { time_ = time; }

  // The firm that it works for, or null. It is set before the work begins.
  const std::shared_ptr<Tenant>& tenant() const { return tenant_; }
  void set_tenant(std::shared_ptr<Tenant> tenant) { tenant_ = std::move(tenant); }

  Deadline deadline() const { return deadline_; }
  void set_deadline(Deadline deadline) { deadline_ = deadline; }
  void Kill() { killed_.store(true, std::memory_order_relaxed); }
  // For work that begins afresh after a Kill.
  void Revive() { killed_ = false; }
  bool killed() const { return killed_.load(std::memory_order_relaxed); }

 private:
  enum class Disk : uint8_t { kAllowed, kAvoid, kAvoided, kTooLong };

  void Refill();

  static inline thread_local Operation* current_ = nullptr;

  Deadline deadline_ = kNoDeadline;
  int64_t ticks_left_ = kInlineTicks;
  int64_t refills_ = 0;
  std::atomic<bool> inline_ = false;
  Disk disk_ = Disk::kAllowed;
  std::atomic<bool> killed_ = false;
  bool refusable_ = false;
  std::shared_ptr<MemoryAccount> memory_;  // Made at first use. A cursor's outlives the request.
  std::optional<SetTime> time_;
  std::shared_ptr<Tenant> tenant_;
};

}  // namespace underway
