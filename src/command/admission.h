// What stands between a request and its handler: the client's rights, this member's role, and the
// wait that makes a read fresh enough.
//
// Invariant: a leader read sees every write acknowledged before it arrived. A follower read sees
// every time that its client has seen.
#pragma once

#include "command/call.h"

namespace underway::command {

// A call's first step. It throws, or leads to Call::Execute.
void Admit(Call& call);

// Gives the call the time for its dates, and then runs `next`.
void AwaitTime(Call& call, Call::Step next);

// For a write whose reply has the driver send it again.
void ReleaseNumber(const Call& call);

// Throws if the client's `time` is after `newest`, a position that a quorum has just confirmed.
void CheckClusterTime(const Call& call, uint64_t time, Position newest);

}  // namespace underway::command
