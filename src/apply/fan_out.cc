#include "apply/fan_out.h"

#include <atomic>
#include <condition_variable>
#include <exception>
#include <memory>
#include <mutex>
#include <utility>

namespace underway::apply {
namespace {

// A late helper may hold it after Run has returned, but then finds no piece and leaves `work`
// alone.
struct Round {
  Round(size_t count, const std::function<void(size_t)>& function)
      : pieces(count), work(function), unfinished(count) {}

  void Work() {
    for (size_t piece = next++; piece < pieces; piece = next++) {
      try {
        work(piece);
      } catch (...) {
        if (!failed.exchange(true)) failure = std::current_exception();
      }
      if (--unfinished == 0) {
        const std::lock_guard lock(mutex);
        finished.notify_one();
      }
    }
  }

  const size_t pieces;
  const std::function<void(size_t)>& work;
  std::atomic<size_t> next = 0;
  std::atomic<size_t> unfinished;
  std::mutex mutex;
  std::condition_variable finished;
  std::atomic<bool> failed = false;
  std::exception_ptr failure;
};

}  // namespace

FanOut::FanOut(int threads) : threads_(threads), helpers_("apply-helper", threads - 1) {}

void FanOut::Run(size_t pieces, const std::function<void(size_t)>& work) {
  const auto round = std::make_shared<Round>(pieces, work);
  for (size_t called = 1 + helpers_.queued(); called < std::min(pieces, threads_); ++called) {
    helpers_.Post([round] { round->Work(); });
  }
  round->Work();
  std::unique_lock lock(round->mutex);
  round->finished.wait(lock, [&] { return round->unfinished == 0; });
  if (round->failed) std::rethrow_exception(std::exchange(round->failure, nullptr));
}

}  // namespace underway::apply
