#include "replica/copy/checkpoints.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/error.h"
#include "base/logging.h"
#include "replica/history_reader.h"
#include "replica/log_tail.h"
#include "replica/recovery.h"
#include "replica/space.h"
#include "replica/waits.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr std::chrono::seconds kIdleLimitWhenFull{5};
// A receiver that serves has given its copy up. This outlasts any gossip from before it began.
constexpr std::chrono::seconds kIdleLimitOnceServing{5};
constexpr std::chrono::seconds kStuckAfter{30};  // A copy that asks for nothing new.

// For how long the read of a chunk yields to requests, and past what time the chunks shrink.
struct Pace {
  std::chrono::milliseconds yielding, slow;
};
constexpr Pace kBackupPace{4s, 250ms};  // Well within the receiver's patience.
// The set has a fault less in hand until a member's copy ends, so requests must not starve it.
constexpr Pace kMemberPace{250ms, 750ms};
constexpr size_t kLeastChunkBytes = 256 << 10;
constexpr std::chrono::hours kMostEarlierUse{24};  // A record's age includes this member's outage.
constexpr uint8_t kRecordVersion = 1;
constexpr std::string_view kRecordSuffix = ".held";

// An unverified store will do, since it holds only committed state. When no member is verified,
// the first commit may depend on a copy of one.
void CheckNotInstalling(const raft::Status& status) {
  if (status.installing) Fail(Code::kNotPrimaryOrSecondary, "it is itself copying a store");
}

// No file of a checkpoint ever changes, so its inode and the time of its last write name its bytes.
Manifest::File Describe(const fs::path& file, const fs::path& checkpoint, const MemberId& self) {
  struct stat found{};
  if (stat(file.c_str(), &found) != 0) FailErrno("read " + file.string());
  const std::string name = file.lexically_relative(checkpoint);
  return {name, static_cast<uint64_t>(found.st_size),
          Checksum(fmt::format("{} {} {} {} {} {}", self, name, found.st_ino, found.st_size,
                               found.st_mtim.tv_sec, found.st_mtim.tv_nsec))};
}

bool Serves(const MemberStatus& member) {
  return member.state == State::kSecondary || member.state == State::kPrimary;
}

}  // namespace

fs::path Checkpoints::PathOf(uint64_t id) const {
  return resources_.directory.outgoing / fmt::format("{:016x}", id);
}

fs::path Checkpoints::RecordOf(uint64_t id) const { return PathOf(id) += kRecordSuffix; }

Checkpoints::Checkpoints(Resources& resources) : resources_(resources) {
  const fs::path& outgoing = resources.directory.outgoing;
  if (!fs::exists(outgoing)) return;
  const std::vector<std::string> names = log::Disk::Real().List(outgoing);
  for (const std::string& name : names) {
    if (name.ends_with(kRecordSuffix)) Load(outgoing / name);
  }
  for (const std::string& name : names) {
    const auto owns = [&](const auto& each) {
      return PathOf(each.first).stem() == fs::path(name).stem();
    };
    if (std::ranges::none_of(held_, owns)) fs::remove_all(outgoing / name);
  }
}

void Checkpoints::Load(const fs::path& record) try {
  const std::unique_ptr<log::File> file = log::Disk::Real().Open(record);
  const std::string bytes = file->Read(0, file->Size());
  Reader reader(bytes);
  if (reader.Fixed<uint8_t>() != kRecordVersion) return;
  Held held{ReadManifest(reader), MemberId(reader.Bytes())};
  const Clock::duration age = fs::file_time_type::clock::now() - fs::last_write_time(record);
  held.opened -= std::clamp<Clock::duration>(age, 0s, kMostEarlierUse);
  held_[held.manifest.id] = held;
} catch (const Error& error) {
  LogWarning("{} is dropped: {}", record.string(), error.what());
}

void Checkpoints::MakeRoom(const MemberId& receiver) {
  std::unique_lock lock(mutex_);
  for (const auto& [id, held] : held_) {
    if (receiver.empty() || held.receiver != receiver) continue;
    const uint64_t earlier = id;
    lock.unlock();
    return Close(earlier);
  }
  if (held_.size() < kMaxOpen) return;
  const auto idlest =
      std::ranges::min_element(held_, {}, [](auto& each) { return each.second.used; });
  if (Clock::now() - idlest->second.used < kIdleLimitWhenFull) {
    Fail(Code::kConflictingOperationInProgress, "{} copies are under way already", kMaxOpen);
  }
  const uint64_t id = idlest->first;
  lock.unlock();
  Close(id);
}

