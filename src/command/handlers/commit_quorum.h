// `commitQuorum`. Every build commits at a majority, so a larger quorum only makes its caller wait
// until that many members have the indexes ready.
#pragma once

#include <map>
#include <mutex>
#include <vector>

#include "catalog/catalog.h"
#include "command/call.h"

namespace underway::command {

// How many members the call's `commitQuorum` asks for; 0 if a majority is enough.
int64_t ParseCommitQuorum(Call& call);

// Waits until `asked` members, or as many as were set later, have the indexes of each committed
// job. Then it awaits the write concern.
void AwaitCommitQuorum(Call& call, std::vector<catalog::JobId> jobs, int64_t asked);

// Goes on to `next` once the log says that these builds have been answered. Any later request to
// replace their indexes is then a rebuild, under every leader.
void AnswerBuilds(Call& call, const std::vector<catalog::JobId>& jobs, const Call::Step& next);

// What setIndexCommitQuorum last said of the newest jobs. Thread-safe.
class CommitQuorums {
 public:
  void Set(catalog::JobId job, int64_t members);
  // `asked`, unless a quorum was set after `since`.
  int64_t Get(catalog::JobId job, int64_t asked, Clock::time_point since) const;

 private:
  mutable std::mutex mutex_;
  std::map<catalog::JobId, std::pair<int64_t, Clock::time_point>> set_;
};

}  // namespace underway::command
