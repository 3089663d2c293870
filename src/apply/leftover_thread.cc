#include "apply/leftover_thread.h"

#include "base/logging.h"
#include "base/pool.h"

namespace underway::apply {
namespace {

// Lets flushes keep up, so that the removals never stall other writes.
constexpr auto kPause = std::chrono::milliseconds(10);

}  // namespace

void LeftoverThread::Observe() {
  if (store::LeftoversOf(*store_.Current()).empty() || running_.exchange(true)) return;
  thread_ = std::jthread([this](const std::stop_token& stop) {
    try {
      for (bool more = true; more && !stop.stop_requested(); Sleep(stop, kPause)) {
        // In the step, so that a later one that leaves more finds this thread ended.
        store_.Run([&](store::Step& step) { running_ = more = remover_.RemoveSome(step); });
      }
    } catch (const Error& error) {
      LogWarning("the index entries of a deleted document stay hidden for now: {}", error.what());
      running_ = false;
    }
  });
}

}  // namespace underway::apply
