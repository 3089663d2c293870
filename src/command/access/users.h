// Managing users.
//
// Invariant: nobody gains a right through these commands that the caller does not administer. The
// one exception is the first user, which whoever holds the members' key may create.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "auth/user.h"
#include "command/call.h"
#include "write/writer.h"

namespace underway::command {

std::optional<auth::User> FindUser(Call& call, std::string_view database, std::string_view name);

// Holds if the caller still exists, with each role that it has now. Null without a login.
write::Precondition CallerKeepsRights(const Call& call);

// For a write, which needs what the call has required so far. Null without a login.
std::shared_ptr<const write::Caller> CallerOf(const Call& call);

// For what a member refuses while its users are stale. See member::Users::IsStale.
Error StaleUsersError();

}  // namespace underway::command
