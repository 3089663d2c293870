// Makes MongoDB's block stop the mirror's own login too, which an application may share.
//
// The role root passes the block. So the login exchanges it for a stand-in with the same rights,
// which passes only with a request that asks to. Link asks, and no driver does.
//
// Invariant: root comes back only by compare-and-set on a mark that each exchange renews, and only
// if no mirror needed the block after that mark was read.
#pragma once

#include <functional>

#include "mirror/members.h"

namespace underway::mirror {

inline constexpr std::string_view kRootsStandIn = "underway_blocked_root";

// The `_id` of the link's user.
std::string LoginOf(const Link& link);

// Whether the link logs in to MongoDB. A set that asks for no login lets no application pass.
bool LogsInToMongoDb(const Link& link);
// Call it once the block is reserved. It does nothing unless the login has root or its stand-in.
// See also roots_requests.h.
void BlockLogin(Link& link);
// For a way back, which is about to $set `user` in a blocked set. Returns it with the stand-in in
// place of root, unless the stored user has root already.
bson::Document AsBlocked(Link& link, bson::View user);
// Gives every such user root again, if `may` still says so once they are listed.
void UnblockLogins(Link& link, const std::function<bool()>& may);

// A document of admin.system.users as it would be after UnblockLogins.
bson::Document AsUnblocked(bson::View user);
// Whether that user's writes pass the block. The link's own is judged as after BlockLogin.
bool PassesBlock(Link& mongodb, bson::View user);
// The `_id`s of those that pass it by a follower's own, older, users and roles. None if that
// follower cannot be asked.
std::vector<std::string> UnblockedUsersOn(Link& mongodb, const Member& follower);

}  // namespace underway::mirror
