// Makes checkpoints durable while the job goes on. One thread.
//
// Invariant: at most one barrier is outstanding, so a crash loses at most two rounds.
#pragma once

#include <atomic>
#include <future>
#include <string>
#include <utility>
#include <vector>

#include "job/round.h"

namespace underway::job {

class Saver {
 public:
  explicit Saver(const Context& context) : context_(context) {}

  // Waits for the last barrier and starts another, after which the `unnamed` files are removed.
  void Start(std::vector<std::string> unnamed = {}) {
    Wait();
    pending_ = std::async(std::launch::async, [this, unnamed = std::move(unnamed)] {
      context_.store.Barrier();
      saved_ = true;
      context_.progress.Checkpointed();
      for (const std::string& name : unnamed) context_.store.files().Remove(name);
    });
  }

  // Whether any barrier has ended. Any thread.
  bool saved() const { return saved_; }

  // Throws if the last barrier failed.
  void Wait() {
    if (pending_.valid()) pending_.get();
  }

 private:
  const Context& context_;
  std::atomic<bool> saved_ = false;
  std::future<void> pending_;
};

}  // namespace underway::job
