// Logs who logged in, was denied, changed the catalog, a user or the set, or copied the store.
//
// Invariant: a line holds names only, and never a password or a value from a document or filter.
#pragma once

#include <optional>

#include "command/call.h"

namespace underway::command {

void AuditLogin(const Call& call, const auth::User& user);
// The roles that `user` is about to have.
void AuditRoles(const Call& call, const auth::User& user);
void AuditDrop(const Call& call, const auth::User& user);
// Before the command can take effect, so that a crash cannot hide it.
void AuditRequest(const Call& call);
void AuditOutcome(const Call& call, const std::optional<Error>& error);

}  // namespace underway::command
