#include "log/log.h"

#include <algorithm>

#include "base/check.h"
#include "base/coding.h"
#include "base/error.h"
#include "base/metrics.h"
#include "base/pages.h"

namespace underway::log {
namespace {

constexpr std::string_view kSpareSuffix = ".spare";
constexpr size_t kMaxSpares = 4;
constexpr size_t kKeptBufferBytes = 8 << 20;
constexpr uint64_t kGrowthBytes = 128 << 10;

// A disk that is slower than this is probably short of bandwidth.
constexpr std::chrono::milliseconds kQuickSync{1};
constexpr std::chrono::nanoseconds kQuickByte{5};
// Less would hardly save a page, and compresses badly.
constexpr size_t kLeastCompressedBytes = 3 << 10;

}  // namespace

Log::Log(Disk& disk, std::filesystem::path directory, Scanned scanned, uint64_t segment_bytes)
    : disk_(disk),
      directory_(std::move(directory)),
      segment_bytes_(segment_bytes),
      next_number_(scanned.next_number),
      unused_(std::move(scanned.unused)),
      contents_(std::move(scanned.contents)) {
  for (std::string& name : disk_.List(directory_)) {
    if (name.ends_with(kSpareSuffix)) spares_.push_back(std::move(name));
  }
}

Opening Log::Continuation(uint64_t nonce) const {
  return {.nonce = nonce,
          .previous = contents_.sequence,
          .state = contents_.state,
          .base = contents_.index.BaseAt(contents_.index.last().position),
          .summary = contents_.segments.empty() ? "" : contents_.Summarize()};
}

void Log::Begin(uint64_t nonce) {
  RemoveUnused();
  OpenSegment(Continuation(nonce), contents_.sequence);
}

void Log::Reset(uint64_t nonce, const raft::LogBase& base) {
  for (const Segment& segment : contents_.segments) unused_.push_back(SegmentName(segment.number));
  OpenSegment({.nonce = nonce, .state = contents_.state, .base = base}, contents_.sequence);
  RemoveUnused();
}

void Log::Succeed(const Log& old) {
  Opening opening = Continuation(old.nonce());
  opening.state = old.state();
  OpenSegment(opening, std::max(contents_.sequence, old.sequence()));
}

template <class Action>
void Log::Syncing(Action sync) {
  if (failed_) Fail(Code::kFileStreamFailed, "the log is closed, since a sync has failed");
  try {
    sync();
  } catch (const Error& error) {
    failed_ = true;
    throw Error(Code::kFileStreamFailed, error.what());
  }
}

// A file gets a segment's name only once its opening frame is durable.
void Log::OpenSegment(const Opening& opening, uint64_t after_sequence) {
  const std::string name = SegmentName(next_number_);
  if (spares_.empty()) spares_.push_back(name + std::string(kSpareSuffix));
  const std::filesystem::path draft = directory_ / spares_.back();
  Segment segment{.number = next_number_,
                  .file = disk_.Open(draft),
                  .salt = Load<uint64_t>(RandomBytes(sizeof(uint64_t)).data())};
  std::string bytes;
  BeginFrame(bytes);
  PutOpening(bytes, opening);
  SealFrame(bytes, 0, segment.salt, {.sequence = after_sequence + 1, .type = FrameType::kOpening});
  segment.file->Write(0, bytes);
  Syncing([&] { segment.file->Sync(); });
  disk_.Rename(draft, directory_ / name);
  Syncing([&] { disk_.SyncDirectory(directory_); });
  spares_.pop_back();
  file_bytes_ = segment.file->Size();
  ++next_number_;

  const Frame frame = *ParseFrame(bytes, segment.salt);
  const std::lock_guard lock(mutex_);
  contents_.AddSegment(std::move(segment), frame, opening);
}

Clock::duration Log::Encode(std::span<const raft::Write> writes, Clock::duration compress_time) {
  if (buffer_.capacity() > kKeptBufferBytes) std::string().swap(buffer_);
  buffer_.clear();
  starts_.clear();
  plain_.clear();
  Clock::duration spent{};
  const auto add = [this](FrameType type, const auto& put_body) {
    starts_.push_back(BeginFrame(buffer_));
    plain_.emplace_back();
    put_body();
    const uint64_t synced = contents_.sequence;
    SealFrame(buffer_, starts_.back(), contents_.segments.back().salt,
              {.sequence = synced + starts_.size(), .synced = synced, .type = type});
  };
  // Consecutive writes share a frame, since more compresses better.
  std::vector<raft::Entry> run;
  size_t run_bytes = 0;
  const auto end_run = [&] {
    if (run_bytes >= kLeastCompressedBytes && spent < compress_time) {
      const Clock::time_point began = Clock::now();
      add(FrameType::kCompressedEntries, [&] {
        plain_.back().reserve(run_bytes);
        PutEntries(plain_.back(), run);
        PutCompressed(buffer_, plain_.back());
      });
      spent += Clock::now() - began;
    } else if (!run.empty()) {
      add(FrameType::kEntries, [&] { PutEntries(buffer_, run); });
    }
    run.clear();
    run_bytes = 0;
  };
  for (const raft::Write& write : writes) {
    if (write.state) {
      end_run();
      add(FrameType::kState, [&] { buffer_ += EncodeHardState(*write.state); });
    }
    for (const raft::Entry& entry : write.entries) {
      if (!run.empty() &&
          (run_bytes >= kExtentBytes || entry.position != run.back().position + 1)) {
        end_run();
      }
      run.push_back({entry.position, entry.term, entry.kind, {nullptr, entry.payload.bytes()}});
      run_bytes += raft::Weight(entry);
    }
  }
  end_run();
  return spent;
}

// A write that ended inside a page would first read that page, and a sync that grows the file also
// commits the file system's journal. So small writes grow it in steps.
void Log::Pad() {
  const uint64_t end = contents_.segments.back().bytes + buffer_.size();
  const bool steps = end > file_bytes_ && buffer_.size() < kGrowthBytes / 4;
  const uint64_t ahead = steps ? std::min(kGrowthBytes, segment_bytes_ / 8) : 0;
  buffer_.append(ahead + -(end + ahead) % kPageBytes, '\0');
}

Log::Times Log::Commit(std::span<const raft::Write> writes, Clock::duration compress_time) {
  if (contents_.segments.back().plain_bytes() >= segment_bytes_) Begin(contents_.nonce);
  const Clock::duration compressing = Encode(writes, compress_time);
  Pad();
  const Segment& segment = contents_.segments.back();
  segment.file->Write(segment.bytes, buffer_);
  metrics::log_bytes.Add(static_cast<int64_t>(buffer_.size()));
  file_bytes_ = std::max(file_bytes_, segment.bytes + buffer_.size());
  const Clock::time_point written = Clock::now();
  Syncing([&] { segment.file->Sync(); });
  const auto usual = kQuickSync + kQuickByte * static_cast<int64_t>(buffer_.size());
  const Times times{compressing, std::max(Clock::now() - written - usual, Clock::duration())};

  const std::lock_guard lock(mutex_);
  for (size_t i = 0; i < starts_.size(); ++i) {
    CHECK(contents_.AddFrame(ViewFrame(buffer_.data() + starts_[i]), plain_[i]));
  }
  plain_.clear();
  return times;
}

void Log::OnDirectoryMoved(std::filesystem::path directory) {
  const std::lock_guard lock(mutex_);
  directory_ = std::move(directory);
}

std::optional<Position> Log::TrimPoint(Position limit, uint64_t keep_bytes) const {
  const std::lock_guard lock(mutex_);
  const size_t count = contents_.Droppable(limit, keep_bytes);
  if (count == 0) return std::nullopt;
  return contents_.segments[count].base;
}

std::vector<OldSegment> Log::Droppable(Position limit) const {
  const std::lock_guard lock(mutex_);
  std::vector<OldSegment> old(contents_.Droppable(limit, 0));
  Position first = contents_.index.base().position + 1;
  for (size_t i = 0; i < old.size(); ++i) {
    const Segment& segment = contents_.segments[i];
    old[i] = {segment, directory_ / SegmentName(segment.number), first,
              contents_.ExtentsOf(segment), contents_.segments[i + 1].salt};
    if (!old[i].extents.empty()) first = old[i].extents.back().end;
  }
  return old;
}

std::optional<Position> Log::SegmentEnd(Position position) const {
  const std::lock_guard lock(mutex_);
  for (const Segment& segment : contents_.segments) {
    if (!segment.base_replaced && segment.base >= position) return segment.base;
  }
  return std::nullopt;
}

std::vector<Segment> Log::Trim(Position limit, uint64_t keep_bytes) {
  return Drop(contents_.Droppable(limit, keep_bytes), /*recycle=*/true);
}

void Log::Release(size_t count) { Drop(count, /*recycle=*/false); }

void Log::RemoveSpares() {
  for (const std::string& name : std::exchange(spares_, {})) disk_.Remove(directory_ / name);
}

// These are not recycled: recovery may have kept a link to them.
void Log::RemoveUnused() {
  if (unused_.empty()) return;
  for (const std::string& name : std::exchange(unused_, {})) disk_.Remove(directory_ / name);
  Syncing([&] { disk_.SyncDirectory(directory_); });
}

// The directory is synced each time: a spare must not be overwritten under its old name, and the
// segments that a crash leaves must be consecutive.
std::vector<Segment> Log::Drop(size_t count, bool recycle) {
  std::vector dropped(contents_.segments.begin(), contents_.segments.begin() + count);
  {
    const std::lock_guard lock(mutex_);
    contents_.DropSegments(count);
  }
  for (const Segment& segment : dropped) {
    const std::filesystem::path path = directory_ / SegmentName(segment.number);
    if (!recycle || !Recycle(path)) disk_.Remove(path);
    Syncing([&] { disk_.SyncDirectory(directory_); });
  }
  return dropped;
}

bool Log::Recycle(const std::filesystem::path& path) {
  if (spares_.size() >= kMaxSpares) return false;
  const std::string spare = path.filename().string() + std::string(kSpareSuffix);
  disk_.Rename(path, directory_ / spare);
  if (std::ranges::count(spares_, spare) == 0) spares_.push_back(spare);
  return true;
}

std::vector<raft::Entry> Log::ReadFrom(Position first) const {
  std::unique_lock lock(mutex_);
  const Extent* found = contents_.Find(first);
  if (found == nullptr) return {};
  const Extent extent = *found;
  const Segment segment = contents_.SegmentOf(extent);
  lock.unlock();

  if (auto entries = ReadExtent(*segment.file, segment.salt, extent, first)) {
    return std::move(*entries);
  }
  lock.lock();
  if (segment.number < contents_.segments.front().number) return {};  // Recycled meanwhile.
  disk_.Open(directory_ / kSuspectName);
  Fail(Code::kDataCorruptionDetected, "log segment {} is damaged within bytes {} to {}",
       SegmentName(segment.number), extent.offset, extent.offset + extent.bytes);
}

std::vector<raft::Entry> Log::Read(Position first, Position last, size_t max_bytes) const {
  std::vector<raft::Entry> entries;
  size_t bytes = 0;
  while (first <= last) {
    std::vector<raft::Entry> more = ReadFrom(first);
    if (more.empty()) break;
    for (raft::Entry& entry : more) {
      bytes += raft::Weight(entry);
      entries.push_back(std::move(entry));
      if (++first > last || bytes >= max_bytes) return entries;
    }
  }
  return entries;
}

Position Log::base() const {
  const std::lock_guard lock(mutex_);
  return contents_.index.base().position;
}

raft::LogIndex Log::index() const {
  const std::lock_guard lock(mutex_);
  return contents_.index;
}

raft::HardState Log::state() const {
  const std::lock_guard lock(mutex_);
  return contents_.state;
}

uint64_t Log::nonce() const {
  const std::lock_guard lock(mutex_);
  return contents_.nonce;
}

uint64_t Log::first_salt() const {
  const std::lock_guard lock(mutex_);
  return contents_.segments.front().salt;
}

uint64_t Log::sequence() const {
  const std::lock_guard lock(mutex_);
  return contents_.sequence;
}

uint64_t Log::BytesAfter(Position position) const {
  const std::lock_guard lock(mutex_);
  return contents_.BytesAfter(position);
}

}  // namespace underway::log
