// Reads committed entries of any age, for those who follow past changes. It blocks, on any thread.
//
// Invariants: no read stops the member, whatever damage it meets. Another member's entries count
// only if they have the history id that this member's store has for their positions.
#pragma once

#include <memory>
#include <mutex>

#include "replica/copy/protocol.h"
#include "replica/peer/handshake.h"
#include "replica/resources.h"
#include "replica/status_tracker.h"

namespace underway::replica {

// From this member's log and history alone. Otherwise as Replica::ReadHistory.
std::vector<raft::Entry> ReadOwnHistory(Resources& resources, Position first, size_t max_bytes);

// Keeps the first of `entries` as far as the machine has applied entries with that id there.
void KeepHistory(std::vector<raft::Entry>& entries, uint64_t id, StateMachine& machine);

// After a read of `log` from `first` has failed: if the store has applied that whole segment, has
// retention trim it, and returns true. A member that needed those entries then copies a store.
bool TrimDamaged(Resources& resources, const log::Log& log, Position first, const Error& error);

class HistoryReader {
 public:
  HistoryReader(Resources& resources, const Handshake& handshake, const StatusTracker& tracker)
      : resources_(resources), handshake_(handshake), tracker_(tracker) {}

  // See Replica::ReadHistory.
  std::vector<raft::Entry> Read(Position first, size_t max_bytes);

 private:
  std::vector<raft::Entry> Fetch(Position first, size_t max_bytes, const Error& own);
  std::vector<raft::Entry> ReadFrom(RemoteCheckpoints& source, uint64_t set_id, Position first,
                                    size_t max_bytes) const;

  Resources& resources_;
  const Handshake& handshake_;
  const StatusTracker& tracker_;
  std::mutex mutex_;
  std::unique_ptr<RemoteCheckpoints> last_source_;  // Idle. It probably has the next entries too.
};

}  // namespace underway::replica
