#include "archive/folder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "archive/instant.h"
#include "bson/record.h"
#include "log/disk.h"
#include "log/frame.h"
#include "member/directory_lock.h"
#include "replica/copy/manifest.h"
#include "replica/directory.h"

namespace underway::archive {

void Fields(Base& base, auto&& field) {
  field("history", base.point.history);
  field("position", base.point.position);
  field("time", base.time_ms);
  field("setId", base.set_id);
  field("member", base.member);
  field("files", base.files);
}

namespace {

namespace fs = std::filesystem;

constexpr uint8_t kVersion = 1;
constexpr std::string_view kBases = "bases", kFiles = "files", kSlices = "slices",
                           kDrafts = ".partial", kDoubts = "doubts";
constexpr std::array kSubfolders = {kBases, kFiles, kSlices, kDrafts};

std::string NameOf(const Doubt& doubt) {
  return fmt::format("{:011x}-{:011x}-{:x}", std::max<int64_t>(doubt.times.earliest_ms, 0),
                     doubt.times.latest_ms, uint8_t{doubt.kind});
}

// 0 if nothing is there.
uint64_t InodeOf(const fs::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) == 0) return status.st_ino;
  if (errno != ENOENT && errno != ENOTDIR) FailErrno("stat " + path.string());
  return 0;
}

// Other tools leave their own files here, such as those that they are still copying.
std::vector<std::string> List(const fs::path& folder) {
  if (!fs::is_directory(folder)) return {};
  std::vector<std::string> names = log::Disk::Real().List(folder);
  std::erase_if(names, [](const std::string& name) { return name.find('.') != std::string::npos; });
  return names;
}

// A name is hexadecimal numbers between dashes.
template <size_t kCount>
std::optional<std::array<uint64_t, kCount>> ParseName(const std::string& name) {
  const std::vector<std::string> parts = absl::StrSplit(name, '-');
  if (parts.size() != kCount) return std::nullopt;
  std::array<uint64_t, kCount> numbers{};
  for (size_t i = 0; i < kCount; ++i) {
    if (!absl::SimpleHexAtoi(parts[i], &numbers[i])) return std::nullopt;
  }
  return numbers;
}

// The name without the checksum, which covers it too.
std::string LabelOf(const Slice& slice) {
  return fmt::format("{:011x}-{:x}-{:x}-{:x}-{:x}-{:x}", slice.time_ms, slice.before.history,
                     slice.before.position.number(), slice.last.history,
                     slice.last.position.number(), slice.bytes);
}

uint64_t ChecksumOf(const Slice& slice, std::string_view bytes) {
  return Checksum(bytes, Checksum(LabelOf(slice)));
}

std::string NameOf(int64_t time_ms, std::string_view manifest) {
  return fmt::format("{:011x}-{:016x}", time_ms, Checksum(manifest));
}

Error Damaged(const fs::path& path) {
  return {Code::kDataCorruptionDetected,
          fmt::format("{} is {}", path.string(), fs::exists(path) ? "damaged" : "missing")};
}

void RequireSize(const fs::path& path, uint64_t bytes) {
  if (!fs::exists(path) || fs::file_size(path) != bytes) throw Damaged(path);
}

}  // namespace

Folder::Folder(fs::path root) : root_(std::move(root)) {
  if (fs::exists(root_) && !fs::exists(root_ / kBases) && !fs::exists(root_ / kSlices) &&
      !(fs::is_directory(root_) && replica::IsBlank(root_))) {
    Fail(Code::kInvalidOptions, "{} is neither empty nor an archive", root_.string());
  }
}

fs::path Folder::PathOf(const Slice& slice) const {
  const std::string time = FormatInstant(slice.time_ms);
  return root_ / kSlices / time.substr(0, time.find(':')) /
         fmt::format("{}-{:016x}", LabelOf(slice), slice.checksum);
}

fs::path Folder::PathOf(const SavedFile& file) const {
  return root_ / kFiles / fmt::format("{:016x}-{:016x}", file.identity, file.checksum);
}

fs::path Folder::DraftOf(const SavedFile& file) const {
  return (root_ / kDrafts / kFiles) += fs::path(file.name).extension();
}

