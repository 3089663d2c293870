// Keeps a member that was restored from a backup out of a set that was founded on other data, whose
// leader would have it replace its store with a copy. This belongs to the consensus thread.
//
// A set that is founded on a backup begins its log at the backup's position. So a member that was
// restored from it takes that set's entries as they come, and needs no copy before it has one.
#pragma once

#include <string>

#include "raft/node.h"

namespace underway::replica {

class RestoredStore {
 public:
  explicit RestoredStore(const raft::Recovered& recovered);

  // Whether `node` may see the message.
  bool Admits(const raft::Node& node, const MemberId& from, const raft::Message& message);
  // For an operator: whose set the member refuses to join. Empty if none.
  std::string Note(const raft::Status& status) const;

 private:
  const bool restored_;
  MemberId refused_;
  Deadline note_until_;
};

}  // namespace underway::replica
