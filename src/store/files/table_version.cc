#include "store/files/table_version.h"

#include "base/error.h"
#include "base/set_version.h"
#include "engine/levels.h"
#include "store/files/directory.h"
#include "store/tuning.h"

namespace underway::store {
namespace {

// An empty file, which spares later starts the look at the levels. Losing it costs only that.
constexpr const char* kMoved = "MOVED";

void GiveManyLevels(std::vector<rocksdb::ColumnFamilyDescriptor>& families) {
  for (size_t i = 0; i < families.size(); ++i) {
    if (HoldsDocuments(static_cast<Family>(i)))
      families[i].options.num_levels = engine::kManyLevels;
  }
}

}  // namespace

TableVersion::TableVersion(rocksdb::Env& env, std::filesystem::path directory,
                           std::shared_ptr<const std::atomic<int>> set_version)
    : env_(env),
      directory_(std::move(directory)),
      set_version_(std::move(set_version)),
      marked_(ReadCopySetVersion(env_, directory_) >= kSetVersion9) {}

rocksdb::Status TableVersion::Open(const rocksdb::DBOptions& options,
                                   std::vector<rocksdb::ColumnFamilyDescriptor> families,
                                   std::vector<rocksdb::ColumnFamilyHandle*>& handles,
                                   rocksdb::DB*& db) {
  if (!marked_) {
    const rocksdb::Status status = rocksdb::DB::Open(options, directory_, families, &handles, &db);
    if (status.ToString().find("more levels") == std::string::npos) return status;
    marked_ = true;  // The marker is lost or damaged.
  }
  GiveManyLevels(families);
  const std::string moved = directory_ / kMoved;
  if (env_.FileExists(moved).IsNotFound()) {
    engine::MoveToLastLevels(options, directory_, families);
    rocksdb::WriteStringToFile(&env_, "", moved).PermitUncheckedError();
  }
  return rocksdb::DB::Open(options, directory_, families, &handles, &db);
}

bool TableVersion::AllowsDenseBlocks() try {
  if (marked_ || *set_version_ < kSetVersion9) return marked_;
  const std::lock_guard lock(mutex_);
  if (!marked_) WriteCopyMarker(env_, directory_, kSetVersion9);
  return marked_ = true;
} catch (const Error&) {
  return false;  // Whatever is wrong with the disk, the table meets it too.
}

}  // namespace underway::store
