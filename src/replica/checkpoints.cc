#include "replica/checkpoints.h"

#include <algorithm>
#include <limits>

#include "base/error.h"
#include "replica/recovery.h"
#include "replica/waits.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kIdleLimitWhenFull{5};

// An unverified store will do, since it holds only committed state. When no member is verified,
// the first commit may depend on a copy of one.
void CheckNotInstalling(SharedNode& node) {
  if (node.status().installing) Fail(Code::kNotPrimaryOrSecondary, "it is itself copying a store");
}

}  // namespace

fs::path Checkpoints::PathOf(uint64_t id) const {
  return context_.directory.outgoing / fmt::format("{:016x}", id);
}

void Checkpoints::MakeRoom() {
  std::unique_lock lock(mutex_);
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

Checkpoints::Opened Checkpoints::Open() {
  const std::lock_guard storage(context_.storage_mutex);
  CheckNotInstalling(context_.node);
  MakeRoom();
  Manifest manifest{.id = RandomNonzero() >> 1};  // It fits BSON's signed integers.
  const fs::path path = PathOf(manifest.id);
  try {
    MakeDirectory(context_.directory.outgoing);
    manifest.position = context_.machine.Checkpoint(path);
    for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path)) {
      if (entry.is_regular_file()) {
        manifest.files.push_back({entry.path().lexically_relative(path), entry.file_size()});
      }
    }
  } catch (const std::exception&) {
    std::error_code ignored;
    fs::remove_all(path, ignored);
    throw;
  }
  const std::lock_guard lock(mutex_);
  held_[manifest.id] = {manifest, manifest.position, Clock::now()};
  return {manifest, context_.writer.log()->index().BaseAt(manifest.position)};
}

Checkpoints::Held& Checkpoints::FindLocked(uint64_t id) {
  const auto found = held_.find(id);
  if (found == held_.end()) Fail(Code::kNoSuchKey, "the checkpoint is no longer kept");
  found->second.used = Clock::now();
  return found->second;
}

std::string Checkpoints::ReadFile(uint64_t id, size_t file, uint64_t offset) {
  std::unique_lock lock(mutex_);
  const std::vector<Manifest::File>& files = FindLocked(id).manifest.files;
  if (file >= files.size() || offset > files[file].bytes) {
    Fail(Code::kBadValue, "the checkpoint has no byte {} in file {}", offset, file);
  }
  const fs::path path = PathOf(id) / files[file].name;
  // A slow pace makes smaller chunks, so that the log is spooled and the peer answered often.
  const uint64_t pace = std::max<uint64_t>(context_.options.copy_bytes_per_second, 1 << 10);
  const size_t size = std::min({kChunkBytes, pace / 8, files[file].bytes - offset});
  const Clock::time_point turn = std::max(next_send_, Clock::now());
  next_send_ = turn + std::chrono::microseconds(size * 1'000'000 / pace);
  lock.unlock();

  if (!context_.crew.Sleep(turn - Clock::now())) throw ShutdownError();
  std::string bytes = log::Disk::Real().Open(path)->Read(offset, size);
  if (bytes.size() != size) Fail(Code::kNoSuchKey, "{} is shorter than it was", path.string());
  return bytes;
}

std::vector<raft::Entry> Checkpoints::ReadLog(uint64_t id, raft::LogPoint after) {
  {
    const std::lock_guard lock(mutex_);
    FindLocked(id).spooled = after.position;
  }
  const std::shared_ptr<const log::Log> log = context_.writer.log();
  const Position applied = context_.machine.AppliedPosition();
  CheckNotInstalling(context_.node);
  if (!log->index().Has(after) || log != context_.writer.log()) {
    Fail(Code::kNoSuchKey, "the log no longer holds entry {}", after.position);
  }
  try {
    return log->Read(after.position + 1, applied, kChunkBytes);
  } catch (const Error& error) {
    context_.options.halt(error);
    throw;
  }
}

void Checkpoints::Close(uint64_t id) {
  if (const std::lock_guard lock(mutex_); held_.erase(id) == 0) return;
  std::error_code ignored;  // A restart removes whatever is left.
  fs::remove_all(PathOf(id), ignored);
}

Position Checkpoints::Tidy() {
  Position needed = std::numeric_limits<Position>::max();
  std::vector<uint64_t> idle;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, held] : held_) {
      if (Clock::now() - held.used > kIdleLimit) idle.push_back(id);
      needed = std::min(needed, held.spooled);
    }
  }
  for (const uint64_t id : idle) Close(id);
  return needed;
}

}  // namespace underway::replica
