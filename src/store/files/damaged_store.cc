#include "store/files/damaged_store.h"

#include <rocksdb/db.h>

#include <algorithm>

#include "engine/files.h"
#include "engine/readable_keys.h"
#include "engine/table_reads.h"
#include "store/documents/moved_documents.h"
#include "store/files/check.h"
#include "store/files/directory.h"
#include "store/records.h"
#include "store/rocks.h"
#include "store/tuning.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCacheBytes = 32 << 20;
constexpr std::string_view kPastEveryKey = "\xff";  // In the families that have no prefixes.

std::string DataBase(Prefix prefix) {
  return PrefixBytes(prefix) + static_cast<char>(Section::kData);
}

// The newest generation is the store, whatever a damaged marker says. A checkpoint has none.
fs::path FindDatabase(const fs::path& directory) {
  try {
    ReadMarker(engine::LocalEnv(), directory);
  } catch (const Error& error) {
    if (error.code() == Code::kUnsupportedFormat) throw;
  }
  const uint64_t newest = NewestGeneration(engine::LocalEnv(), directory);
  return newest == 0 ? directory : GenerationPath(directory, newest);
}

}  // namespace

DamagedStore::DamagedStore(fs::path directory) : directory_(std::move(directory)) {
  rocksdb::Options options = ReadingOptions(kCacheBytes);
  options.paranoid_checks = false;  // A table that does not open then fails only its own reads.
  options.skip_stats_update_on_db_open = true;
  options.info_log->SetInfoLogLevel(rocksdb::FATAL_LEVEL);
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  families.reserve(kFamilyCount);
  for (int i = 0; i < kFamilyCount; ++i) {
    families.emplace_back(FamilyName(static_cast<Family>(i)), options);
  }
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* opened = nullptr;
  Require(
      rocksdb::DB::OpenForReadOnly(options, FindDatabase(directory_), families, &handles, &opened),
      "open the store");
  db_.reset(opened);
  for (rocksdb::ColumnFamilyHandle* handle : handles) handles_.emplace_back(handle);
  LoadRecords();
}

DamagedStore::~DamagedStore() = default;

int DamagedStore::LeastSetVersion() const {
  return ReadCopySetVersion(engine::LocalEnv(), db_->GetName());
}

