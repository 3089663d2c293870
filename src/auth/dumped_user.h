// A user as a document of MongoDB's admin.system.users, which is what a dump holds.
#pragma once

#include "auth/user.h"

namespace underway::auth {

inline constexpr int32_t kDumpedSchemaVersion = 5;
inline constexpr size_t kMaxUsers = 1'000;  // That a set takes.

// Whether MongoDB has a built-in role of that name. If not, the name may be a custom role's there.
bool IsInMongoDb(const Role& role);
void RefuseCustomRoles(const User& of_mongodb);

// In a dumped user, it lists the roles that only Underway has. MongoDB keeps it as it is, so it
// speaks for no role that the user gets there.
inline constexpr std::string_view kOwnRolesField = "underwayRoles";

inline constexpr std::string_view kInactiveRolesField = "inactiveRoles";

// As MongoDB makes them: a UUID of version 4.
std::string RandomUserId();
// Whether it has a credential that only MongoDB makes.
bool IsOfMongoDb(bson::View dumped);
bool IsMarkedAsOwn(bson::View dumped, const Role& role);
// Releases before 0.6.1 mark no dump, but all bits of their ids are random, so only one in 64 of
// their users looks like MongoDB's.
bool LooksLikeEarlierRelease(bson::View dumped);

bson::Document Dump(const User& user);
// All but its uuid and extras. Throws if it has `customData`, a role that Underway lacks, or
// anything that a User cannot hold.
User FromDump(bson::View dumped);
// Likewise, but what fits in its extras goes there.
User FromDumpWithExtras(bson::View dumped);

}  // namespace underway::auth
