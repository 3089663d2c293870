#include "log/writer.h"

#include "base/error.h"
#include "base/logging.h"
#include "base/metrics.h"
#include "base/pool.h"
#include "runtime/time_slice.h"

namespace underway::log {
namespace {

constexpr std::chrono::milliseconds kFullDiskRetry{250};
constexpr std::chrono::milliseconds kMostCompressTime{100};

}  // namespace

Writer::Writer(std::shared_ptr<Log> log, Mark& mark, Listener listener)
    : mark_(mark), listener_(std::move(listener)), log_(std::move(log)) {
  mark_.Advance(log_->sequence());
  thread_ = std::thread([this] { Work(); });
}

void Writer::Submit(raft::Write write) {
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    writes_.push_back(std::move(write));
  }
  wake_.notify_one();
}

bool Writer::Change(std::function<void(std::shared_ptr<Log>&)> change) {
  return Await({.change = std::move(change)});
}

void Writer::Discard(const std::filesystem::path& file) {
  MakeRoom([&](Log& log) {
    try {
      std::error_code missing;  // A log that was set aside may have another link to it.
      if (std::filesystem::hard_link_count(file, missing) == 1) log.Recycle(file);
    } catch (const Error& error) {
      LogWarning("{}", error.what());
    }
  });
  std::error_code ignored;  // The next start removes what is left.
  std::filesystem::remove(file, ignored);
}

bool Writer::MakeRoom(const std::function<void(Log&)>& change) {
  return Await({.change = [&](std::shared_ptr<Log>& log) { change(*log); }, .makes_room = true});
}

bool Writer::Await(Task task) {
  std::future<bool> done;
  {
    const std::lock_guard lock(mutex_);
    if (stopping_) return false;
    done = tasks_.emplace_back(std::move(task)).done.get_future();
  }
  wake_.notify_one();
  return done.get();
}

std::shared_ptr<const Log> Writer::log() const {
  const std::lock_guard lock(mutex_);
  return log_;
}

void Writer::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_one();
  if (thread_.joinable()) thread_.join();
}

void Writer::Work() {
  NameThread("log");
  runtime::UseShortTimeSlices();
  std::vector<raft::Write> writes;
  try {
    while (true) {
      {
        std::unique_lock lock(mutex_);
        wake_.wait(lock, [this] { return stopping_ || !writes_.empty() || !tasks_.empty(); });
        if (stopping_ && writes_.empty()) break;
        writes.swap(writes_);
        if (!stopping_) due_.splice(due_.end(), tasks_);
      }
      if (!writes.empty() && !Commit(writes)) break;
      writes.clear();
      for (; !due_.empty(); due_.pop_front()) Run(due_.front());
    }
  } catch (const std::exception& error) {
    mark_.Withdraw();
    listener_.failed(error);
  }
  const std::lock_guard lock(mutex_);
  stopping_ = true;
  for (Task& task : std::exchange(due_, {})) task.done.set_value(false);
  for (Task& task : std::exchange(tasks_, {})) task.done.set_value(false);
}

bool Writer::Commit(const std::vector<raft::Write>& writes) {
  while (true) {
    const auto start = Clock::now();
    try {
      const Log::Times times = log_->Commit(writes, compress_time_);
      compress_time_ = std::min<Clock::duration>(compress_time_ + times.delay - times.compressing,
                                                 kMostCompressTime);
      metrics::log_sync_time.Record(Clock::now() - start);
      break;
    } catch (const Error& error) {
      if (error.code() != Code::kOutOfDiskSpace) throw;
      if (listener_.make_room()) continue;
      if (!disk_full_.exchange(true)) {
        LogError("{}. This member acknowledges nothing until there is room", error.what());
      }
    }
    RunTasksThatMakeRoom();
    std::unique_lock lock(mutex_);
    if (wake_.wait_for(lock, kFullDiskRetry, [this] { return stopping_; })) return false;
  }
  if (disk_full_.exchange(false)) LogInfo("the disk has room again");
  mark_.Advance(log_->sequence());
  listener_.persisted(writes.back().id);
  return true;
}

void Writer::RunTasksThatMakeRoom() {
  {
    const std::lock_guard lock(mutex_);
    for (auto task = tasks_.begin(); task != tasks_.end();) {
      if (const auto each = task++; each->makes_room) due_.splice(due_.end(), tasks_, each);
    }
  }
  for (auto task = due_.begin(); task != due_.end();) {
    if (task->makes_room) Run(*task);
    task = task->makes_room ? due_.erase(task) : std::next(task);
  }
  log_->RemoveSpares();  // The segment that must grow cannot use them.
}

void Writer::Run(Task& task) {
  std::shared_ptr<Log> log = log_;
  task.change(log);
  mark_.Advance(log->sequence());
  {
    const std::lock_guard lock(mutex_);
    log_.swap(log);
  }
  task.done.set_value(true);
}

}  // namespace underway::log
