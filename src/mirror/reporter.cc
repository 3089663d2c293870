#include "mirror/reporter.h"

#include "base/pool.h"
#include "runtime/token_bucket.h"

namespace underway::mirror {

Reporter::Reporter(const Set& target, std::string id, Display display)
    : id_(std::move(id)),
      display_(std::move(display)),
      thread_([this, target](const std::stop_token& stop) { Run(target, stop); }) {}

void Reporter::Report(Status status, int64_t as_of_ms) {
  const std::lock_guard lock(mutex_);
  if (status.activity != status_.activity || status.done < status_.done) {
    began_ = Clock::now();
    done_then_ = status.done;
  }
  if (status.done > done_then_ && status.total > status.done) {
    const runtime::Seconds spent = Clock::now() - began_;
    const runtime::Seconds left = spent * (status.total - status.done) / (status.done - done_then_);
    status.seconds_left = static_cast<int64_t>(left.count());
  }
  status_ = std::move(status);
  as_of_ms_ = as_of_ms;
}

void Reporter::Run(const Set& target, const std::stop_token& stop) {
  constexpr auto kInterval = std::chrono::milliseconds(200);
  Link link(target, stop);
  do {
    std::unique_lock lock(mutex_);
    Status status = status_;
    status.saved_ms = WallMillis() + target.clock_ahead_ms;
    status.lag_ms = std::max<int64_t>(WallMillis() - as_of_ms_, 0);
    lock.unlock();
    display_.show(status);
    try {
      SaveRecord(link, id_, status);
    } catch (const Error&) {
      continue;  // The mirror itself meets the same failure, and reports it.
    }
  } while (Sleep(stop, kInterval));
}

}  // namespace underway::mirror