Checkpoints::Opened Checkpoints::Open(const MemberId& receiver, bool with_log_tail) {
  const std::lock_guard storage(resources_.storage_mutex);
  CheckNotInstalling(resources_.node.status());
  MakeRoom(receiver);
  Manifest manifest{.id = RandomNonzero() >> 1};  // It fits BSON's signed integers.
  const fs::path path = PathOf(manifest.id);
  try {
    MakeDirectory(resources_.directory.outgoing);
    manifest.position = resources_.machine.Checkpoint(path);
    if (with_log_tail) {
      const std::shared_ptr<const log::Log> log = resources_.writer.log();
      const raft::LogPoint last = log->index().last();
      manifest.position = SaveLogTail(*log, manifest.position, path / kLogTailName);
      if (!log->index().Has(last)) Fail(Code::kOperationFailed, "a leader has changed the log");
    }
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path)) {
      if (entry.is_regular_file()) {
        manifest.files.push_back(Describe(entry.path(), path, resources_.options.self));
      }
    }
    if (!receiver.empty()) {
      std::string record(1, kRecordVersion);
      PutManifest(record, manifest);
      PutBytes(record, receiver);
      log::Disk::Real().Replace(RecordOf(manifest.id), record);
    }
  } catch (const std::exception&) {
    std::error_code ignored;
    fs::remove_all(path, ignored);
    throw;
  }
  const std::lock_guard lock(mutex_);
  held_[manifest.id] = {manifest, receiver};
  return {manifest, resources_.writer.log()->index().BaseAt(manifest.position)};
}

Checkpoints::Held& Checkpoints::FindLocked(uint64_t id) {
  const auto found = held_.find(id);
  if (found == held_.end()) Fail(Code::kNoSuchKey, "the checkpoint is no longer kept");
  found->second.used = Clock::now();
  return found->second;
}

std::string Checkpoints::ReadFile(uint64_t id, size_t file, uint64_t offset) {
  std::unique_lock lock(mutex_);
  Held& held = FindLocked(id);
  const std::vector<Manifest::File>& files = held.manifest.files;
  if (file >= files.size() || offset > files[file].bytes) {
    Fail(Code::kBadValue, "the checkpoint has no byte {} in file {}", offset, file);
  }
  const fs::path path = PathOf(id) / files[file].name;
  if (std::pair(file, offset) > held.furthest) {
    held.furthest = {file, offset};
    held.advanced = held.used;
  }
  // A member asks for a file only once it has the one before, whose space can then be freed.
  const bool frees = !held.receiver.empty() && file > 0 && offset == 0;
  const fs::path fetched = frees ? PathOf(id) / files[file - 1].name : "";
  const auto [yielding, slow_after] = held.receiver.empty() ? kBackupPace : kMemberPace;
  // A slow pace makes smaller chunks, so that the peer is answered often.
  const uint64_t pace = std::max<uint64_t>(resources_.options.copy_bytes_per_second, 1 << 10);
  const size_t size = std::min({chunk_bytes_, pace / 8, files[file].bytes - offset});
  const Deadline turn = std::max(sends_.paid_until(), Clock::now());
  sends_.Take(turn, static_cast<double>(size), static_cast<double>(pace));
  lock.unlock();

  if (frees) log::Disk::Real().Remove(fetched);
  if (!resources_.threads.Sleep(turn - Clock::now())) throw ShutdownError();
  const Clock::time_point began = Clock::now();
  std::string bytes = resources_.machine.ReadCheckpoint(path, offset, size, began + yielding);
  const bool slow = Clock::now() - began > slow_after;
  lock.lock();
  chunk_bytes_ = std::clamp(slow ? chunk_bytes_ / 2 : chunk_bytes_ + kLeastChunkBytes,
                            kLeastChunkBytes, kChunkBytes);
  return bytes;
}

void Checkpoints::Recheck(uint64_t id, size_t file) {
  std::unique_lock lock(mutex_);
  const std::vector<Manifest::File>& files = FindLocked(id).manifest.files;
  if (file >= files.size()) Fail(Code::kBadValue, "the checkpoint has no file {}", file);
  const fs::path path = PathOf(id) / files[file].name;
  lock.unlock();
  resources_.machine.Recheck(path);
}

std::vector<raft::Entry> Checkpoints::ReadLog(uint64_t id, raft::LogPoint after) {
  {
    const std::lock_guard lock(mutex_);
    Held& held = FindLocked(id);
    held.spooled = after.position;
    held.spooled_at = held.used;
  }
  return ReadCommitted(after);
}

std::vector<raft::Entry> Checkpoints::ReadCommitted(raft::LogPoint after) {
  const std::shared_ptr<const log::Log> log = resources_.writer.log();
  const raft::Status status = resources_.node.status();
  CheckNotInstalling(status);
  const raft::LogIndex index = log->index();
  if (after.position < index.base().position) {
    Fail(Code::kNoSuchKey, "the log no longer holds entry {}", after.position);
  }
  if (!index.Has(after) || log != resources_.writer.log()) {
    Fail(Code::kOperationFailed, "its log does not reach entry {}", after.position);
  }
  try {
    return log->Read(after.position + 1, std::min(status.commit, status.durable), kChunkBytes);
  } catch (const Error& error) {
    if (!TrimDamaged(resources_, *log, after.position + 1, error)) resources_.options.halt(error);
    throw;
  }
}

