// A member of the set, as replSetGetConfig and replSetReconfig spell it.
#pragma once

#include "bson/builder.h"
#include "raft/config.h"
#include "replica/status.h"

namespace underway::command {

raft::ConfigMember ParseMember(bson::View member);
// All but `_id`.
void AddMemberConfiguration(bson::Builder& out, const replica::MemberStatus& member);
void AddTags(bson::Builder& out, const raft::Placement& placement);

}  // namespace underway::command
