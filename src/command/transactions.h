// A request's part in a transaction, or in a snapshot session.
#pragma once

#include "command/call.h"
#include "write/request.h"

namespace underway::command {

// The request's session and its txnNumber.
write::Retry TransactionOf(const Call& call);

// Runs `next` at the command's turn in its transaction, which the first command begins. The turn
// lasts until LeaveTransaction.
void JoinTransaction(Call& call, const Call::Step& next);
void LeaveTransaction(Call& call);

// The result says, at any later time, whether the command's transaction has ended.
std::function<bool()> WatchTransaction(const Call& call);

// Whether other branches of the program may be at work in the command's transaction. If it failed,
// the driver would send their writes outside the transaction. So it waits for a busy member.
bool MayBeBranch(const Call& call);

// Whether a driver may send this command of a transaction again after a refusal. Otherwise the
// refusal aborts the transaction, which must run again as a whole. Ask before FailTransaction.
bool SurvivesRefusal(const Call& call);

// For a command of a transaction that has failed: aborts it, unless it was the commit. Returns the
// error's label, or an empty one.
std::string_view FailTransaction(Call& call, const Error& error);

// Runs a read with the read concern `snapshot`, once this member may serve it.
void ReadAtSnapshot(Call& call);
// Adds `atClusterTime` to the reply of such a read.
void AddSnapshotTime(Call& call);

// Aborts the transactions of the caller's sessions that the command lists.
void EndListedTransactions(Call& call);

}  // namespace underway::command
