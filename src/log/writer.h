// The thread that changes the log. Writes that arrive during one sync share the next.
//
// Invariant: the mark covers a write before `persisted` reports it. After a failed sync the mark is
// withdrawn and nothing more is reported. A full disk only delays: the write is tried again.
//
// Thread-safe. The queue is bounded by what consensus leaves unacknowledged.
#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <list>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "log/log.h"
#include "log/mark.h"

namespace underway::log {

class Writer {
 public:
  struct Listener {
    std::function<void(uint64_t write_id)> persisted;
    std::function<void(const std::exception&)> failed;
    // A write found the disk full. Returns whether it has made room.
    std::function<bool()> make_room = [] { return false; };
  };

  Writer(std::shared_ptr<Log> log, Mark& mark, Listener listener);
  ~Writer() { Stop(); }

  void Submit(raft::Write write);
  // Runs `change` on the writing thread, after every write submitted so far, and waits for it. It
  // may replace the log. Returns false if the writer has stopped.
  bool Change(std::function<void(std::shared_ptr<Log>&)> change);
  // Likewise, but it also runs while a write waits for room, so it may only drop old files.
  bool MakeRoom(const std::function<void(Log&)>& change);
  // Has the log recycle a file of the history, or else removes it, on the caller's thread.
  void Discard(const std::filesystem::path& file);

  std::shared_ptr<const Log> log() const;
  bool disk_full() const { return disk_full_; }

  // First writes what was submitted, unless the disk is full.
  void Stop();

 private:
  struct Task {
    std::function<void(std::shared_ptr<Log>&)> change;
    bool makes_room = false;
    std::promise<bool> done;
  };

  void Work();
  bool Await(Task task);
  bool Commit(const std::vector<raft::Write>& writes);
  void RunTasksThatMakeRoom();
  void Run(Task& task);

  Mark& mark_;
  const Listener listener_;
  std::atomic<bool> disk_full_ = false;
  // The thread compresses for as long as the disk has delayed it, and no longer. So a slow disk
  // gets half the bytes, and a fast one costs no processor time.
  Clock::duration compress_time_{};
  std::list<Task> due_;  // Once the writes in hand are durable. The writing thread's own.

  mutable std::mutex mutex_;
  std::condition_variable wake_;
  std::shared_ptr<Log> log_;  // The writing thread reads it without the lock.
  std::vector<raft::Write> writes_;
  std::list<Task> tasks_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace underway::log
