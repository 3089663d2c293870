#include "member/faults.h"

#include <linux/close_range.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <mutex>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/logging.h"
#include "base/pool.h"
#include "job/migration/in_place.h"
#include "log/mark.h"
#include "log/scan.h"
#include "member/directory_lock.h"
#include "replica/directory.h"
#include "runtime/scheduler.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;

// A fault that comes straight back must not make the process spin.
constexpr std::chrono::milliseconds kLeastLifetime{2000};
constexpr std::chrono::milliseconds kLeastLifetimeWithoutRoom{400};
const Clock::time_point kStarted = Clock::now();
std::atomic<bool> stopping = false;

// Returns only if it fails, or the member is meant to stop.
void StartAgain(std::chrono::milliseconds least_lifetime) {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string each; std::getline(command_line, each, '\0');) arguments.push_back(each);
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& each : arguments) pointers.push_back(each.data());
  pointers.push_back(nullptr);
  std::error_code error;
  const fs::path binary = fs::read_symlink("/proc/self/exe", error);
  std::this_thread::sleep_until(kStarted + least_lifetime);
  if (stopping) return;
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  NameThread("restart");  // The program would keep this thread's cores.
  execv(binary.c_str(), pointers.data());
}

// Inside the store's directory, so that it is set aside with it.
fs::path DamageNote(const Options& options) { return StorePath(options.directory) / "DAMAGED"; }

raft::LogIndex ReadLogIndex(const replica::Directory& directory) {
  if (!fs::exists(directory.log)) return {};
  return log::Scan(log::Disk::Real(), directory.log, kMaxPosition, /*from_device=*/true)
      .contents.index;
}

// `--members` may be from before the set shrank or grew.
bool IsAlone(const Options& options, const raft::Config& config) {
  if (!config.founded()) return options.members.size() == 1;
  return config.members.size() == 1 && config.Find(options.self) != nullptr;
}

}  // namespace

bool IsDamage(const std::exception& fault) {
  const auto* error = dynamic_cast<const Error*>(&fault);
  return error != nullptr && error->code() == Code::kDataCorruptionDetected;
}

bool IsLackOfRoom(const std::exception& fault) {
  const auto* error = dynamic_cast<const Error*>(&fault);
  return error != nullptr && error->code() == Code::kOutOfDiskSpace;
}

fs::path StorePath(const fs::path& directory) { return replica::Directory(directory).store; }

void NoteStopping() { stopping = true; }

bool IsStopping() { return stopping; }

bool HasOnlyCopy(const Options& options) {
  return IsAlone(options, ReadLogIndex(replica::Directory(options.directory)).config());
}

void NoteDamage(const Options& options, const Error& damage) {
  std::ofstream(DamageNote(options)) << damage.what();
}

void Halt(const std::exception& fault) {
  static std::mutex first_fault;
  first_fault.lock();
  if ((IsDamage(fault) || IsLackOfRoom(fault)) && !stopping) {
    LogError("starting again {}: {}",
             IsDamage(fault) ? "to repair damage" : "until the disk has room", fault.what());
    StartAgain(IsDamage(fault) ? kLeastLifetime : kLeastLifetimeWithoutRoom);
  }
  LogError("stopping: {}. Start this member again once the cause is gone", fault.what());
  _exit(1);
}

std::unique_ptr<store::Store> OpenStore(const Options& options, Repair& repair) {
  if (fs::exists(DamageNote(options)) && HasOnlyCopy(options)) fs::remove(DamageNote(options));
  const auto open = [&] {
    auto store = std::make_unique<store::Store>(
        store::Options{.directory = StorePath(options.directory),
                       .cache_bytes = options.cache_bytes,
                       .threads = options.threads,
                       .scheduler = std::make_shared<runtime::Scheduler>(
                           [directory = replica::Directory(options.directory).shelf] {
                             return runtime::Machine::Read(directory);
                           }),
                       .on_fault = [&repair](const Error& fault) { repair.OnStoreFault(fault); },
                       .reserve_file = replica::Directory(options.directory).shelf / "RESERVE"});
    job::FinishMigrationsInPlace(
        *store, {.memory_bytes = options.job_memory_bytes, .threads = options.threads});
    return store;
  };
  const replica::Directory directory(options.directory);
  std::string damage;
  try {
    if (!fs::exists(DamageNote(options))) return open();
    damage = ReadSmallFile(DamageNote(options), 1 << 16);
  } catch (const Error& error) {
    if (!IsDamage(error)) throw;
    damage = error.what();
  }
  const raft::LogIndex log = ReadLogIndex(directory);
  if (IsAlone(options, log.config())) {
    Fail(Code::kDataCorruptionDetected,
         "the store is damaged and no other member has a copy, so restore a backup: {}", damage);
  }
  // The set must verify this member anew, which also withdraws its votes for indexes.
  log::Mark(log::Mark::PathFor(options.self)).Remove();
  LogError("the store is damaged: {}. It is moved to {}, and this member will catch up", damage,
           directory.damaged.string());
  directory.SetAside(StorePath(options.directory), log.last().term);
  repair.OnStoreReplaced();
  return open();
}

}  // namespace underway::member
