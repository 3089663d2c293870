#include "store/durable_snapshot.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <set>

#include "store/database.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;

constexpr const char* kList = "tables";
constexpr const char* kNote = "note";

fs::path Root(const Database& database) { return fs::path(database.db().GetName()) / "snapshots"; }

fs::path DirectoryOf(const Database& database, catalog::CollectionId collection) {
  return Root(database) / std::to_string(collection);
}

}  // namespace

DurableSnapshot::DurableSnapshot(std::shared_ptr<Database> database, const fs::path& directory)
    : database_(std::move(database)),
      files_(*database_->db().GetEnv(), directory),
      columns_(*database_->db().GetEnv(), directory, database_->columns().options(),
               database_->ledger()) {}

std::unique_ptr<DurableSnapshot> DurableSnapshot::Take(Store& store,
                                                       catalog::CollectionId collection,
                                                       std::span<const Prefix> targets) {
  store.Barrier();
  const std::shared_ptr<Database> database = store.database();
  const fs::path directory = DirectoryOf(*database, collection);
  Remove(store, collection);
  std::unique_ptr<DurableSnapshot> taken(new DurableSnapshot(database, directory));
  taken->Link(targets);
  engine::SyncDirectory(*database->db().GetEnv(), directory);
  taken->columns_.Sync();
  taken->WriteList();
  return taken;
}

// The store flushes all families at once and between steps, so its tables show one step.
void DurableSnapshot::Link(std::span<const Prefix> targets) {
  rocksdb::DB& db = database_->db();
  Require(db.DisableFileDeletions(), "keep the store's tables");
  const absl::Cleanup allow = [&] { db.EnableFileDeletions(false).PermitUncheckedError(); };
  std::vector<rocksdb::LiveFileMetaData> live;
  db.GetLiveFilesMetaData(&live);
  std::set<std::string> linked;
  for (const Prefix target : targets) {
    const KeyRange own = KeyRange::Within(PrefixBytes(target));
    for (const rocksdb::LiveFileMetaData& table : live) {
      if (table.column_family_name != FamilyName(target.family) || table.largestkey < own.begin ||
          table.smallestkey >= own.end) {
        continue;
      }
      const std::string& file = table.relative_filename;
      tables_.push_back(
          {target, table.level, file, table.size, table.smallestkey, table.largestkey});
      if (!linked.insert(file).second) continue;  // Targets of one family can share a table.
      Require(db.GetEnv()->LinkFile(fs::path(table.directory) / file, files_.Path(file)),
              "link " + file);
      columns_.Link(database_->columns(), fs::path(file).stem());
    }
  }
}

std::unique_ptr<DurableSnapshot> DurableSnapshot::Open(Store& store,
                                                       catalog::CollectionId collection) {
  const std::shared_ptr<Database> database = store.database();
  const fs::path directory = DirectoryOf(*database, collection);
  if (!database->db().GetEnv()->FileExists(directory).ok()) return nullptr;
  std::unique_ptr<DurableSnapshot> opened(new DurableSnapshot(database, directory));
  return opened->ReadList() ? std::move(opened) : nullptr;
}

std::vector<catalog::CollectionId> DurableSnapshot::List(Store& store) {
  const std::shared_ptr<Database> database = store.database();
  rocksdb::Env& env = *database->db().GetEnv();
  std::vector<catalog::CollectionId> collections;
  if (env.FileExists(Root(*database)).IsNotFound()) return collections;
  for (const std::string& name : engine::ListDirectory(env, Root(*database))) {
    collections.push_back(std::strtoull(name.c_str(), nullptr, 10));
  }
  return collections;
}

double DurableSnapshot::OwnShare(Store& store, catalog::CollectionId collection) {
  const std::shared_ptr<Database> database = store.database();
  rocksdb::Env& env = *database->db().GetEnv();
  const fs::path directory = DirectoryOf(*database, collection);
  uint64_t all = 0, own = 0;
  for (const std::string& name : engine::ListDirectory(env, directory)) {
    if (!name.ends_with(".sst")) continue;
    uint64_t bytes = 0, links = 0;
    Require(env.GetFileSize(directory / name, &bytes), "examine " + name);
    Require(env.NumFileLinks(directory / name, &links), "examine " + name);
    all += bytes;
    own += links == 1 ? bytes : 0;
  }
  return own == 0 ? 0 : static_cast<double>(own) / static_cast<double>(all);
}

void DurableSnapshot::Remove(Store& store, catalog::CollectionId collection) {
  const std::shared_ptr<Database> database = store.database();
  engine::RemoveTree(*database->db().GetEnv(), DirectoryOf(*database, collection));
}

engine::PinnedFamily DurableSnapshot::TablesOf(Prefix target) const {
  std::vector<std::vector<rocksdb::SstFileMetaData>> levels;
  for (const Table& table : tables_) {
    if (table.target != target) continue;
    levels.resize(table.level + 1);
    rocksdb::SstFileMetaData& listed = levels.back().emplace_back();
    listed.directory = files_.Path(table.file).parent_path();
    listed.relative_filename = table.file;
    listed.size = table.bytes;
    listed.smallestkey = table.smallest_key;
    listed.largestkey = table.largest_key;
  }
  auto family = std::make_shared<rocksdb::ColumnFamilyMetaData>();
  for (auto& files : levels)
    family->levels.emplace_back(family->levels.size(), 0, std::move(files));
  return {.tables = std::move(family)};
}

void DurableSnapshot::WriteList() {
  std::string list;
  for (const Table& table : tables_) {
    PutFixed(list, table.target.family);
    PutVarint(list, table.target.id);
    PutVarint(list, table.level);
    PutBytes(list, table.file);
    PutVarint(list, table.bytes);
    PutBytes(list, table.smallest_key);
    PutBytes(list, table.largest_key);
  }
  files_.WriteChecked(kList, list);
}

bool DurableSnapshot::ReadList() {
  const std::optional<std::string> list = files_.ReadDispensable(kList);
  if (!list) return false;
  for (Reader in(*list); !in.done();) {
    tables_.push_back({{in.Fixed<Family>(), static_cast<uint32_t>(in.Varint())},
                       static_cast<int>(in.Varint()),
                       std::string(in.Bytes()),
                       in.Varint(),
                       std::string(in.Bytes()),
                       std::string(in.Bytes())});
  }
  return std::ranges::all_of(
      tables_, [&](const Table& table) { return columns_.Exists(fs::path(table.file).stem()); });
}

void DurableSnapshot::SetNote(std::string_view note) { files_.WriteChecked(kNote, note); }

std::optional<std::string> DurableSnapshot::Note() const { return files_.ReadDispensable(kNote); }

void DurableSnapshot::ReleaseTables() {
  tables_.clear();
  WriteList();
  for (const std::string& name : files_.List()) {
    if (name != kList && name != kNote)
      engine::RemoveTree(*database_->db().GetEnv(), files_.Path(name));
  }
}

}  // namespace underway::store
