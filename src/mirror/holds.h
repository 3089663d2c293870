// Named blocks on MongoDB, which has only one mode for all its data, and no condition on its
// change.
//
// One document lists the holds. The mode stays on while any hold needs it, and a lift by anyone
// voids them all. A request to change the mode is recorded, sent once, and forgotten only when it
// is answered. No hold is sealed while a lift may still arrive.
#pragma once

#include <functional>

#include "mirror/blocks.h"

namespace underway::mirror::holds {

// As in blocks.h.
std::vector<WriteBlock> List(Link& link);
std::optional<uint64_t> Set(Link& link, const WriteBlock& block, int64_t if_epoch);
bool Lift(Link& link, const WriteBlock& block);

// Turns the mode off if `may` says so of the holds that this voids.
void LiftAll(Link& link, const std::function<bool(const std::vector<WriteBlock>&)>& may);

// Undoes BlockLogin, unless the mode is on or reserved. Each lift ends with it.
void ReleaseLogins(Link& link);

// Quick enough to precede each write. It misses only a mode that was turned off and on by hand
// since the last Renew.
bool Stands(Link& link, const WriteBlock& block);
// Notes that the holds still stand, which only the oplog can show, before the oplog moves on.
void Renew(Link& link);
// Takes an operator's word for those holds that the oplog could no longer speak for. Like
// Adopt, it stores nothing if the link has `supposed_holds`.
void Vouch(Link& link, const std::function<bool(const WriteBlock&)>& applies);

// A block waits for open transactions and stalls all writes, even if its caller dies. This ends
// those with an `unwanted` name. With Underway it does nothing.
void CallOff(Link& link, const std::function<bool(const std::string&)>& unwanted);

// Whether a request for a block with such a name may yet arrive.
bool AwaitsBlock(Link& link, const std::function<bool(const std::string&)>& unwanted);

bool HasUnansweredLift(Link& link);
void ForgetUnansweredLifts(Link& link);

// For the block of a finished mirror of release 0.6.0, which recorded no holds.
enum class History { kUnbroken, kLifted, kUnknown };
History ModeSince(Link& link, uint64_t time);
// Adds a hold beside the nameless one. Without that one it does nothing.
void Adopt(Link& link, const WriteBlock& block);

}  // namespace underway::mirror::holds