std::vector<Base> Folder::ScanBases(const OnDamage& on_damage) const {
  std::vector<Base> bases;
  for (const std::string& name : List(root_ / kBases)) {
    const auto numbers = ParseName<2>(name);
    const fs::path path = root_ / kBases / name;
    std::error_code pruned;
    const uint64_t size = fs::file_size(path, pruned);
    if (!numbers || pruned == std::errc::no_such_file_or_directory) continue;
    std::string manifest;
    try {
      manifest = member::ReadSmallFile(path, pruned ? 0 : size);
    } catch (const Error& error) {
      if (error.code() != Code::kFileStreamFailed) throw;
      on_damage(error);
      continue;
    }
    if (Checksum(manifest) != numbers->back()) {
      on_damage(Damaged(path));
      continue;
    }
    Base& base = bases.emplace_back(bson::DecodeRecord<Base>(manifest, kVersion, path.string()));
    base.name = name;
    for (const SavedFile& file : base.files) replica::CheckFileName(file.name);
  }
  return bases;
}

Contents Folder::Scan(const OnDamage& on_damage) const {
  std::vector<Base> bases = ScanBases(on_damage);
  std::vector<Slice> slices;
  for (const std::string& hour : List(root_ / kSlices)) {
    for (const std::string& name : List(root_ / kSlices / hour)) {
      const auto numbers = ParseName<7>(name);
      if (!numbers) continue;
      const auto [time, history_before, before, history, last, bytes, checksum] = *numbers;
      slices.push_back({{history_before, Position(before)},
                        {history, Position(last)},
                        static_cast<int64_t>(time),
                        bytes,
                        checksum});
    }
  }
  // The log of a base that was pruned meanwhile is not missing.
  std::erase_if(bases, [&](const Base& base) { return InodeOf(root_ / kBases / base.name) == 0; });
  return {std::move(bases), std::move(slices)};
}

std::vector<Doubt> Folder::Doubts() const {
  std::vector<Doubt> doubts;
  const auto millis = [](uint64_t ms) {
    return static_cast<int64_t>(std::min<uint64_t>(ms, INT64_MAX));
  };
  for (const std::string& name : List(root_ / kDoubts)) {
    const auto numbers = ParseName<3>(name);
    if (!numbers) continue;
    const auto [earliest_ms, latest_ms, kind] = *numbers;
    if (kind > Doubt::kFreeze) continue;
    doubts.push_back({{millis(earliest_ms), millis(latest_ms)}, static_cast<Doubt::Kind>(kind)});
  }
  return doubts;
}

std::string Folder::ReadChecked(const Slice& slice) const {
  const fs::path path = PathOf(slice);
  RequireSize(path, slice.bytes);
  std::string bytes = member::ReadSmallFile(path, slice.bytes);
  if (ChecksumOf(slice, bytes) != slice.checksum) throw Damaged(path);
  if (bytes[0] != kVersion) {
    Fail(Code::kUnsupportedFormat, "{} is from a newer release", path.string());
  }
  return bytes;
}

std::vector<raft::Entry> Folder::ReadSlice(const Slice& slice) const {
  return log::DecodeEntries(
      raft::Payload(log::Decompress(std::string_view(ReadChecked(slice)).substr(1))));
}

void Folder::ReadFile(const SavedFile& file, const OnBlock& on_block) const {
  RequireSize(PathOf(file), file.bytes);
  bool reading = true;
  try {
    const auto pass_on = [&](std::string_view block) {
      reading = false;
      if (on_block) on_block(block);
      reading = true;
    };
    if (!Matches(PathOf(file), file, pass_on)) throw Damaged(PathOf(file));
  } catch (const Error& error) {
    if (!reading || error.code() != Code::kFileStreamFailed) throw;
    throw Error(Code::kDataCorruptionDetected, error.what());
  }
}

void Folder::Prepare() {
  fs::remove_all(root_ / kDrafts);
  for (const std::string_view name : kSubfolders) replica::MakeDirectory(root_ / name);
  inode_ = InodeOf(root_);
}

void Folder::RequireInPlace() const {
  const auto fail = [](const fs::path& path) {
    Fail(Code::kInvalidOptions,
         "{} has been removed or replaced. Put it back if you can, and start the archiver again",
         path.string());
  };
  if (InodeOf(root_) != inode_) fail(root_);
  for (const std::string_view name : kSubfolders) {
    if (InodeOf(root_ / name) == 0) fail(root_ / name);
  }
}

