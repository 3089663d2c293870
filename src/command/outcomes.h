// What clients' requests have come to, as the dashboard and the brake of a roll-out read it.
#pragma once

#include "base/error.h"
#include "base/metrics.h"
#include "bson/builder.h"

namespace underway::command::outcomes {

// Of requests that were too long for a network thread. A change stream's wait is in neither.
extern metrics::Histogram long_reads;
extern metrics::Histogram long_writes;

// For the error of a request, or of its first statement that failed.
void NoteError(const Error& error);

// Adds serverStatus's `latencyBuckets` and `requests`.
void AddTo(bson::Builder& reply);

}  // namespace underway::command::outcomes