void Checkpoints::Close(uint64_t id) {
  if (const std::lock_guard lock(mutex_); held_.erase(id) == 0) return;
  std::error_code ignored;  // A restart removes whatever is left.
  fs::remove(RecordOf(id), ignored);
  fs::remove_all(PathOf(id), ignored);
}

void Checkpoints::SetAside(std::string_view name, Term term) {
  const Manifest manifest = Open({}, /*with_log_tail=*/true).manifest;
  const fs::path backup = resources_.directory.outgoing / name;
  fs::remove_all(backup);
  MakeDirectory(backup);
  MoveDurably(PathOf(manifest.id), backup / "store");
  Close(manifest.id);
  log::Disk& disk = log::Disk::Real();
  for (const Manifest::File& file : manifest.files) disk.Open(backup / "store" / file.name)->Sync();
  disk.SyncDirectory(backup / "store" / kLogTailName);
  disk.SyncDirectory(backup / "store");
  disk.Replace(backup / kLeftOutName, DigestLogTail(backup / "store" / kLogTailName));
  resources_.directory.SetAside(backup, term);
}

void Checkpoints::Limit(uint64_t bytes) {
  std::unique_lock lock(mutex_);
  const std::map<uint64_t, Held> all = held_;
  lock.unlock();
  std::map<ino_t, std::vector<uint64_t>> linked_by;
  std::map<uint64_t, uint64_t> kept_by;
  uint64_t kept = 0;
  for (const auto& [id, held] : all) {
    for (const Manifest::File& file : held.manifest.files) {
      struct stat found{};
      if (file.name.starts_with(kLogTailName)) continue;
      if (stat((PathOf(id) / file.name).c_str(), &found) != 0) continue;
      std::vector<uint64_t>& ids = linked_by[found.st_ino];
      ids.push_back(id);
      if (ids.size() != found.st_nlink) continue;
      kept += file.bytes;
      for (const uint64_t each : ids) kept_by[each] += file.bytes;
    }
  }
  if (kept <= bytes) return;
  // The one that keeps most goes first, and of equals a backup.
  const auto [id, its_bytes] = *std::ranges::max_element(kept_by, {}, [&](const auto& each) {
    return std::pair(each.second, all.at(each.first).receiver.empty());
  });
  const MemberId& receiver = all.at(id).receiver;
  LogWarning("the disk is nearly full, so {} is given up: it keeps {} MiB of old files",
             receiver.empty() ? "a backup" : "the copy to " + receiver, its_bytes >> 20);
  lock.lock();
  if (!receiver.empty()) ++given_up_[receiver];
  lock.unlock();
  Close(id);
  Limit(bytes);
}

bool Checkpoints::NeedsStandstill(std::span<const MemberStatus> members, uint64_t room) {
  const std::lock_guard lock(mutex_);
  std::erase_if(given_up_, [&](const auto& each) {
    const auto member = std::ranges::find(members, each.first, &MemberStatus::id);
    return member == members.end() || !IsWorthAStandstill(*member);
  });
  return std::ranges::any_of(held_, [&](const auto& each) {
    const auto count = given_up_.find(each.second.receiver);
    const std::vector<Manifest::File>& files = each.second.manifest.files;
    uint64_t left = 0;
    for (size_t i = each.second.furthest.first; i < files.size(); ++i) left += files[i].bytes;
    return left > room && count != given_up_.end() && count->second >= kMaxGivenUp &&
           Clock::now() - each.second.advanced < kStuckAfter;
  });
}

Position Checkpoints::Tidy(std::span<const MemberStatus> members) {
  Position needed = kMaxPosition;
  std::vector<uint64_t> idle;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, held] : held_) {
      const bool backup = held.receiver.empty();
      const auto receiver = std::ranges::find(members, held.receiver, &MemberStatus::id);
      const bool serves = receiver != members.end() && Serves(*receiver);
      const Clock::duration limit = backup   ? kIdleLimit
                                    : serves ? kIdleLimitOnceServing
                                             : kMemberIdleLimit + (held.used - held.opened);
      if (Clock::now() - held.used > limit) idle.push_back(id);
      if (!backup && Clock::now() - held.spooled_at < kIdleLimit) {
        needed = std::min(needed, held.spooled);
      }
    }
  }
  for (const uint64_t id : idle) Close(id);
  return needed;
}

}  // namespace underway::replica
