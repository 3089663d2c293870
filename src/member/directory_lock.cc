#include "member/directory_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

#include "base/coding.h"
#include "base/error.h"
#include "log/disk.h"
#include "replica/directory.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;

// Every later version keeps the first line of this file as it is, apart from the number.
constexpr const char* kStampName = "UNDERWAY";
constexpr std::string_view kFormatPrefix = "underway directory format ";
// 2: log entries may carry old key fields, and layouts may limit the cluster key.
constexpr int kFormat = 2;
constexpr size_t kStampLimitBytes = 1 << 20;

constexpr std::array kOwnNames = {"log", "store", "incoming", "install", "outgoing", "damaged"};

std::string StampText(const std::string& set_name, const MemberId& self, int format) {
  const std::string text = fmt::format("{}{}\n{}\n{}\n", kFormatPrefix, format, set_name, self);
  return fmt::format("{}{:016x}\n", text, Checksum(text));
}

// A member deletes what it finds under its own names, so they must not be someone else's files.
void CheckUnstamped(const fs::path& directory) {
  // A blank log may be a mount, beside half of a restore.
  if (fs::is_directory(directory / "log") && !replica::IsBlank(directory / "log") &&
      fs::is_directory(directory / "store")) {
    return;
  }
  for (const std::string_view name : kOwnNames) {
    const bool may_be_mount = name == "log" || name == "store";
    if (!fs::exists(directory / name) || (may_be_mount && replica::IsBlank(directory / name)))
      continue;
    Fail(Code::kInvalidOptions, "{} is not a member's directory, and already holds '{}'",
         directory.string(), name);
  }
}

}  // namespace

void KeepFilesPrivate() { umask(S_IRWXG | S_IRWXO); }

std::string ReadSmallFile(const fs::path& path, size_t limit_bytes) {
  std::ifstream file(path, std::ios::binary);
  std::string bytes(limit_bytes + 1, '\0');
  if (file.is_open()) file.read(bytes.data(), bytes.size());
  if (!file.is_open() || file.bad()) FailErrno("read " + path.string());
  bytes.resize(file.gcount());
  if (bytes.size() > limit_bytes) {
    Fail(Code::kInvalidOptions, "{} is longer than {} bytes", path.string(), limit_bytes);
  }
  return bytes;
}

DirectoryLock::DirectoryLock(const fs::path& directory)
    : directory_(fs::weakly_canonical(fs::absolute(directory))) {
  try {
    replica::MakeDirectory(directory_);
  } catch (const fs::filesystem_error& error) {
    Fail(Code::kInvalidOptions, "cannot create {}: {}", directory.string(), error.code().message());
  }
  fd_ = open(directory_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (fd_ < 0) FailErrno("open " + directory.string());
  if (flock(fd_, LOCK_EX | LOCK_NB) != 0) {
    close(fd_);
    Fail(Code::kDBPathInUse, "{} is in use by another process", directory.string());
  }
}

DirectoryLock::~DirectoryLock() { close(fd_); }

void DirectoryLock::Check(const std::string& set_name, const MemberId& self) const {
  const fs::path path = directory_ / kStampName;
  if (!fs::exists(path)) return CheckUnstamped(directory_);
  const std::string text = ReadSmallFile(path, kStampLimitBytes);
  if (!text.starts_with(kFormatPrefix)) return;  // Damaged: Stamp writes it anew.
  std::istringstream lines(text.substr(kFormatPrefix.size()));
  int format = 0;
  lines >> format;
  if (format > kFormat) {
    Fail(Code::kUnsupportedFormat, "{} has format {}, and this binary knows only {}",
         directory_.string(), format, kFormat);
  }
  std::string stamped_set;
  MemberId stamped_self;
  std::getline(lines.ignore(), stamped_set);
  std::getline(lines, stamped_self);
  if (text != StampText(stamped_set, stamped_self, format) || stamped_self.empty()) return;
  if (stamped_set != set_name || stamped_self != self) {
    Fail(Code::kInvalidOptions, "{} belongs to member {} of set '{}', not to {} of set '{}'",
         directory_.string(), stamped_self, stamped_set, self, set_name);
  }
}

MemberId DirectoryLock::Owner() const {
  const fs::path path = directory_ / kStampName;
  std::istringstream lines(fs::exists(path) ? ReadSmallFile(path, kStampLimitBytes) : "");
  std::string format;
  std::string set_name;
  MemberId self;
  std::getline(std::getline(std::getline(lines, format), set_name), self);
  return self;
}

void DirectoryLock::Stamp(const std::string& set_name, const MemberId& self) const {
  // A directory that holds anything else keeps its mode: the files in it are private anyway.
  const bool ours_alone = std::ranges::all_of(fs::directory_iterator(directory_), [](auto& entry) {
    const fs::path name = entry.path().filename();
    return name == kStampName || name == "lost+found" || name == kJobProgressName ||
           name == replica::kLoggedName || name == replica::kOriginName ||
           std::ranges::count(kOwnNames, name) != 0;
  });
  std::error_code not_the_owner;
  if (ours_alone) fs::permissions(directory_, fs::perms::owner_all, not_the_owner);

  const fs::path path = directory_ / kStampName;
  const std::string text = StampText(set_name, self, kFormat);
  if (!fs::exists(path) || ReadSmallFile(path, kStampLimitBytes) != text) {
    log::Disk::Real().Replace(path, text);
  }
}

}  // namespace underway::member
