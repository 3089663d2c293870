// One address: its machine's disk, its crash mark and, while it is up, a process.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sim/disk.h"
#include "sim/world.h"

namespace underway::sim {

class Process;

class Member {
 public:
  Member(World& world, size_t number, Disk first_disk);
  ~Member();

  const MemberId& id() const { return id_; }
  size_t number() const { return number_; }
  Process* process() const { return process_.get(); }  // Null while it is down.
  // Null while it is down or paused.
  Process* running() const { return paused_ ? nullptr : process(); }

  void Start();
  // Some prefix of the unsynced writes survives.
  void Crash();
  // Likewise, and the others always see its connections close.
  void Kill();
  void Pause() { paused_ = process_ != nullptr; }
  void Resume();
  void Receive(const MemberId& from, raft::Message message);
  // Runs `action` later, in this boot only, and not while paused.
  template <class Action>
  void After(Micros delay, Action action) {
    world_.scheduler.After(delay, [this, boot = boot_, action = std::move(action)]() mutable {
      if (boot != boot_) return;
      if (!paused_) return action();
      backlog_.emplace_back(std::move(action));
    });
  }
  void Suffer(Fault fault);

  Disk disk;
  // What its address left on the machine where it ran before it last moved.
  Disk disk_elsewhere;
  std::optional<Mark> mark_elsewhere;
  size_t named;                // Its `--members` is this many members, from the first.
  std::optional<Mark> mark;    // In shared memory.
  bool stale = false;          // It has lost synced data and has not been verified since.
  bool switched_off = false;   // Start does nothing.
  bool asked_to_lead = false;  // By a handover, ever.
  bool apply_hiccups = true;   // Now and then, its apply pauses for up to 0.4 s.
  Micros sync_delay = 0;       // Added to each sync.
  Micros disk_stalled_until = 0;
  Micros apply_stalled_until = 0;
  Micros reads_hung_from = 0;
  Micros reads_hung_until = 0;

 private:
  void End();
  void CloseConnections();

  World& world_;
  const size_t number_;
  const MemberId id_;
  uint64_t boot_ = 0;
  bool paused_ = false;
  std::vector<Scheduler::Action> backlog_;
  std::unique_ptr<Process> process_;
};

}  // namespace underway::sim
