// Where one job's time has gone on this member. For display: no answer depends on it.
//
// A job has several threads at a time, so their seconds would add up to more than have passed. Each
// stretch between two readings is therefore divided among the activities as its threads' time was.
// What no thread accounts for, such as a wait for a flush between two rounds, counts as other.
//
// Invariant: the seconds of all phases add up to the time for which the job was open here.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/types.h"
#include "bson/builder.h"
#include "job/phase.h"
#include "runtime/account.h"

namespace underway::job {

using runtime::Seconds;

// What the job is doing on this member.
enum class Occupation : uint8_t {
  kNothing,  // It has not begun, or it has ended.
  kWorking,
  kStopped,  // Its note says why.
  kWaitingForOthers,
};

struct PhaseTime {
  Seconds working() const;
  // The least time for the same work: on every core that was spare, at the disk's allowed rate.
  Seconds Limit() const;

  runtime::Usage work;  // Its time is elapsed time.
  Seconds stopped{};
  Seconds waiting_for_others{};
  Seconds computed{};  // Summed over threads.
  Seconds idle{};      // Summed over cores, while it worked.
  Seconds disk_limit{};
};

// What the scan has exchanged with other members.
struct SharedWork {
  uint64_t documents_taken = 0;
  uint64_t bytes_taken = 0;
  uint64_t bytes_given = 0;
};

struct Timesheet {
  // As the fields `phases` and `shared` of docs/jobs.md.
  void AddTo(bson::Builder& out) const;
  void Encode(std::string& out) const;
  static Timesheet Decode(Reader& in);

  std::array<PhaseTime, kPhaseNames.size()> phases;
  SharedWork shared;
};

// Running totals, but for the rates.
struct Meters {
  Clock::time_point at;
  runtime::Usage usage;
  Seconds idle{};
  std::array<double, 2> disk_rates = {runtime::kUnlimited, runtime::kUnlimited};  // By Direction.
};

// Fills a timesheet. It reads no clock, and is not thread-safe.
class Stopwatch {
 public:
  explicit Stopwatch(const Timesheet& earlier = {}) : sheet_(earlier) {}

  // Books the time since the last call to what that call named.
  void Switch(const Meters& now, Phase phase, Occupation occupation);

  void Add(const SharedWork& more);

  const Timesheet& sheet() const { return sheet_; }
  Occupation occupation() const { return occupation_; }
  // What has taken most of the last few seconds, while it works.
  std::optional<runtime::Activity> MainActivity() const;

 private:
  void BookWork(const Meters& now, PhaseTime& phase);

  Timesheet sheet_;
  Meters last_;
  Phase phase_ = Phase::kQueued;
  Occupation occupation_ = Occupation::kNothing;
  runtime::Usage recent_;
};

}  // namespace underway::job
