// The stored results that make a retried write run once.
//
// Invariant: each entry of a retryable request holds a record of its statements' results, under the
// session and the number of the first of them, even if they changed nothing. So the record of
// statement 0 always bears the session's newest transaction number.
#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "write/draft.h"
#include "write/request.h"

namespace underway::write {

// Records with no results, under numbers that no statement has.
inline constexpr size_t kBeginningRecord = UINT32_MAX;  // Of a transaction.
inline constexpr size_t kSkipRecord = UINT32_MAX - 1;   // See shared_numbers.h.

std::string RecordKey(const Retry& retry, size_t first);

// The transaction number of that record, or 0 if there is none.
int64_t StoredNumber(Draft& draft, const Retry& retry, size_t first);

// The results from statement `first` on, if they ran before. Throws kTransactionTooOld.
std::optional<std::vector<StatementResult>> Recall(Draft& draft, const Retry& retry, size_t first);

void Remember(Draft& draft, const Retry& retry, size_t first,
              std::span<const StatementResult> results);

// Stages `error` as the result of `count` statements, so that no other attempt runs them. Returns
// false if one has come that far already.
bool RememberCut(Draft& draft, const Retry& retry, size_t first, size_t count, const Error& error);

// What tells a request from another that was given its number.
struct Digest {
  uint64_t sum = 0;
  size_t statements = 0;  // That it covers: all, unless they take tens of MB.
};
Digest DigestOf(const Request& request, Operation& operation);

// The same for a request that has a Retry. Recall also throws kConflictingOperationInProgress if
// another request ran under its number.
std::optional<std::vector<StatementResult>> Recall(Draft& draft, const Request& request,
                                                   Digest digest, size_t first);
void Remember(Draft& draft, const Request& request, Digest digest, size_t first,
              std::span<const StatementResult> results);

// A driver that logs in again, as a user who was dropped and made anew, resends what the old user
// sent. This is the Retry under which that ran, if it did. The request must have a Retry.
std::optional<Retry> SentAsDroppedUser(Draft& draft, const Request& request);

// Stages the record that a transaction has begun, so that no leader begins its number again.
// Throws UsedNumberError or kTransactionTooOld unless the number is the session's greatest yet.
void RememberBeginning(Draft& draft, const Retry& transaction);
Error UsedNumberError(const Retry& transaction);

// What another set needs of a record to answer a retry after a move, or nothing. It ends before a
// statement that a write block refused, which must run there.
std::string_view ExportedPart(std::string_view key, std::string_view record);
// Such a part, with an error in place of each result whose document may not leave the set. A retry
// then fails, and still does not run again.
// `ns` is empty for a result from before set version 8.
using MayLeave = std::function<bool(bson::View image, std::string_view ns)>;
std::string WithholdImages(std::string_view part, const MayLeave& may_leave);
// Stages such a part, unless the session has come as far here. Throws if it is malformed.
void StageImported(Draft& draft, const std::string& key, std::string_view record);

// For other records that are stored with these. One expires with the sessions' records that were
// written at `position`.
inline constexpr Position kNeverExpires = kMaxPosition;
std::string MakeRecord(Position position, std::string_view body);
std::string_view BodyOfRecord(std::string_view record);

// Deletes, through the log, the records written before `position`.
void ForgetSessions(Sequencer& sequencer, Term term, Position position);

// Says which records have outlived their sessions. It goes by how long ago this process saw a log
// position, so no change of a wall clock can make a retry run twice.
class SessionClock {
 public:
  // Twice what `hello` promises drivers.
  static constexpr std::chrono::minutes kRecordLife{60};

  // Returns a position before which every record has expired, or 0 if there is no new one.
  Position Advance(Clock::time_point now, Position applied);

 private:
  std::deque<std::pair<Clock::time_point, Position>> marks_;
};

}  // namespace underway::write
