#include "write/sessions/shared_numbers.h"

#include <algorithm>

#include "write/sessions/sessions.h"

namespace underway::write {
namespace {

// Of two equal inserts with _ids only one could be stored, so to take one for a retry loses
// nothing.
bool CanRunTwice(const Request& request) {
  return request.verb != Verb::kInsert ||
         std::ranges::any_of(request.statements, [](const Statement& statement) {
           return statement.document["_id"].missing();
         });
}

}  // namespace

void RememberSkip(Draft& draft, const Request& request) {
  if (request.sharing == Sharing::kImpossible) return;
  const Retry& retry = *request.retry;
  const int64_t previous = retry.txn_number - 1;
  if (StoredNumber(draft, retry, 0) < previous &&
      StoredNumber(draft, retry, kBeginningRecord) < previous) {
    Remember(draft, retry, kSkipRecord, {});
  }
}

void CheckSharedNumber(Draft& draft, const Request& request, bool has_run) {
  const bool suspected = request.sharing == Sharing::kSuspected;
  if (!suspected && !(has_run && request.sharing == Sharing::kUnknown)) return;
  const Retry& retry = *request.retry;
  const int64_t skipped_to = StoredNumber(draft, retry, kSkipRecord);
  if (skipped_to == 0) return;
  // The write whose number was skipped may also come with a later one. Only a suspect is refused
  // then, or one failed write would cost its session every later retry.
  if (suspected || (skipped_to == retry.txn_number && CanRunTwice(request))) {
    throw SharedNumberError(retry.txn_number);
  }
}

Error SharedNumberError(int64_t txn_number) {
  return {Code::kConflictingOperationInProgress,
          fmt::format("another write of this session has txnNumber {}: await each before you send "
                      "the next. If this is a retry, its first attempt may have run",
                      txn_number)};
}

}  // namespace underway::write
