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
#include "log/mark.h"
#include "log/scan.h"
#include "member/directory_lock.h"
#include "replica/directory.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;

// Damage that comes straight back must not make the process spin.
constexpr std::chrono::seconds kLeastLifetime{2};
const Clock::time_point kStarted = Clock::now();
std::atomic<bool> stopping = false;

bool IsDamage(const std::exception& fault) {
  const auto* error = dynamic_cast<const Error*>(&fault);
  return error != nullptr && error->code() == Code::kDataCorruptionDetected;
}

// Returns only if it fails, or the member is meant to stop.
void StartAgain() {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string each; std::getline(command_line, each, '\0');) arguments.push_back(each);
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& each : arguments) pointers.push_back(each.data());
  pointers.push_back(nullptr);
  std::error_code error;
  const fs::path binary = fs::read_symlink("/proc/self/exe", error);
  std::this_thread::sleep_until(kStarted + kLeastLifetime);
  if (stopping) return;
  close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  execv(binary.c_str(), pointers.data());
}

// Inside the store's directory, so that it is set aside with it.
fs::path DamageNote(const Options& options) { return StorePath(options.directory) / "DAMAGED"; }

// A set that was shrunk or forced to one member may still have a longer `--members`.
bool LogNamesNoOther(const replica::Directory& directory, const MemberId& self) {
  if (!fs::exists(directory.log)) return false;
  const log::Scanned scanned =
      log::Scan(log::Disk::Real(), directory.log, kMaxPosition, /*from_device=*/true);
  const raft::Config& config = scanned.contents.index.config();
  return config.members.size() == 1 && config.Find(self) != nullptr;
}

void OnStoreFault(const Options& options, bool alone, const Error& fault) {
  if (IsDamage(fault)) {
    if (alone || options.members.size() == 1) {
      static std::once_flag said;
      std::call_once(said, [&] {
        LogError("{}. This is the only copy, so the member serves what it can", fault.what());
      });
      return;
    }
    std::ofstream(DamageNote(options)) << fault.what();
  }
  Halt(fault);
}

}  // namespace

fs::path StorePath(const fs::path& directory) { return directory / "store"; }

void NoteStopping() { stopping = true; }

void Halt(const std::exception& fault) {
  static std::mutex first_fault;
  first_fault.lock();
  if (IsDamage(fault)) {
    LogError("starting again to repair damage: {}", fault.what());
    StartAgain();
  }
  LogError("stopping: {}. Start this member again once the cause is gone", fault.what());
  _exit(1);
}

std::unique_ptr<store::Store> OpenStore(const Options& options, const std::atomic<bool>& alone) {
  const auto open = [&] {
    return std::make_unique<store::Store>(store::Options{
        .directory = StorePath(options.directory),
        .cache_bytes = options.cache_bytes,
        .threads = options.threads,
        .scheduler = std::make_shared<runtime::Scheduler>(
            [directory = options.directory] { return runtime::Machine::Read(directory); }),
        .on_fault = [options, &alone](const Error& fault) {
          OnStoreFault(options, alone, fault);
        }});
  };
  std::string damage;
  try {
    if (!fs::exists(DamageNote(options))) return open();
    damage = ReadSmallFile(DamageNote(options), 1 << 16);
  } catch (const Error& error) {
    if (!IsDamage(error)) throw;
    damage = error.what();
  }
  // The set must verify this member anew, which also withdraws its votes for indexes.
  log::Mark(log::Mark::PathFor(options.self)).Remove();
  const replica::Directory directory(options.directory);
  if (options.members.size() == 1 || LogNamesNoOther(directory, options.self)) {
    Fail(Code::kDataCorruptionDetected,
         "the store is damaged and no other member has a copy, so restore a backup: {}", damage);
  }
  LogError("the store is damaged: {}. It is moved to {}, and this member will catch up", damage,
           directory.damaged.string());
  directory.SetAside(StorePath(options.directory));
  return open();
}

}  // namespace underway::member
