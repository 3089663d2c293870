#include "runtime/account.h"

#include <fmt/format.h>

#include "base/metrics.h"

namespace underway::runtime {
namespace {

constexpr std::array<std::string_view, kPriorities.size()> kPriorityNames = {"flush", "job", "copy",
                                                                             "upkeep"};

ByPriority<Account> accounts;

class TimeMetric : public metrics::Metric {
 public:
  using Metric::Metric;

  void Render(std::string& out) const override {
    RenderHeader(out, "counter");
    for (const Priority priority : kPriorities) {
      const Usage usage = accounts[priority].Read();
      for (size_t i = 0; i < usage.time.size(); ++i) {
        out += fmt::format("{}{{work=\"{}\",activity=\"{}\"}} {:.3f}\n", name_,
                           kPriorityNames[static_cast<size_t>(priority)], kActivityNames[i],
                           usage.time[i].count());
      }
    }
  }
};

TimeMetric time_metric("underway_background_seconds_total",
                       "Time of background threads, by their work and what they did.");

}  // namespace

Usage Usage::operator-(const Usage& earlier) const {
  Usage since = *this;
  for (size_t i = 0; i < time.size(); ++i) since.time[i] -= earlier.time[i];
  for (const Direction way : {kRead, kWrite}) since.bytes[way] -= earlier.bytes[way];
  return since;
}

void Account::Add(const Usage& usage) {
  for (size_t i = 0; i < usage.time.size(); ++i) {
    nanoseconds_[i] += std::chrono::round<std::chrono::nanoseconds>(usage.time[i]).count();
  }
  for (const Direction way : {kRead, kWrite}) bytes_[way] += usage.bytes[way];
}

Usage Account::Read() const {
  Usage usage{.bytes = {bytes_[kRead], bytes_[kWrite]}};
  for (size_t i = 0; i < usage.time.size(); ++i) {
    usage.time[i] = std::chrono::nanoseconds(nanoseconds_[i].load());
  }
  return usage;
}

Account& AccountOf(Priority priority) { return accounts[priority]; }

}  // namespace underway::runtime
