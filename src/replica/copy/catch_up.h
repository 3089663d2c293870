// Replaces this member's store and log with a donor's, when the leader's log cannot reach it.
//
// Invariant: the old store and log stand until the download is checked, and one rename has made
// it the member's own. After it, the switch is finished here or by the next start. Term, vote and
// nonce carry over.
#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "replica/apply_thread.h"
#include "replica/copy/download.h"
#include "replica/peer/handshake.h"
#include "replica/resources.h"

namespace underway::replica {

class CatchUp {
 public:
  // Runs on the apply thread once the switch is complete, and must tell the node.
  using Installed = std::function<void(raft::LogIndex log, Position applied)>;

  CatchUp(Resources& resources, const Handshake& handshake, ApplyThread& apply, Installed installed)
      : resources_(resources),
        handshake_(handshake),
        apply_(apply),
        installed_(std::move(installed)) {}

  // Blocks until the copy is installed, or tells the node that it was abandoned. A partial copy
  // stays on disk for the next call.
  void Run(const raft::SnapshotNeed& need, uint64_t set_id);

  struct Failures {
    uint64_t count = 0;
    std::string last;  // Its cause. Empty once a copy has been installed.
  };
  // Any thread.
  Failures failures() const;

 private:
  std::optional<Download> Obtain(const raft::SnapshotNeed& need, uint64_t set_id);
  bool Install(const Download& download);
  void DropIfNoRoomToApply(const Download& download);

  Resources& resources_;
  const Handshake& handshake_;
  ApplyThread& apply_;
  const Installed installed_;
  mutable std::mutex mutex_;
  Failures failures_;
};

}  // namespace underway::replica
