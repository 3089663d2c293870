// Drivers end each command with nearly the same bytes: its session, cluster time, concerns and
// database. Each thread parses such a trailer once, and then only compares bytes.
//
// Invariant: a trailer is recalled only if it equals a valid one outside values of a fixed size,
// which may hold any bytes. So it is valid too.
#pragma once

#include <string_view>

#include "command/request.h"

namespace underway::command {

// `fields` are all that is left of the body, and `request` has no common field yet. Returns whether
// they are known, and have been put in `request`.
bool RecallTrailer(std::string_view fields, Request& request);
// These `fields` end the body, and are all of the request's common fields.
void RememberTrailer(std::string_view fields, const Request& request);

}  // namespace underway::command
