// Describes roles as MongoDB does, for the programs that check their rights before they begin.
#pragma once

#include <vector>

#include "auth/user.h"
#include "command/call.h"

namespace underway::command {

// Adds `field`: [{role, db}].
void AddRoles(bson::Builder& out, std::string_view field, const std::vector<auth::Role>& roles);
// Adds `field`: [{resource, actions}].
void AddPrivileges(bson::Builder& out, std::string_view field,
                   const std::vector<auth::Role>& roles);

void RolesInfo(Call& call);

}  // namespace underway::command
