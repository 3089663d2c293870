#include "replica/log_reserve.h"

#include <fcntl.h>
#include <unistd.h>

#include "raft/options.h"

namespace underway::replica {
namespace {

// The last batch that runs ahead may pass the limit.
constexpr uint64_t kBytes = 2 * raft::Limits{}.unsynced_apply_bytes;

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

}  // namespace underway::replica
