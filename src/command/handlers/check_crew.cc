#include "command/handlers/check_crew.h"

#include <algorithm>
#include <exception>
#include <map>
#include <mutex>
#include <thread>

#include "member/member.h"
#include "runtime/scheduler.h"
#include "runtime/workers.h"
#include "store/store.h"

namespace underway::command {
namespace {

constexpr int64_t kEntriesPerDocument = 8;  // So many take about as long to check.
constexpr int64_t kLeastSharedBytes = 32 << 20;
constexpr int kLeastWorkers = 4;  // Each waits for its own reads.
constexpr int kMostWorkers = 16;
constexpr size_t kPiecesPerWorker = 4;
constexpr int64_t kEntriesPerYield = 16 * kEntriesPerDocument;
constexpr auto kLongestNap = std::chrono::milliseconds(50);
constexpr auto kShortestNap = std::chrono::milliseconds(2);

std::mutex crews_mutex;  // Guards `crews`.
std::map<const Call*, const CheckCrew*> crews;

store::Pace PaceBy(const auto& pass) {
  return {[&pass] { pass(kEntriesPerDocument); }, [&pass] { pass(1); }};
}

}  // namespace

CheckCrew::CheckCrew(Call& call, const store::CollectionView& collection, int64_t entries)
    : call_(call),
      rate_(call.arguments().Count("docsPerSecond").value_or(0)),
      workers_(rate_ != 0 || collection.bytes() < kLeastSharedBytes
                   ? 0
                   : std::clamp(call.member().store().scheduler().machine().threads(),
                                kLeastWorkers, kMostWorkers)),
      total_(collection.count() * kEntriesPerDocument + entries) {
  const std::lock_guard lock(crews_mutex);
  crews[&call] = this;
}

CheckCrew::~CheckCrew() {
  const std::lock_guard lock(crews_mutex);
  crews.erase(&call_);
}

store::Crew CheckCrew::crew() {
  if (workers_ == 0) return {1, std::bind_front(&CheckCrew::RunHere, this)};
  return {workers_ * kPiecesPerWorker, std::bind_front(&CheckCrew::RunWorkers, this)};
}

void CheckCrew::RunHere(const store::Crew::Work& work) {
  Operation& op = call_.op();
  const auto pass = [&](int64_t entries) {
    op.Tick();
    const auto documents = static_cast<double>(done_ += entries) / kEntriesPerDocument;
    if (rate_ == 0) return;
    const runtime::Seconds due(documents / static_cast<double>(rate_));
    while (due - (Clock::now() - began_) > kShortestNap) {
      std::this_thread::sleep_for(
          std::min<runtime::Seconds>(due - (Clock::now() - began_), kLongestNap));
      op.Check();
    }
  };
  work(PaceBy(pass));
}

void CheckCrew::RunWorkers(const store::Crew::Work& work) {
  const Operation& op = call_.op();
  std::atomic<bool> failed = false;
  std::exception_ptr failure;  // Written by the worker that sets `failed`.
  const auto worker = [&](size_t /*number*/) {
    int64_t unreported = 0;
    const auto pass = [&](int64_t entries) {
      unreported += entries;
      if (unreported < kEntriesPerYield) return;
      done_ += std::exchange(unreported, 0);
      runtime::Yield();
      op.Check();
      if (failed) Fail(Code::kInterrupted, "another worker has failed");
    };
    try {
      work(PaceBy(pass));
    } catch (...) {
      if (!failed.exchange(true)) failure = std::current_exception();
    }
  };
  runtime::RunWorkers(call_.member().store().scheduler(),
                      {.cancelled = [&] { return failed || op.killed(); }}, workers_, worker);
  if (failure) std::rethrow_exception(failure);
}

void CheckCrew::Describe(const Call& call, bson::Builder& out) {
  const std::lock_guard lock(crews_mutex);
  const auto found = crews.find(&call);
  if (found == crews.end()) return;
  const CheckCrew& crew = *found->second;
  out.Open("progress").Add("done", std::min(crew.done_.load(), crew.total_) / kEntriesPerDocument);
  out.Add("total", crew.total_ / kEntriesPerDocument).Close();
}

}  // namespace underway::command