// Those of jobs and of leftovers are local, and may be large or lost.
void DamagedStore::LoadRecords() {
  const auto read = [this](std::string_view key) -> std::optional<std::string> {
    std::string value;
    const rocksdb::Status status = db_->Get({}, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    Require(status, "read the store's records");
    return value;
  };
  const auto for_each_under = [this](std::string_view base, const Visit& visit) {
    const auto within = [&](auto key, auto value) { visit(key.substr(base.size()), value); };
    if (!Read(Family::kMeta, KeyRange::Within(base), within).empty()) {
      Fail(Code::kDataCorruptionDetected, "the store's records are damaged");
    }
  };
  if (const auto stored = read(records::kPositionKey)) {
    records_.position = records::DecodePosition(*stored);
    records_.history = records::DecodeHistory(*stored);
  }
  if (const auto stored = read(records::kStampKey)) records_.stamp = records::DecodeStamp(*stored);
  std::map<std::string, std::string> starts;
  for_each_under(records::kHistoryBase, [&](auto key, auto id) { starts.emplace(key, id); });
  for (const auto& [key, id] : starts) {
    records_.history_starts.push_back(records::DecodeHistoryStart(key, id));
  }
  if (const auto stored = read(records::kCatalogKey)) {
    *records_.catalog = catalog::Decode(*stored);
    std::map<std::string, std::string> parts;
    if (catalog::IsHead(*stored)) {
      for_each_under(records::kCatalogPartBase,
                     [&](auto key, auto bytes) { parts.emplace(key, bytes); });
    }
    for (const auto& [key, bytes] : parts) catalog::DecodePart(key, bytes, *records_.catalog);
  }
  for (const auto& [ns, definition] : records_.catalog->collections) {
    const catalog::CollectionId id = definition->id;
    const std::optional<std::string> stored = read(records::LayoutKey(id));
    if (!stored) Fail(Code::kDataCorruptionDetected, "the store has no layout for {}", ns);
    // During a deferral the copies lag behind the position.
    const Layout layout = records::DecodeLayout(*stored);
    if (!layout.deferral) layouts_[id] = layout;
    if (const auto totals = read(records::TotalsKey(id))) {
      records_.totals[id] = records::DecodeTotals(*totals);
    }
  }
}

void DamagedStore::ReadDocuments(catalog::CollectionId collection,
                                 const std::function<void(bson::View)>& visit) const {
  const auto found = layouts_.find(collection);
  if (found == layouts_.end()) return;
  const Layout& layout = found->second;
  const Prefix documents = layout.live.documents().prefix;
  KeyRange unmoved = KeyRange::Within(DataBase(documents));
  if (layout.HasMoved()) {
    unmoved.begin += layout.frontier->moved;
    ReadMoved(layout, visit);
  }
  Read(documents.family, std::move(unmoved),
       [&](std::string_view /*key*/, std::string_view value) { visit(bson::View(value)); });
}

// Without the locator, which may be what is damaged.
void DamagedStore::ReadMoved(const Layout& layout,
                             const std::function<void(bson::View)>& visit) const {
  const MovedDocuments::Places places = MovedDocuments::PlacesOf(layout.next->documents());
  DocumentKey live_key;
  std::string ignored;
  for (size_t number = 0; number < places.size(); ++number) {
    const Prefix place = places[number];
    Read(place.family, KeyRange::Within(DataBase(place)), [&](auto key, std::string_view value) {
      const SideRecord record =
          place.family == Family::kSide ? SideRecord::Decode(value) : SideRecord{true, value};
      const auto lacks_it = [&](Prefix newer) {
        return db_
            ->Get(BaseReadOptions(), handles_[static_cast<size_t>(newer.family)].get(),
                  PrefixBytes(newer).append(key.substr(kPrefixBytes)), &ignored)
            .IsNotFound();
      };
      if (!record.put || !std::ranges::all_of(std::span(places).first(number), lacks_it)) return;
      live_key.Assign(layout.live, bson::View(record.value));
      if (live_key.bytes() < layout.frontier->moved) visit(bson::View(record.value));
    });
  }
}

std::vector<KeyRange> DamagedStore::ReadSessions(const Visit& visit) const {
  return Read(Family::kSessions, {"", std::string(kPastEveryKey)}, visit);
}

// A scan ends at the first bad block of any table. From there on each table lists its own keys, and
// a lookup decides each: it passes a damaged table that is older, or whose filter lacks the key.
std::vector<KeyRange> DamagedStore::Read(Family family, KeyRange range, const Visit& visit) const {
  rocksdb::ColumnFamilyHandle* handle = handles_[static_cast<size_t>(family)].get();
  rocksdb::ReadOptions options = BaseReadOptions();
  const rocksdb::Slice end(range.end);
  options.iterate_upper_bound = &end;
  const std::unique_ptr<rocksdb::Iterator> entry(db_->NewIterator(options, handle));
  for (entry->Seek(range.begin); entry->Valid(); entry->Next()) {
    visit(entry->key().ToStringView(), entry->value().ToStringView());
    range.begin.assign(entry->key().ToStringView()).push_back('\0');
  }
  if (entry->status().ok()) return {};

  std::vector<KeyRange> holes;
  const auto on_hole = [&](std::string from, std::string to) {
    holes.push_back({std::move(from), std::move(to)});
  };
  const auto on_key = [&](std::string_view key) {
    std::string value;
    const rocksdb::Status status = db_->Get(BaseReadOptions(), handle, key, &value);
    if (status.ok()) visit(key, value);
    if (!status.ok() && !status.IsNotFound()) on_hole(std::string(key), std::string(key) + '\0');
  };
  rocksdb::ColumnFamilyMetaData tables;
  db_->GetColumnFamilyMetaData(handle, &tables);
  for (const rocksdb::LevelMetaData& level : tables.levels) {
    for (const rocksdb::SstFileMetaData& table : level.files) {
      engine::ListReadableKeys(*engine::LocalEnv().GetFileSystem(), table, range.begin, range.end,
                               on_key, on_hole);
    }
  }
  return holes;
}

}  // namespace underway::store
