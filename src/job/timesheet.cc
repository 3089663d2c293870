#include "job/timesheet.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace underway::job {
namespace {

using runtime::Activity;
using runtime::kRead;
using runtime::kWrite;

constexpr Seconds kRecent{2};

Seconds Total(const runtime::Usage& usage) {
  return std::accumulate(usage.time.begin(), usage.time.end(), Seconds());
}

// In the order in which they are stored. The caller may change them.
template <class Time, class Visit>
void ForEachDuration(Time& phase, const Visit& visit) {
  for (auto& each : phase.work.time) visit(each);
  for (auto* each : {&phase.stopped, &phase.waiting_for_others, &phase.computed, &phase.idle,
                     &phase.disk_limit}) {
    visit(*each);
  }
}

}  // namespace

Seconds PhaseTime::working() const { return Total(work); }

Seconds PhaseTime::Limit() const {
  const Seconds on_cores =
      computed > Seconds() ? working() * (computed / (computed + idle)) : computed;
  return std::min(working(), std::max(on_cores, disk_limit));
}

void Timesheet::AddTo(bson::Builder& out) const {
  out.OpenArray("phases");
  for (size_t i = 0; i < phases.size(); ++i) {
    const PhaseTime& phase = phases[i];
    const Seconds elapsed = phase.working() + phase.stopped + phase.waiting_for_others;
    if (elapsed == Seconds()) continue;
    out.PushOpen().Add("phase", kPhaseNames[i]).Add("seconds", elapsed.count());
    out.Add("limitSeconds", phase.Limit().count()).Add("coreSeconds", phase.computed.count());
    out.Add("idleCoreSeconds", phase.idle.count());
    out.Add("bytesRead", phase.work.bytes[kRead]).Add("bytesWritten", phase.work.bytes[kWrite]);
    out.Open("activities");
    for (size_t each = 0; each < phase.work.time.size(); ++each) {
      out.Add(runtime::kActivityNames[each], phase.work.time[each].count());
    }
    out.Add("stopped", phase.stopped.count());
    out.Add("waiting_for_others", phase.waiting_for_others.count()).Close().Close();
  }
  out.Close();
  out.Open("shared").Add("docsTaken", shared.documents_taken);
  out.Add("bytesTaken", shared.bytes_taken).Add("bytesGiven", shared.bytes_given).Close();
}

void Timesheet::Encode(std::string& out) const {
  for (const PhaseTime& phase : phases) {
    ForEachDuration(phase,
                    [&](Seconds time) { PutVarint(out, std::llround(time.count() * 1000)); });
    for (const uint64_t bytes : phase.work.bytes) PutVarint(out, bytes);
  }
  PutFixed(out, shared);
}

Timesheet Timesheet::Decode(Reader& in) {
  Timesheet sheet;
  for (PhaseTime& phase : sheet.phases) {
    ForEachDuration(
        phase, [&](Seconds& time) { time = Seconds(static_cast<double>(in.Varint()) / 1000); });
    for (uint64_t& bytes : phase.work.bytes) bytes = in.Varint();
  }
  sheet.shared = in.Fixed<SharedWork>();
  return sheet;
}

void Stopwatch::Switch(const Meters& now, Phase phase, Occupation occupation) {
  PhaseTime& booked = sheet_.phases.at(static_cast<size_t>(phase_));
  if (occupation_ == Occupation::kWorking) BookWork(now, booked);
  if (occupation_ == Occupation::kStopped) booked.stopped += now.at - last_.at;
  if (occupation_ == Occupation::kWaitingForOthers) booked.waiting_for_others += now.at - last_.at;
  if (occupation != Occupation::kWorking) recent_ = {};
  last_ = now;
  phase_ = phase;
  occupation_ = occupation;
}

void Stopwatch::Add(const SharedWork& more) {
  sheet_.shared.documents_taken += more.documents_taken;
  sheet_.shared.bytes_taken += more.bytes_taken;
  sheet_.shared.bytes_given += more.bytes_given;
}

void Stopwatch::BookWork(const Meters& now, PhaseTime& phase) {
  const Seconds elapsed = now.at - last_.at;
  runtime::Usage used = now.usage - last_.usage;
  phase.computed += used[Activity::kComputing];
  phase.idle += std::max(Seconds(), now.idle - last_.idle);
  Seconds on_disk{};
  for (const runtime::Direction way : {kRead, kWrite}) {
    phase.work.bytes[way] += used.bytes[way];
    if (now.disk_rates[way] <= 0) continue;
    on_disk =
        std::max(on_disk, Seconds(static_cast<double>(used.bytes[way]) / now.disk_rates[way]));
  }
  phase.disk_limit += on_disk;
  if (elapsed <= Seconds()) return;
  used[Activity::kOther] += std::max(Seconds(), elapsed - Total(used));
  const double scale = elapsed / Total(used);
  const double kept = std::exp(-elapsed / kRecent);
  for (size_t i = 0; i < used.time.size(); ++i) {
    phase.work.time[i] += used.time[i] * scale;
    recent_.time[i] = recent_.time[i] * kept + used.time[i] * scale;
  }
}

std::optional<Activity> Stopwatch::MainActivity() const {
  if (Total(recent_) == Seconds()) return std::nullopt;
  return static_cast<Activity>(std::ranges::max_element(recent_.time) - recent_.time.begin());
}

}  // namespace underway::job
