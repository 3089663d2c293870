#include "apply/leftover_thread.h"

#include <algorithm>

#include "base/logging.h"
#include "base/pool.h"
#include "bson/key.h"

namespace underway::apply {
namespace {

// Lets flushes keep up, so that the removals never stall other writes.
constexpr auto kPause = std::chrono::milliseconds(10);

}  // namespace

void LeftoverThread::Observe() {
  observed_ = store::LeftoversOf(*store_.Current());
  if (observed_.empty() || running_.exchange(true)) return;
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

bool LeftoverThread::Conflicts(const effect::Writes& writes) const {
  return std::ranges::any_of(observed_, [&](const auto& leftover) {
    return leftover->collection == writes.collection &&
           std::ranges::any_of(writes.writes, [&](const effect::Write& write) {
             return bson::Key(write.id()) == leftover->id_key;
           });
  });
}

void LeftoverThread::Finish() {
  for (bool more = !observed_.empty(); more;) {
    store_.Run([&](store::Step& step) { more = remover_.RemoveSome(step); });
  }
  observed_.clear();
}

}  // namespace underway::apply