void Folder::Add(const fs::path& path, std::string_view bytes) const {
  const fs::path draft = root_ / kDrafts / path.filename();
  try {
    const auto file = log::Disk::Real().Open(draft);
    file->Write(0, bytes);
    file->Sync();
    replica::MakeDirectory(path.parent_path());
    replica::MoveDurably(draft, path);
  } catch (const std::exception&) {
    fs::remove(draft);
    throw;
  }
}

void Folder::AddSlice(Slice slice, std::span<const raft::Entry> entries) const {
  std::string plain;
  log::PutEntries(plain, entries);
  std::string bytes(1, kVersion);
  log::PutCompressed(bytes, plain);
  slice.bytes = bytes.size();
  slice.checksum = ChecksumOf(slice, bytes);
  Add(PathOf(slice), bytes);
}

void Folder::AddDoubt(const Doubt& doubt) const {
  Add(root_ / kDoubts / NameOf(doubt), std::string(1, kVersion));
}

void Folder::RemoveDoubt(const Doubt& doubt) const { fs::remove(root_ / kDoubts / NameOf(doubt)); }

std::map<uint64_t, uint64_t> Folder::StoredFiles() const {
  std::map<uint64_t, uint64_t> checksums;
  for (const std::string& name : List(root_ / kFiles)) {
    if (const auto numbers = ParseName<2>(name)) checksums[numbers->front()] = numbers->back();
  }
  return checksums;
}

void Folder::RequireRoomForBase(uint64_t bytes, bool spares_log) const {
  constexpr uint64_t kMostLogRoom = uint64_t{1} << 30;
  const fs::space_info disk = fs::space(root_);
  const uint64_t log_room = spares_log ? std::min(disk.capacity / 20, kMostLogRoom) : 0;
  // Some file systems, such as those over an object store, report no size.
  if (disk.capacity == 0 || bytes + log_room <= disk.available) return;
  Fail(Code::kOutOfDiskSpace,
       "No space left in {} for a base: it needs {} MiB more, and {} MiB for the log, of {} MiB "
       "free",
       root_.string(), bytes >> 20, log_room >> 20, disk.available >> 20);
}

fs::path Folder::BeginFile(const SavedFile& file) const {
  fs::remove(DraftOf(file));
  return DraftOf(file);
}

void Folder::AddFile(const SavedFile& file) const {
  replica::MoveDurably(DraftOf(file), PathOf(file));
}

void Folder::AddBase(const Base& base) const {
  const bson::Document manifest = bson::EncodeRecord(base, kVersion);
  Add(root_ / kBases / NameOf(base.time_ms, manifest.bytes()), manifest.bytes());
}

bool Folder::Remove(const Contents::Expired& expired) const {
  for (const Base* base : expired.bases) fs::remove(root_ / kBases / base->name);
  bool removed_base = !expired.bases.empty();
  for (const std::string& name : List(root_ / kBases)) {
    const auto numbers = ParseName<2>(name);
    if (numbers && std::cmp_less(numbers->front(), expired.before_ms)) {
      removed_base |= fs::remove(root_ / kBases / name);
    }
  }
  log::Disk::Real().SyncDirectory(root_ / kBases);
  std::set<fs::path> hours;
  for (const Slice* slice : expired.slices) {
    fs::remove(PathOf(*slice));
    hours.insert(PathOf(*slice).parent_path());
  }
  std::error_code not_empty;
  for (const fs::path& hour : hours) fs::remove(hour, not_empty);
  for (const std::string& name : List(root_ / kDoubts)) {
    const auto numbers = ParseName<3>(name);
    if (numbers && std::cmp_less((*numbers)[1], expired.before_ms)) {
      fs::remove(root_ / kDoubts / name);
    }
  }
  return removed_base;
}

void Folder::RemoveUnusedFiles() const {
  for (const std::string& name : log::Disk::Real().List(root_ / kDrafts)) {
    if (name.starts_with(kFiles)) fs::remove(root_ / kDrafts / name);
  }
  bool damaged = false;
  std::set<fs::path> used;
  for (const Base& base : ScanBases([&](const Error&) { damaged = true; })) {
    for (const SavedFile& file : base.files) used.insert(PathOf(file));
  }
  if (damaged) return;  // A good copy of that manifest may yet be put back.
  for (const std::string& name : List(root_ / kFiles)) {
    const fs::path path = root_ / kFiles / name;
    if (ParseName<2>(name) && !used.contains(path)) fs::remove(path);
  }
}

}  // namespace underway::archive
