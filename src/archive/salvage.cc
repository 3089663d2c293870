#include "archive/salvage.h"

#include <thread>

#include "archive/source.h"
#include "base/logging.h"
#include "log/disk.h"
#include "store/files/check.h"

namespace underway::archive {
namespace {

namespace fs = std::filesystem;

// A leader that has just heard of its damage may hand over.
constexpr std::chrono::seconds kLeaderPatience{30};
constexpr std::chrono::milliseconds kRetryPause{100};

std::vector<raft::Entry> ReadLeadersLog(client::Client& client, Point after) {
  SetGuard any_set("");  // The history id names the set too.
  for (const Deadline until = Clock::now() + kLeaderPatience;;) {
    try {
      Batch batch = Source(client.topology(), any_set, client.Leader(), {}).ReadAfter(after);
      if (!batch.entries.empty() || Clock::now() > until) return std::move(batch.entries);
    } catch (const Error& error) {
      if (!client::MayRetry(error) || Clock::now() > until) throw;
    }
    std::this_thread::sleep_for(kRetryPause);
  }
}

}  // namespace

member::SalvageInput OpenCopies(client::Client& client, const std::vector<fs::path>& copies) {
  member::SalvageInput input{.read_after = [&client](Position position, const History& history) {
    return ReadLeadersLog(client, {history.id, position});
  }};
  for (const fs::path& copy : copies) {
    try {
      input.stores.push_back(std::make_unique<store::DamagedStore>(copy));
      input.end = std::max(input.end, input.stores.back()->records().position);
    } catch (const Error& error) {
      if (error.code() != Code::kDataCorruptionDetected) throw;
      LogWarning("{} is left out: {}", copy.string(), error.what());
    }
  }
  return input;
}

std::vector<SavedFile> SealCheckpoint(const fs::path& checkpoint) {
  log::Disk& disk = log::Disk::Real();
  std::vector<SavedFile> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(checkpoint)) {
    if (entry.is_directory()) {
      disk.SyncDirectory(entry);
      continue;
    }
    disk.Open(entry)->Sync();
    store::CheckFile(entry);
    files.push_back(Measure(entry));
    files.back().name = entry.path().lexically_relative(checkpoint);
  }
  disk.SyncDirectory(checkpoint);
  store::CheckCheckpoint(checkpoint);
  return files;
}

}  // namespace underway::archive
