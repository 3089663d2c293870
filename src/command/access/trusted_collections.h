// The collections of `admin` that the system trusts: staged users and roles, and mirrors' records.
//
// Invariant: only an administrator of everything changes one, and only who may dump the users reads
// one. No change stream covers `admin`, and no join or view reaches into another database.
#pragma once

#include <string_view>

#include "command/call.h"

namespace underway::command {

bool IsTrusted(std::string_view ns);

// For each request on `admin`. It requires the rights to those that the request names, itself or by
// way of a view, and notes the users that it stages.
void GuardTrusted(Call& call);
// For a collection that a request may change from another database.
void RequireChangeOfTrusted(const Call& call, std::string_view ns);

}  // namespace underway::command
