// Keeps the timestamps of $currentDate growing from one leader to the next. Not thread-safe.
//
// Invariant: a record with its second precedes each timestamp in the log, and
// a leader gives only timestamps of later seconds than the record that it found.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>

#include "store/snapshot.h"

namespace underway::write {

class TimestampLease {
 public:
  // At the start of a term, with all earlier entries applied.
  void TakeOver(const store::Snapshot& snapshot);
  // Whether a timestamp has been given that the record does not cover.
  bool Lapsed() const;
  // Has `log` log the entry that renews the record. If that throws, nothing has changed.
  void Renew(absl::FunctionRef<void(std::string payload)> log);

 private:
  uint64_t covered_ = 0;  // The greatest timestamp that needs no new record.
};

}  // namespace underway::write
