// Feeds committed entries to the state machine. Entries that arrive during one batch share the
// next. Thread-safe. Consensus bounds the queue.
#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "raft/entry.h"
#include "replica/state_machine.h"

namespace underway::replica {

// `history` is that of the entry before the first, and becomes that of the last that it has
// applied. Returns their number. See StateMachine::ApplyWhile.
size_t ApplyEntries(
    std::span<const raft::Entry> entries, History& history, StateMachine& machine,
    const StateMachine::HasRoom& has_room = [](uint64_t) { return true; });

class ApplyThread {
 public:
  struct Listener {
    // After each batch. Only its last entry can be a configuration.
    std::function<void(std::span<const raft::Entry>)> applied;
    std::function<void(const std::exception&)> failed;
    // Before each step, which waits until the disk has room for its effects.
    std::function<bool()> has_room = [] { return true; };
    // Before each batch, with its last position.
    std::function<bool(Position)> may_reach = [](Position) { return true; };
  };

  // `history` is the log's at the machine's position. A store of an old release does not know it.
  ApplyThread(StateMachine& machine, const History& history, Listener listener);
  ~ApplyThread() { Stop(); }

  // Takes the entries and leaves `entries` empty.
  void Submit(std::vector<raft::Entry>& entries);
  // Runs `task` on the apply thread, after every entry submitted so far, and waits for it. One
  // caller at a time. Returns false if the thread has stopped.
  bool Run(std::function<void()> task);
  // For such a task, once it has replaced the machine's state.
  void OnInstalled(const History& history) { history_ = history; }
  // How long the oldest entry that is not yet applied has waited.
  Clock::duration Lag() const;

  // Drops what has not been applied.
  void Stop();

 private:
  void Work();
  bool HasRoom(uint64_t bytes);
  void Apply(std::span<const raft::Entry> entries);

  StateMachine& machine_;
  History history_;
  const Listener listener_;

  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::vector<raft::Entry> queued_;
  Deadline queued_since_ = kNoDeadline;
  Deadline applying_since_ = kNoDeadline;
  std::function<void()> task_;
  std::promise<bool> task_done_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace underway::replica
