#include "replica/history_compressor.h"

#include "base/logging.h"
#include "runtime/task.h"

namespace underway::replica {
namespace {

constexpr double kShareOfCores = 1.0 / 64;

}  // namespace

void CompressHistory(Resources& resources) {
  runtime::Scheduler& scheduler = *resources.options.scheduler;
  const auto stopping = [&] { return !resources.threads.Sleep({}); };
  runtime::Seconds used = runtime::ProcessorTime(CLOCK_THREAD_CPUTIME_ID);
  const auto pace = [&](size_t written, const std::function<void()>& step) {
    runtime::Task(scheduler, runtime::Priority::kUpkeep, {.cancelled = stopping})
        .Transfer(written > 0 ? runtime::kWrite : runtime::kRead,
                  {static_cast<double>(written), written > 0 ? 1.0 : 0.0}, step);
    const double cores = std::min(kShareOfCores * scheduler.machine().threads(), 1.0);
    const auto before = std::exchange(used, runtime::ProcessorTime(CLOCK_THREAD_CPUTIME_ID));
    const runtime::Seconds rest = (used - before) * (1 / cores - 1);
    return resources.threads.Sleep(std::chrono::duration_cast<Clock::duration>(rest));
  };
  try {
    while (resources.history.CompressOne(pace)) {
    }
  } catch (const std::exception& error) {
    LogWarning("a file of the history stays uncompressed: {}", error.what());
  }
}

}  // namespace underway::replica
