#include "watch/streams.h"

#include "apply/applier.h"
#include "base/metrics.h"
#include "member/member.h"

namespace underway::watch {
namespace {

// Nothing else tells of a request that was killed.
constexpr auto kLongestSleep = std::chrono::milliseconds(100);
// The watcher rests for longer than it worked, so that many streams take only a share of a core.
constexpr int kRestPerWork = 4;
constexpr Clock::duration kLongestRest = std::chrono::milliseconds(3);

metrics::Counter events_given("underway_stream_events_total", "Events given to change streams.");

}  // namespace

Streams::Streams(member::Member& member)
    : member_(member), cache_(std::make_shared<ChunkCache>(member.replica())) {
  member.applier().OnEntries([cache = cache_, waiting = waiting_](auto entries) {
    if (entries.empty()) cache->OnStoreReplaced();
    if (entries.empty() || cache->OnApplied(entries)) waiting->Stir();
  });
}

void Streams::Waiting::Stir() {
  const std::lock_guard lock(mutex);
  if (!std::exchange(stirred, true)) changed.notify_one();
}

std::shared_ptr<Stream> Streams::Open(Spec spec) {
  return std::make_shared<Stream>(member_, cache_, std::move(spec));
}

void Streams::Run(std::shared_ptr<Fetch> fetch) {
  const std::shared_ptr<Stream> stream = fetch->stream.lock();
  Pool& pool = stream && stream->ReadsHistory() ? history_fillers_ : fillers_;
  pool.Post([this, fetch = std::move(fetch)] { Fill(fetch); });
}

void Streams::Stop() {
  stopping_ = true;
  waiting_->Stir();
  watcher_.Stop();
  fillers_.Stop();
  history_fillers_.Stop();
}

void Streams::Fill(const std::shared_ptr<Fetch>& fetch) {
  const auto end = [&](std::optional<Error> error) {
    std::exchange(fetch->done, nullptr)(std::move(error));
  };
  const Batch& batch = fetch->batch;
  bool more = false;
  try {
    if (stopping_) Fail(Code::kShutdownInProgress, "the member is shutting down");
    fetch->op->Check();
    const Operation::Scope scope(*fetch->op);
    fetch->batch.lean = fetch->lacks_room();
    fetch->batch.awaits_room = false;
    const std::shared_ptr<Stream> stream = fetch->stream.lock();
    if (!stream) Fail(Code::kInterrupted, "the request has been answered");
    more = stream->Fill(fetch->batch, *fetch->op);
  } catch (const Error& error) {
    return end(error);
  } catch (const std::exception& unexpected) {
    return end(Error(Code::kInternalError, unexpected.what()));
  }
  if (batch.count > 0 || batch.last || Clock::now() >= fetch->until) {
    events_given.Add(batch.count);
    return end(std::nullopt);
  }
  if (more) return Run(fetch);
  std::unique_lock lock(waiting_->mutex);
  waiting_->added.push_back(fetch);
  const bool watched = std::exchange(waiting_->watched, true);
  lock.unlock();
  watched ? waiting_->Stir() : watcher_.Post([this] { Watch(); });
}

void Streams::Watch() {
  std::vector<std::shared_ptr<Fetch>> fetches;
  std::unique_lock lock(waiting_->mutex);
  while (!fetches.empty() || !waiting_->added.empty()) {
    std::ranges::move(std::exchange(waiting_->added, {}), std::back_inserter(fetches));
    waiting_->stirred = false;
    lock.unlock();
    const Clock::time_point began = Clock::now();
    Deadline next = began + kLongestSleep;
    std::erase_if(fetches, [&](const std::shared_ptr<Fetch>& fetch) {
      const bool due = IsDue(*fetch, began);
      if (due) Run(fetch);
      if (!due) next = std::min(next, fetch->until);
      return due;
    });
    if (!fetches.empty()) {
      std::this_thread::sleep_for(std::min(kLongestRest, kRestPerWork * (Clock::now() - began)));
    }
    lock.lock();
    waiting_->changed.wait_until(lock, next, [&] { return waiting_->stirred || fetches.empty(); });
  }
  waiting_->watched = false;
}

bool Streams::IsDue(Fetch& fetch, Clock::time_point now) const try {
  const std::shared_ptr<Stream> stream = fetch.stream.lock();
  if (!stream || stopping_ || now >= fetch.until || fetch.op->killed()) return true;
  return fetch.batch.awaits_room ? !fetch.lacks_room() : stream->HasWork();
} catch (const Error&) {
  return true;  // Fill meets it again.
}

}  // namespace underway::watch
