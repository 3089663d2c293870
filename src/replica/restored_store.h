// Keeps a member that was restored from a backup out of a set that may lack its data, whose leader
// would have it replace its store with a copy. This belongs to the consensus thread.
//
// A set that is founded on a backup begins its log at the backup's position. So a member that was
// restored from it takes that set's entries as they come, and needs no copy before it has one.
#pragma once

#include <set>
#include <string>
#include <string_view>

#include "raft/node.h"
#include "replica/directory.h"

namespace underway::replica {

// The text that names a set between two forces, in which it loses no write. `set_id` is in hex.
std::string Origin(std::string_view set_id, Term term);

// Past the cluster time of the backup that `root` was restored from, or 0. Drivers trust a set at
// the same addresses only if it was founded later, and the old founder's clock may have been fast.
uint64_t SecondAfterBackup(const std::filesystem::path& root);

class RestoredStore {
 public:
  RestoredStore(const Directory& directory, const raft::Recovered& recovered);

  // Logs that begin at one position match, whatever their stores hold. So the append that follows a
  // backup is sent behind that backup's origin, on the same lane.
  bool NeedsOrigin(const raft::Message& message) const;
  const std::string& origin() const { return origin_; }
  void OnOrigin(const MemberId& from, std::string_view origin);

  // Whether `node` may see the message.
  bool Admits(const raft::Node& node, const MemberId& from, const raft::Message& message);
  // For an operator: whose set the member refuses to join. Empty if none.
  std::string Note(const raft::Status& status) const;

 private:
  bool restored_;
  std::string origin_;                  // Of the backup. Empty if unknown.
  std::set<MemberId> of_other_backup_;  // Their next append follows other data.
  MemberId refused_;
  Deadline note_until_;
};

}  // namespace underway::replica
