// An operator's request for a list of members, which is reached one change at a time.
#pragma once

#include <vector>

#include "raft/config.h"
#include "replica/goals.h"

namespace underway::replica {

// Each is a voter or a learner, and has no seeds.
using WantedMembers = std::vector<raft::ConfigMember>;

// Fails unless `version` is past the configuration's. All such goals of a node share `newest`.
Goal MembershipGoal(WantedMembers members, uint64_t version, WantedMembers& newest,
                    StatusSource gossip);

// Throws unless they are addresses, and distinct.
void CheckAddresses(std::vector<MemberId> members);

}  // namespace underway::replica
