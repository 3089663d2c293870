#include "command/survivor.h"

#include <atomic>

#include "base/coding.h"
#include "command/client.h"
#include "command/service.h"
#include "member/member.h"

namespace underway::command {
namespace {

// Reads that a driver had queued before it heard the news are all refused.
constexpr std::chrono::seconds kTurningAway{3};

// A mark is a cluster time from before any set was founded, whose low half names a refused read.
// The driver keeps it with the connection and with that read, and sends the greater of the two. So
// each mark is less than the last, and a retry shows its own on any connection.
constexpr uint64_t kLeastMark = uint64_t{1} << 32;
constexpr uint32_t kMarks = 1 << 28;
std::atomic<uint32_t> marks_left = 0;

uint64_t NewMark(uint32_t read) { return (2 + --marks_left % kMarks) * kLeastMark + read; }

void Give(Call& call, uint64_t mark) {
  call.client().driver.mark = mark;
  // It is a real time only if the set was founded with a clock that was decades behind.
  if (call.member().replica().PositionAt(mark) == 0) call.set_cluster_time(mark);
}

// Of this spell of being unadvertised, and the fields that a retry keeps, such as the session.
uint32_t Digest(const Request& request, const Topology::View& view) {
  const auto since = view.advertised_until.value_or(Clock::time_point()).time_since_epoch();
  uint64_t digest = Checksum(view.process_id.value().bytes(), since.count());
  for (const bson::Element& field : request.body) {
    if (field.name != "$clusterTime" && field.name != "readConcern" && field.name != "maxTimeMS") {
      digest = Checksum(field.value.bytes(), digest);
    }
  }
  return static_cast<uint32_t>(digest);
}

}  // namespace

bool IsChosenAsSurvivor(Call& call) {
  const auto view = call.service().topology().Current();
  if (view->advertised() || !call.member().replica().status().leader.empty()) return false;
  Driver& driver = call.client().driver;
  if (driver.direct) return true;
  if (view->advertised_until && Clock::now() < *view->advertised_until + kTurningAway) return false;

  // Only a retry shows a mark other than its connection's. That takes two refusals on one
  // connection. A read that is merely the same as the last may have been queued, and have taken
  // over its session, so it counts only once such a queue has had time to drain.
  const uint32_t read = Digest(call.request(), *view);
  const uint64_t shown = call.request().gossiped_time;
  if (static_cast<uint32_t>(driver.mark) != read) driver.repeats_since = Clock::now();
  driver.direct = (static_cast<uint32_t>(shown) == read && shown != driver.mark) ||
                  Clock::now() > driver.repeats_since + kTurningAway;
  if (driver.direct) return true;
  Give(call, NewMark(read));
  call.AskToResend();
  Fail(Code::kNotPrimaryOrSecondary,
       "this member has no leader, and its data may be old. With directConnection=true, send the "
       "command again in 3 s to read that data");
}

bool KeepsMark(const Call& call) {
  const Driver& driver = call.client().driver;
  if (driver.mark == 0 || driver.direct) return false;
  const auto view = call.service().topology().Current();
  return !view->advertised() && view->status.leader.empty();
}

// On a connection that has had no cluster time, the driver sends none.
void GreetAsSurvivor(Call& call, const Topology::View& view) {
  if (call.client().driver.hides_cluster_time && !view.advertised()) Give(call, kLeastMark);
}

}  // namespace underway::command
