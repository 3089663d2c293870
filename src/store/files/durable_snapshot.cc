#include "store/files/durable_snapshot.h"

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

using Use = DurableSnapshot::Use;

fs::path Root(const Database& database, Use use) {
  return fs::path(database.db().GetName()) / (use == Use::kReleased ? "released" : "snapshots");
}

fs::path DirectoryOf(const Database& database, catalog::CollectionId collection,
                     Use use = Use::kComparison) {
  return Root(database, use) / std::to_string(collection);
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
  const std::optional<std::string> list = opened->files_.ReadDispensable(kList);
  if (!list) return nullptr;
  opened->ParseList(*list);
  const auto exists = [&](const Table& table) {
    return opened->columns_.Exists(fs::path(table.file).stem());
  };
  return std::ranges::all_of(opened->tables_, exists) ? std::move(opened) : nullptr;
}

std::unique_ptr<DurableSnapshot> DurableSnapshot::OpenReleased(Store& store,
                                                               catalog::CollectionId collection,
                                                               const RangeSet& keys) {
  const std::shared_ptr<Database> database = store.database();
  std::unique_ptr<DurableSnapshot> opened(
      new DurableSnapshot(database, DirectoryOf(*database, collection, Use::kReleased)));
  const std::optional<std::string> list = opened->files_.ReadChecked(kList);
  if (!list) return nullptr;
  opened->ParseList(*list);
  opened->ForgetOthers(keys);
  std::vector<std::string> names = opened->files_.List();
  std::ranges::sort(names);
  const auto exists = [&](const Table& table) {
    return std::ranges::binary_search(names, table.file);
  };
  return std::ranges::all_of(opened->tables_, exists) ? std::move(opened) : nullptr;
}

void DurableSnapshot::ForgetOthers(const RangeSet& keys) {
  std::erase_if(tables_, [&](const Table& table) {
    const std::string base = PrefixBytes(table.target) + static_cast<char>(Section::kData);
    return std::ranges::none_of(keys.ranges(), [&](const Range& range) {
      return table.largest_key >= base + range.begin && table.smallest_key < base + range.end;
    });
  });
}

void DurableSnapshot::Ignore(Prefix target, uint64_t last_table) {
  std::erase_if(tables_, [&](const Table& table) {
    return table.target == target && std::stoull(table.file) <= last_table;
  });
}

void DurableSnapshot::KeepOnly(const RangeSet& keys) {
  ForgetOthers(keys);
  std::set<std::string_view> kept;
  for (const Table& table : tables_) kept.insert(table.file);
  for (const std::string& name : files_.List()) {
    if (name.ends_with(".sst") && !kept.contains(name)) files_.Remove(name);
  }
}

std::vector<catalog::CollectionId> DurableSnapshot::List(Store& store, Use use) {
  const std::shared_ptr<Database> database = store.database();
  rocksdb::Env& env = *database->db().GetEnv();
  std::vector<catalog::CollectionId> collections;
  if (env.FileExists(Root(*database, use)).IsNotFound()) return collections;
  for (const std::string& name : engine::ListDirectory(env, Root(*database, use))) {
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

uint64_t DurableSnapshot::SharedBytes(const Database& database) {
  rocksdb::Env& env = *database.db().GetEnv();
  const auto list = [&](const fs::path& directory) {
    std::vector<std::string> names;
    env.GetChildren(directory, &names).PermitUncheckedError();  // A job may be removing it.
    return names;
  };
  const fs::path root = Root(database, Use::kComparison);
  uint64_t shared = 0;
  for (const std::string& collection : list(root)) {
    for (const std::string& name : list(root / collection)) {
      const fs::path path = root / collection / name;
      uint64_t bytes = 0, links = 0;
      if (name.ends_with(".sst") && env.NumFileLinks(path, &links).ok() && links > 1 &&
          env.GetFileSize(path, &bytes).ok()) {
        shared += bytes;
      }
    }
  }
  return shared;
}

void DurableSnapshot::Remove(Store& store, catalog::CollectionId collection, Use use) {
  const std::shared_ptr<Database> database = store.database();
  engine::RemoveTree(*database->db().GetEnv(), DirectoryOf(*database, collection, use));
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

void DurableSnapshot::ParseList(std::string_view list) {
  for (Reader in(list); !in.done();) {
    tables_.push_back({{in.Fixed<Family>(), static_cast<uint32_t>(in.Varint())},
                       static_cast<int>(in.Varint()),
                       std::string(in.Bytes()),
                       in.Varint(),
                       std::string(in.Bytes()),
                       std::string(in.Bytes())});
  }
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
