#include "write/timestamp_lease.h"

#include "base/coding.h"
#include "base/operation.h"
#include "effect/entry.h"
#include "update/timestamps.h"
#include "write/sessions/sessions.h"

namespace underway::write {
namespace {

// Among the session records, whose own keys are longer.
constexpr std::string_view kKey = "\xff\xfftimestamp";

}  // namespace

void TimestampLease::TakeOver(const store::Snapshot& snapshot) {
  Operation reading;  // The caller's may forbid the disk.
  const Operation::Scope scope(reading);
  const auto record = snapshot.SessionRecord(kKey);
  covered_ = record ? Reader(BodyOfRecord(*record)).Fixed<uint64_t>() : 0;
  update::RaiseTimestamps(covered_);
}

bool TimestampLease::Lapsed() const { return update::LastTimestamp() > covered_; }

void TimestampLease::Renew(absl::FunctionRef<void(std::string payload)> log) {
  const uint64_t end_of_second = update::LastTimestamp() | UINT32_MAX;
  std::string body;
  PutFixed(body, end_of_second);
  const std::string record = MakeRecord(kNeverExpires, body);
  log(effect::Encode({.body = effect::Writes{.sessions = {{kKey, record}}}}));
  covered_ = end_of_second;
}

}  // namespace underway::write
