// Gives one snapshot to the first reads of a session that wait for one together. Thread-safe.
//
// Invariant: it is no older than any of them wants. So a read never joins after the choice: it may
// be of a new session, to which the driver has given the same id.
#pragma once

#include <algorithm>
#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>

#include "base/types.h"

namespace underway::store {
class Snapshot;
}

namespace underway::command {

class FirstReads {
 public:
  struct Group {
    std::string session;
    Position wanted = 0;
    std::shared_ptr<const store::Snapshot> chosen;
  };

  std::shared_ptr<Group> Join(const std::string& session, Position wanted) {
    const std::lock_guard lock(mutex_);
    if (++joins_ % kJoinsPerSweep == 0) {
      std::erase_if(waiting_, [](const auto& each) { return each.second.expired(); });
    }
    std::shared_ptr<Group> group = waiting_[session].lock();
    if (!group) waiting_[session] = group = std::make_shared<Group>(session);
    group->wanted = std::max(group->wanted, wanted);
    return group;
  }

  // `find(wanted)` gives a snapshot, or null if there is none yet.
  std::shared_ptr<const store::Snapshot> Choose(Group& group, const auto& find) {
    const std::lock_guard lock(mutex_);
    if (group.chosen) return group.chosen;
    group.chosen = find(group.wanted);
    if (group.chosen) waiting_.erase(group.session);
    return group.chosen;
  }

 private:
  static constexpr size_t kJoinsPerSweep = 1024;  // For groups whose reads have all failed.

  std::mutex mutex_;
  std::unordered_map<std::string, std::weak_ptr<Group>> waiting_;
  size_t joins_ = 0;
};

}  // namespace underway::command
