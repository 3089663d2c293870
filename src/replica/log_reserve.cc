#include "replica/log_reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "raft/options.h"

namespace underway::replica {
namespace {

// The last batch that runs ahead may pass the limit.
constexpr uint64_t kBytes = 2 * raft::Limits{}.unsynced_apply_bytes;
constexpr uint64_t kStartBytes = 4 << 20;
constexpr uint64_t kUnreservedBytes = 64 << 10;    // For votes, and the entry that opens a term.
constexpr const char* kStartName = "start.spare";  // No copy of the log takes a spare along.

}  // namespace

void LogReserve::Replenish() {
  if (AllowsApplyAhead()) return;
  std::error_code failure;
  if (std::filesystem::space(directory_, failure).available < 2 * kBytes || failure) return;
  const int file = open(directory_.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600);
  if (file < 0) return;
  if (fallocate(file, 0, 0, kBytes) == 0) {
    file_ = file;
  } else {
    close(file);
  }
}

bool LogReserve::Release() {
  const int file = file_.exchange(-1);
  return file >= 0 && close(file) == 0;
}

uint64_t LogReserve::bytes() const { return file_ >= 0 ? kBytes : 0; }

void ReleaseRoomToStart(const std::filesystem::path& log) {
  std::filesystem::remove(log / kStartName);
}

void KeepRoomToStart(const std::filesystem::path& log) {
  const uint64_t available = std::filesystem::space(log).available;
  if (available <= kUnreservedBytes) return;
  const int file = open((log / kStartName).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  if (file < 0) return;
  const auto bytes = static_cast<off_t>(std::min(kStartBytes, available - kUnreservedBytes));
  std::ignore = fallocate(file, 0, 0, bytes);  // Some file systems cannot.
  close(file);
}

}  // namespace underway::replica
