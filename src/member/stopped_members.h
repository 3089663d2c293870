// The stores and logs in the directories of a set's stopped members, as the input of a salvage.
// It locks the directories, and changes no data in them.
//
// Invariant: the newest log decides what the set wrote, as in an election. Another log or a store
// counts only where it agrees with that one. But a store that is past its end takes its place.
#pragma once

#include <filesystem>
#include <list>

#include "log/log.h"
#include "member/directory_lock.h"
#include "member/salvage.h"

namespace underway::member {

class StoppedMembers {
 public:
  explicit StoppedMembers(const std::vector<std::filesystem::path>& directories);

  // The result borrows this.
  SalvageInput OpenStores();
  // After that: why acknowledged writes may be in none of the logs. Empty if they are all there.
  const std::string& doubt() const { return doubt_; }

 private:
  struct FoundLog {
    std::unique_ptr<log::Log> log;
    raft::LogIndex index;
    Position agrees_to;  // With the newest log.
  };

  // Returns whether there is a log that has its end.
  bool AddLog(const std::filesystem::path& directory);
  void KeepLogsThatAgree();
  const store::DamagedStore* FindStoreAhead(const SalvageInput& input) const;
  bool IsLogged(Position position, const History& history) const;
  std::vector<raft::Entry> ReadAfter(Position position) const;

  std::list<DirectoryLock> locks_;
  std::vector<FoundLog> logs_;  // The newest first.
  std::string doubt_;
};

}  // namespace underway::member
