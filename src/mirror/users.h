// Copies users, with the hashes of their passwords. A user that the target had before stays as it
// is.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "mirror/link.h"

namespace underway::mirror {

struct UserSteps {
  std::vector<std::string> drop;       // "database.name"
  std::vector<bson::Document> create;  // As admin.system.users has them.
  std::vector<std::string> kept;       // The target has another user of that name.
  std::vector<std::string> refused;    // Each says who cannot be copied, and why.
};

// `owned` are those in the target that came from the source.
UserSteps PlanUsers(Link& source, Link& target, const Scope& scope,
                    const std::set<std::string>& owned);

// Calls `save` once `owned` has grown, before it creates any.
void MatchUsers(Link& source, Link& target, const Scope& scope, std::set<std::string>& owned,
                const std::function<void()>& save);

void DropUsers(Link& target, const std::set<std::string>& ids);

// Those of a MongoDB set, besides the link's own, whose writes pass its block.
std::vector<std::string> UnblockedUsers(Link& source);

}  // namespace underway::mirror
