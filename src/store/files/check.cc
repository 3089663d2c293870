#include "store/files/check.h"

#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>

#include <algorithm>

#include "engine/bloom_filter.h"
#include "engine/files.h"
#include "engine/levels.h"
#include "engine/options.h"
#include "engine/overlay_operator.h"
#include "engine/table_reads.h"
#include "store/files/directory.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

namespace fs = std::filesystem;

constexpr size_t kCacheBytes = 1 << 20;
constexpr size_t kReadAheadBytes = 1 << 20;
constexpr int kOpenFiles = 32;

bool IsTable(const fs::path& file) { return file.extension() == ".sst"; }

}  // namespace

rocksdb::Options ReadingOptions(size_t cache_bytes) {
  rocksdb::Options options(engine::DatabaseOptions(engine::LocalEnv(), 1, 1), {});
  options.max_open_files = kOpenFiles;
  options.num_levels = engine::kManyLevels;
  options.merge_operator = std::make_shared<engine::OverlayOperator>();
  // RocksDB reads the parts of a filter only to cache them, and only if it knows the policy.
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(cache_bytes);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(engine::BloomFilter::kBitsPerKey));
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  return options;
}

void CheckFile(const fs::path& file) {
  if (!IsTable(file)) return;
  rocksdb::SstFileReader reader(ReadingOptions(kCacheBytes));
  const std::string action = "read " + file.string();
  Require(reader.Open(file), action);
  rocksdb::ReadOptions options = BaseReadOptions();
  options.readahead_size = kReadAheadBytes;
  Require(reader.VerifyChecksum(options), action);
}

void CheckCheckpoint(const fs::path& directory) {
  rocksdb::Env& env = engine::LocalEnv();
  if (!ReadMarker(env, directory)) {
    Fail(Code::kDataCorruptionDetected, "{} is not a whole checkpoint", directory.string());
  }
  const rocksdb::Options options = ReadingOptions(kCacheBytes);
  const std::string action = "open the checkpoint in " + directory.string();
  std::vector<std::string> names;
  Require(rocksdb::DB::ListColumnFamilies(options, directory, &names), action);
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  families.reserve(names.size());
  for (const std::string& name : names) families.emplace_back(name, options);
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* opened = nullptr;
  Require(rocksdb::DB::OpenForReadOnly(options, directory, families, &handles, &opened), action);
  const std::unique_ptr<rocksdb::DB> db(opened);
  for (rocksdb::ColumnFamilyHandle* handle : handles) {
    db->DestroyColumnFamilyHandle(handle).PermitUncheckedError();
  }

  // RocksDB takes a manifest that has lost its end for an older one.
  std::vector<rocksdb::LiveFileMetaData> named;
  db->GetLiveFilesMetaData(&named);
  const auto present = std::ranges::count_if(engine::ListDirectory(env, directory), IsTable);
  if (names.size() != kFamilyCount || present != std::ssize(named)) {
    Fail(Code::kDataCorruptionDetected, "the manifest in {} has lost its end", directory.string());
  }
}

}  // namespace underway::store
