#include "replica/apply_thread.h"

#include "base/error.h"
#include "base/pool.h"
#include "runtime/disk_ledger.h"
#include "runtime/time_slice.h"

namespace underway::replica {
namespace {

// Waiting readers and writers hear of progress, and jobs get a step in, after each batch.
constexpr size_t kBatchEntries = 2048;
constexpr size_t kBatchBytes = 4 << 20;
constexpr std::chrono::milliseconds kRoomPollInterval{10};

// A configuration ends its batch: it may raise the time base of the entries after it.
size_t BatchLength(std::span<const raft::Entry> entries) {
  const size_t most = std::min(entries.size(), kBatchEntries);
  size_t count = 0;
  for (size_t bytes = 0; count < most && bytes < kBatchBytes;) {
    const raft::Entry& entry = entries[count++];
    if (entry.kind == raft::EntryKind::kConfig) break;
    bytes += entry.payload.size();
  }
  return count;
}

}  // namespace

size_t ApplyEntries(std::span<const raft::Entry> entries, History& history, StateMachine& machine,
                    const StateMachine::HasRoom& has_room) {
  std::vector<Committed> batch;
  std::vector<std::unique_ptr<MemberId>> verified;
  batch.reserve(entries.size());
  for (const raft::Entry& entry : entries) {
    const History own = raft::HistoryOf(entry, batch.empty() ? history : batch.back().history);
    Committed& committed =
        batch.emplace_back(Committed{.position = entry.position, .history = own});
    switch (entry.kind) {
      case raft::EntryKind::kData:
        committed.payload = entry.payload.bytes();
        break;
      case raft::EntryKind::kVerify:
        committed.verified = *verified.emplace_back(
            std::make_unique<MemberId>(raft::DecodeVerify(entry.payload.bytes()).member));
        break;
      case raft::EntryKind::kNoop:
      case raft::EntryKind::kConfig:
        break;
      default:
        Fail(Code::kUnsupportedFormat, "log entry {} is newer than this binary", entry.position);
    }
  }
  const size_t count = machine.ApplyWhile(batch, has_room);
  if (count != 0) history = batch[count - 1].history;
  return count;
}

ApplyThread::ApplyThread(StateMachine& machine, const History& history, Listener listener)
    : machine_(machine),
      history_(history),
      listener_(std::move(listener)),
      thread_([this] { Work(); }) {}

void ApplyThread::Submit(std::vector<raft::Entry>& entries) {
  {
    const std::lock_guard lock(mutex_);
    if (queued_.empty()) queued_since_ = Clock::now();
    std::ranges::move(entries, std::back_inserter(queued_));
  }
  entries.clear();
  wake_.notify_one();
}

bool ApplyThread::Run(std::function<void()> task) {
  std::future<bool> done;
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return false;
    task_ = std::move(task);
    task_done_ = {};
    done = task_done_.get_future();
  }
  wake_.notify_one();
  return done.get();
}

Clock::duration ApplyThread::Lag() const {
  const std::lock_guard lock(mutex_);
  const Deadline oldest = std::min(queued_since_, applying_since_);
  return oldest == kNoDeadline ? Clock::duration::zero() : Clock::now() - oldest;
}

void ApplyThread::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void ApplyThread::Work() {
  NameThread("apply");
  runtime::UseShortTimeSlices();
  std::vector<raft::Entry> entries;
  try {
    while (true) {
      std::unique_lock lock(mutex_);
      applying_since_ = kNoDeadline;
      wake_.wait(lock, [this] { return stopping_ || !queued_.empty() || task_; });
      if (stopping_) break;
      entries.swap(queued_);
      applying_since_ = std::exchange(queued_since_, kNoDeadline);
      lock.unlock();
      if (entries.empty()) {
        task_();
        lock.lock();
        task_ = nullptr;
        task_done_.set_value(true);
      } else {
        Apply(entries);
        entries.clear();
      }
    }
  } catch (const std::exception& error) {
    listener_.failed(error);
  }
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  if (std::exchange(task_, nullptr)) task_done_.set_value(false);
}

// A flush cannot be given up, so nothing may enter the memtables that would not fit on the disk.
bool ApplyThread::HasRoom(uint64_t bytes) {
  if (bytes == 0) return listener_.has_room();
  runtime::DiskLedger& ledger = machine_.ledger();
  const bool fits =
      ledger.Room(runtime::Claim::kFlushes) >= ledger.need(runtime::Claim::kFlushes) + bytes;
  ledger.SetNeed(runtime::Claim::kWrites, fits ? 0 : bytes);
  return fits;
}

void ApplyThread::Apply(std::span<const raft::Entry> entries) {
  const auto has_room = [this](uint64_t bytes) { return HasRoom(bytes); };
  while (!entries.empty() && !stopping_) {
    const auto batch = entries.first(BatchLength(entries));
    const bool begins = has_room(0) && listener_.may_reach(batch.back().position);
    const size_t count = begins ? ApplyEntries(batch, history_, machine_, has_room) : 0;
    if (count == 0) {
      std::this_thread::sleep_for(kRoomPollInterval);
      continue;
    }
    // The entry that wanted room may have shrunk since, to a step that never asks.
    machine_.ledger().SetNeed(runtime::Claim::kWrites, 0);
    machine_.ledger().Grow();  // After a kill, the disk may be full by the next start.
    listener_.applied(entries.first(count));
    entries = entries.subspan(count);
  }
}

}  // namespace underway::replica
