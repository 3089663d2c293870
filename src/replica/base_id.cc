#include "replica/base_id.h"

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

#include "base/coding.h"
#include "base/error.h"
#include "log/disk.h"
#include "replica/log_tail.h"
#include "replica/recovery.h"
#include "replica/small_file.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kIdName = "ID";
constexpr uint64_t kBlockBytes = 64 << 10;

uint64_t AsBackupId(uint64_t sum) { return (sum | 2) & ~uint64_t{1}; }

// A table ends with an id that no other has, and the files beside the tables hold no documents. So
// only the log's entries are read whole.
uint64_t SumOfFiles(const fs::path& checkpoint) {
  std::set<std::string> names;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(checkpoint)) {
    if (entry.is_regular_file()) names.insert(entry.path().lexically_relative(checkpoint));
  }
  uint64_t sum = 0;
  std::string block(kBlockBytes, '\0');
  for (const std::string& name : names) {
    const fs::path path = checkpoint / name;
    const uint64_t size = fs::file_size(path);
    std::ifstream in(path, std::ios::binary);
    if (!name.starts_with(kLogTailName)) {
      in.seekg(static_cast<std::streamoff>(size - std::min(size, kBlockBytes)));
    }
    sum = Checksum(name, sum + size);
    while (const size_t got = in.read(block.data(), std::ssize(block)).gcount()) {
      sum = Checksum({block.data(), got}, sum);
    }
    if (!in.eof()) FailErrno("read " + path.string());
  }
  return sum;
}

}  // namespace

uint64_t LeaveBackupId(const fs::path& checkpoint, const Directory& directory) {
  const uint64_t sum = SumOfFiles(checkpoint);
  log::Disk::Real().Replace(directory.install / kIdName, std::to_string(sum));
  return AsBackupId(sum);
}

uint64_t RestoredId(const Directory& directory) {
  // All backups of one origin and position hold the same, whatever their files.
  std::string origin;
  std::getline(std::istringstream(ReadIfPresent(directory.root / kOriginName)), origin);
  if (!origin.empty()) return AsBackupId(Checksum(origin));
  std::istringstream left(ReadIfPresent(directory.install / kIdName));
  if (uint64_t sum = 0; left >> sum) return AsBackupId(sum);
  const fs::path copy = directory.install / "store";
  if (!fs::exists(copy) || fs::is_empty(copy)) return RandomNonzero();
  return LeaveBackupId(copy, directory);  // Releases up to 0.5.0 leave none.
}

}  // namespace underway::replica
