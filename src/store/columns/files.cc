#include "store/columns/files.h"

#include <rocksdb/env.h>

#include <algorithm>

#include "base/logging.h"
#include "base/metrics.h"
#include "runtime/disk_ledger.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDirectory = "columns";
constexpr const char* kExtension = ".col";
constexpr const char* kTableExtension = ".sst";
// It covers a table's properties, which hold a random number of its writer's and the table's own.
constexpr uint64_t kIdentityBytes = 4096;
// Files are written only with this much room, and a share of the tables' size, so that they are not
// soon removed again.
constexpr uint64_t kLeastRoomBytes = 128 << 20;
constexpr uint64_t kTableBytesPerRoom = 40;

metrics::Counter discarded("underway_column_files_discarded_total",
                           "Column files that were missing, damaged, or removed for space.");

class FileInput : public column::Input {
 public:
  FileInput(const engine::Files& files, std::string_view name) : reader_(files, name) {}

  uint64_t size() const override { return reader_.size(); }
  void Read(uint64_t offset, size_t size, char* out) const override {
    reader_.Read(offset, size, out);
  }
  void Prefetch(uint64_t offset, size_t size) const override { reader_.Prefetch(offset, size); }

 private:
  const engine::FileReader reader_;
};

}  // namespace

ColumnFiles::ColumnFiles(rocksdb::Env& env, const fs::path& directory, ColumnOptions options,
                         const runtime::DiskLedger& ledger)
    : env_(env),
      options_(options),
      ledger_(ledger),
      tables_(env, directory),
      files_(env, directory / kDirectory) {
  for (const std::string& name : engine::ListDirectory(env, directory / kDirectory)) {
    if (!name.ends_with(kExtension)) RemoveFile(name);
  }
}

void ColumnFiles::RemoveOrphans() {
  for (const std::string& name : files_.List()) {
    if (name.ends_with(kExtension) && !Exists(fs::path(name).stem())) RemoveFile(name);
  }
}

fs::path ColumnFiles::TablePath(const Table& table) const {
  return tables_.Path(table.name + kTableExtension);
}

bool ColumnFiles::Exists(const std::string& table) const {
  return !env_.FileExists(TablePath({table})).IsNotFound();
}

uint64_t ColumnFiles::Identity(const fs::path& table) const {
  const engine::FileReader reader(tables_, fs::absolute(table).native());
  std::string tail(std::min(reader.size(), kIdentityBytes), '\0');
  reader.Read(reader.size() - tail.size(), tail.size(), tail.data());
  return Checksum(tail, reader.size());
}

void ColumnFiles::RemoveFile(const std::string& name) {
  try {
    files_.Remove(name);
  } catch (const Error& error) {
    LogWarning("a column file stays until the next start: {}", error.what());
  }
}

bool ColumnFiles::IsCovered(const std::string& table) const {
  const std::lock_guard lock(mutex_);
  const auto known = known_.find(table);
  return known != known_.end() && known->second.column_bytes != 0;
}

void ColumnFiles::SetFile(const std::string& table, uint64_t bytes, bool outdated) {
  const std::lock_guard lock(mutex_);
  if (const auto known = known_.find(table); known != known_.end()) {
    known->second.column_bytes = bytes;
    known->second.outdated = outdated;
  }
}

void ColumnFiles::Add(const Table& table, const std::optional<std::string>& written) {
  if (!IsWorthwhile(table)) return;
  Known known{table.bytes};
  if (written) {
    // If a crash undoes the new name, the next start removes the file.
    const fs::path path = files_.Path(table.name + kExtension);
    if (env_.RenameFile(files_.Path(*written), path).ok()) {
      env_.GetFileSize(path, &known.column_bytes).PermitUncheckedError();
    }
  }
  {
    const std::lock_guard lock(mutex_);
    known_[table.name] = known;
  }
  if (!Exists(table.name)) Remove(table.name);  // A compaction was quicker.
}

void ColumnFiles::Remove(const std::string& table) {
  {
    const std::lock_guard lock(mutex_);
    known_.erase(table);
  }
  RemoveFile(table + kExtension);
}

void ColumnFiles::Link(const ColumnFiles& from, const std::string& table) {
  const std::string name = table + kExtension;
  env_.LinkFile(from.files_.Path(name), files_.Path(name)).PermitUncheckedError();
}

void ColumnFiles::Sync() { engine::SyncDirectory(env_, tables_.Path(kDirectory)); }

std::shared_ptr<const column::File> ColumnFiles::Open(const Table& table) {
  if (!IsWorthwhile(table)) return nullptr;
  try {
    auto input = std::make_unique<FileInput>(files_, table.name + kExtension);
    const uint64_t bytes = input->size();
    auto file = std::make_shared<column::File>(std::move(input), Identity(TablePath(table)));
    SetFile(table.name, bytes, file->outdated());
    return file;
  } catch (const Error& error) {
    Discard(table, error);
    return nullptr;
  }
}

void ColumnFiles::Discard(const Table& table, const Error& cause) {
  if (!IsCovered(table.name)) return;
  discarded.Add();
  LogWarning("the columns of table {} will be written again: {}", table.name, cause.what());
  // Removed first, or upkeep could find its index sound and count it as covered again.
  RemoveFile(table.name + kExtension);
  SetFile(table.name, 0, /*outdated=*/false);
}

void ColumnFiles::DiscardAll(const Error& cause) {
  for (const Table& table : List(/*covered=*/true)) Discard(table, cause);
}

std::vector<ColumnFiles::Table> ColumnFiles::List(bool covered) const {
  const std::lock_guard lock(mutex_);
  std::vector<Table> tables;
  for (const auto& [name, known] : known_) {
    if ((known.column_bytes != 0) == covered) tables.push_back({name, known.table_bytes});
  }
  return tables;
}

std::vector<ColumnFiles::Table> ColumnFiles::Outdated() const {
  const std::lock_guard lock(mutex_);
  std::vector<Table> tables;
  for (const auto& [name, known] : known_) {
    if (known.outdated) tables.push_back({name, known.table_bytes});
  }
  return tables;
}

void ColumnFiles::Survey() {
  for (const Table& table : List(/*covered=*/true)) {
    if (env_.FileExists(files_.Path(table.name + kExtension)).IsNotFound()) {
      Discard(table, {Code::kDataCorruptionDetected, "the file is missing"});
    }
  }
}

bool ColumnFiles::HasRoom() const {
  const ColumnCoverage all = coverage();
  return ledger_.Room(runtime::Claim::kColumns) >=
         kLeastRoomBytes + (all.covered_bytes + all.uncovered_bytes) / kTableBytesPerRoom;
}

void ColumnFiles::MakeRoom() {
  while (ledger_.Room(runtime::Claim::kColumns) == 0) {
    std::unique_lock lock(mutex_);
    const auto largest = std::ranges::max_element(
        known_, {}, [](const auto& table) { return table.second.column_bytes; });
    if (largest == known_.end() || largest->second.column_bytes == 0) return;
    const Table table{largest->first};
    lock.unlock();
    Discard(table, {Code::kOutOfDiskSpace, "the disk is nearly full"});
  }
}

ColumnCoverage ColumnFiles::coverage() const {
  const std::lock_guard lock(mutex_);
  ColumnCoverage sum;
  for (const auto& [name, known] : known_) {
    const bool covered = known.column_bytes != 0 && !known.outdated;
    (covered ? sum.covered_bytes : sum.uncovered_bytes) += known.table_bytes;
    sum.column_bytes += known.column_bytes;
  }
  return sum;
}

}  // namespace underway::store
