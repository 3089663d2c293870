// Makes checkpoints durable while the job goes on. One thread.
//
// Invariant: at most one save is outstanding, so a crash loses at most two rounds.
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <string>
#include <utility>
#include <vector>

#include "job/round.h"

namespace underway::job {

class Saver {
 public:
  explicit Saver(const Environment& env) : env_(env) {}

  // Waits for the last save and starts another, which is a barrier unless `write` is given. After
  // it the `unnamed` files are removed.
  void Start(std::vector<std::string> unnamed = {}, std::function<void()> write = {}) {
    Wait();
    pending_ = std::async(std::launch::async,
                          [this, unnamed = std::move(unnamed), write = std::move(write)] {
                            write ? write() : env_.store.Barrier();
                            saved_ = true;
                            env_.progress.Checkpointed();
                            for (const std::string& name : unnamed) env_.store.files().Remove(name);
                          });
  }

  // Adds a barrier to the outstanding save, without waiting for that. It saves no work.
  void FollowWithBarrier() {
    pending_ = std::async(std::launch::async, [this, last = std::move(pending_)]() mutable {
      if (last.valid()) last.get();
      env_.store.Barrier();
    });
  }

  bool busy() const {
    return pending_.valid() &&
           pending_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  }

  // Whether any save has ended. Any thread.
  bool saved() const { return saved_; }

  // Throws if the last save failed.
  void Wait() {
    if (pending_.valid()) pending_.get();
  }

 private:
  const Environment& env_;
  std::atomic<bool> saved_ = false;
  std::future<void> pending_;
};

}  // namespace underway::job
