// Decides when a member whose store is damaged sets it aside.
//
// Invariant: it does so only while the set can spare it, which is when the healthy others are a
// majority, or all the others. Until then it keeps its store and log, and serves what it can.
// Thread-safe.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "member/member.h"

namespace underway::member {

bool CanSpareSelf(const replica::Status& status);

// Blocks. True if this member led, and another has taken over.
bool HandOver(replica::Replica& replica);

class Repair {
 public:
  explicit Repair(Options options) : options_(std::move(options)) {}

  // `replica` must outlive the call of Stop.
  void Start(replica::Replica& replica);
  void Stop();

  // As store::Options::on_fault.
  void OnStoreFault(const Error& fault);
  // The store in which damage was found is gone.
  void OnStoreReplaced();
  // If damage is why the member could not be assembled, it starts again to set the store aside.
  void OnFailedStart();
  // As replica::Options::halt. A member that damage keeps from going on waits a while for its turn
  // to be repaired, and else starts again on the same store. With the only copy, it waits to be
  // stopped.
  [[noreturn]] void Halt(const std::exception& fault);

 private:
  std::optional<Error> damage();
  void Run(const std::stop_token& stop, replica::Replica& replica);
  void AwaitTurn(const std::stop_token& stop, replica::Replica& replica, const Error& found);
  bool TakeTurn(const std::stop_token& stop, replica::Replica& replica);

  const Options options_;
  std::mutex mutex_;
  std::condition_variable_any damaged_;
  std::optional<Error> damage_;
  std::atomic<bool> alone_ = false;  // While damage waits for repair.
  std::jthread thread_;
};

}  // namespace underway::member
