// Who has been heard from lately, and what that says about a member without a leader.
// No promise depends on it.
#pragma once

#include <map>
#include <vector>

#include "raft/election.h"
#include "raft/node_state.h"
#include "raft/status.h"

namespace underway::raft {

class Contacts {
 public:
  explicit Contacts(const NodeState& state) : node_(state) {}

  void Hear(const MemberId& from, const Message& message, bool other_set);
  void Describe(MemberStatus& member) const;
  // Whether a majority of the seeds, or all the others, have lately named that set as theirs.
  bool SeedsAgreeOn(uint64_t set_id) const;
  Wait Explain(const Election& election) const;

 private:
  struct Contact {
    uint64_t heard = 0;
    Sender sender;
    bool other_set = false;
    bool other_seeds = false;
  };

  const Contact* Recent(const MemberId& id) const;
  std::vector<MemberId> Absent(std::vector<MemberId> members) const;

  const NodeState& node_;
  std::map<MemberId, Contact> contacts_;
};

}  // namespace underway::raft
