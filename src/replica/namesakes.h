// Keeps an empty member out of another set of the same name, which may still list its address.
//
// Consensus tells sets apart by their ids, and an empty member has none yet. What it has is its
// `--members`, which name a majority of its own set. So members send their configuration, the
// roster, ahead of each gossip. This belongs to the consensus thread.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "raft/node.h"
#include "replica/options.h"

namespace underway::replica {

class Namesakes {
 public:
  explicit Namesakes(const Options& options) : options_(options) {}

  static void PutRoster(std::string& out, const raft::Config& config);
  // Tells `node` of it. Returns the id of the sender's set.
  uint64_t OnRoster(raft::Node& node, const MemberId& from, std::string_view roster);

  // Whether `node` may see the message. A reply from a set that may be another loses its term.
  bool Admits(const raft::Node& node, const MemberId& from, raft::Message& message);
  // For an operator: whom a member without a set turns away. Empty if nobody.
  std::string Note(const raft::Status& status) const;
  // Members in reach that would have stopped this set's founding, had they been in reach then.
  std::vector<MemberId> HoldersOfEarlierSet(const raft::Status& status) const;

 private:
  struct Caller {
    uint64_t set_id = 0;
    bool ours = true;
    bool names_majority = false;  // This member's `--members` do, of the caller's voters.
    Clock::time_point when;
  };

  const Options& options_;
  std::map<MemberId, Caller> callers_;
  uint64_t forced_set_id_ = 0;  // An operator has named this member as a survivor of that set.
};

}  // namespace underway::replica
