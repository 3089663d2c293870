// Copies users, with the hashes of their passwords. A user that the target had before stays as it
// is. So does one that has been changed in the target of a way back, or that has gained a
// role on the target's own data.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "mirror/state.h"

namespace underway::mirror {

struct UserSteps {
  std::vector<std::string> drop;  // "database.name"
  std::vector<bson::Document>
      put;                        // To add, or to change in place. As admin.system.users has them.
  std::vector<std::string> kept;  // The target has another user of that name.
  std::vector<std::string> changed;  // Those of them that were the mirror's until now.
  std::vector<std::string> refused;  // Each says who cannot be copied, and why.
  std::vector<std::string> reduced;  // Each says who goes back to MongoDB without which role.
  // The fields of Contents, from before these steps until the next plan.
  std::set<std::string> owned;
  std::set<uint64_t> sums;
};

UserSteps PlanUsers(Link& source, Link& target, const Control& control, const Contents& contents);

// Updates the users of `contents`, and calls `save` before it changes any. Returns
// UserSteps::changed.
std::vector<std::string> MatchUsers(Link& source, Link& target, const Control& control,
                                    Contents& contents, const std::function<void()>& save);

void DropUsers(Link& target, const std::set<std::string>& ids);

// Those of a MongoDB set whose writes would pass its block after a finish.
std::vector<std::string> UnblockedUsers(Link& source);

}  // namespace underway::mirror
