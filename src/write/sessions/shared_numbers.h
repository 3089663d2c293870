// What the log knows of writes that an asynchronous driver may have given one txnNumber.
//
// Each write takes a new number, so two share one only if their session has skipped another.
// Invariant: a write whose number does not follow the session's stored one logs that skip in the
// entry of its first results. So no leader takes an equal write for its retry.
#pragma once

#include "write/draft.h"
#include "write/request.h"

namespace underway::write {

// Call it with the request's first results. The request must have a Retry.
void RememberSkip(Draft& draft, const Request& request);

// Throws SharedNumberError if the request may be a second write with its number. `has_run` says
// whether an equal request has results under that number.
void CheckSharedNumber(Draft& draft, const Request& request, bool has_run);

Error SharedNumberError(int64_t txn_number);

}  // namespace underway::write
