// What a mirror asks of a set: write blocks, ranges of _id, and the results of retryable writes.
#pragma once

#include <memory>
#include <string_view>

#include "command/call.h"
#include "query/stream.h"

namespace underway::command {

// The request's pass for a write block, or nothing.
std::string_view PassOf(const Request& request);
// See catalog::kWithDepartedInComment.
bool AsksForDeparted(const Request& request);

// Throws error 361 unless `ns` is the collection of the call's `collectionUUID`.
void CheckCollectionUuid(Call& call, std::string_view ns);

// Whether a `find` has `min` or `max`. Unlike a filter's bounds, those span all types.
inline bool HasIdRange(const Arguments& arguments) {
  return arguments.Has("min") || arguments.Has("max");
}
// The results of such a `find`.
std::unique_ptr<query::Stream> OpenIdRange(Call& call, std::string_view ns);

}  // namespace underway::command
