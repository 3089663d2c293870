// Bounds the log on disk, and clears away what catching up has left behind.
//
// Invariant: no entry is trimmed before the store holds it durably. Beyond that the log keeps
// Options::log_retention_bytes, and up to kGraceBytes more for members that are catching up.
#pragma once

#include "replica/checkpoints.h"
#include "replica/context.h"

namespace underway::replica {

class Retention {
 public:
  static constexpr uint64_t kGraceBytes = uint64_t{256} << 20;
  // The most log that a restart replays, give or take one flush.
  static constexpr uint64_t kReplayBytes = uint64_t{384} << 20;

  Retention(Context& context, Checkpoints& checkpoints)
      : context_(context), checkpoints_(checkpoints) {}

  // Blocks until the crew stops.
  void Run();

 private:
  void Trim(const raft::Status& status, Position needed);
  void Sweep(const raft::Status& status);

  Context& context_;
  Checkpoints& checkpoints_;
  std::optional<raft::LogPoint> last_;
  bool swept_ = false;
};

}  // namespace underway::replica
