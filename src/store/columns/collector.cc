#include "store/columns/collector.h"

#include <rocksdb/db.h>
#include <rocksdb/listener.h>
#include <rocksdb/table_properties.h>

#include "store/columns/output.h"
#include "store/tuning.h"

namespace underway::store {
namespace {

constexpr const char* kName = "underway.columns";

// A collector sees the records, but only a listener hears which table they are for. RocksDB calls
// both on the thread that writes the table. If it ever did not, the counts of records would differ.
struct Writing {
  std::string table;
  std::shared_ptr<ColumnOutput> output;
};
thread_local Writing writing;

bool HoldsDocuments(const std::string& family) {
  return family == FamilyName(Family::kDocuments) || family == FamilyName(Family::kClustered);
}

class Listener : public rocksdb::EventListener {
 public:
  explicit Listener(ColumnFiles& files) : files_(files) {}

  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& table) override {
    if (HoldsDocuments(table.cf_name)) {
      writing = {table.file_path, std::make_shared<ColumnOutput>(files_)};
    }
  }
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& table) override {
    const auto [path, output] = std::exchange(writing, {});
    if (!HoldsDocuments(table.cf_name) || !table.status.ok()) return;
    if (path == table.file_path && output->records() == table.table_properties.num_entries) {
      output->Finish(path, table.file_size);
    }
    files_.Add(ColumnFiles::Table::At(table.file_path, table.file_size),
               output ? output->written() : std::nullopt);
  }
  // TableWriter names the columns after its table.
  void OnExternalFileIngested(rocksdb::DB* db,
                              const rocksdb::ExternalFileIngestionInfo& table) override {
    uint64_t bytes = 0;
    if (HoldsDocuments(table.cf_name) &&
        db->GetEnv()->GetFileSize(table.internal_file_path, &bytes).ok()) {
      files_.Add(ColumnFiles::Table::At(table.internal_file_path, bytes),
                 std::filesystem::path(table.external_file_path).stem());
    }
  }
  void OnTableFileDeleted(const rocksdb::TableFileDeletionInfo& table) override {
    files_.Remove(ColumnFiles::Table::At(table.file_path, 0).name);
  }

 private:
  ColumnFiles& files_;
};

class Collector : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return kName; }
  rocksdb::Status AddUserKey(const rocksdb::Slice& key, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t file_size) override {
    if (!output_) return {};
    if (type == rocksdb::kEntryMerge) {
      output_->AddOverlay(key.ToStringView(), value.ToStringView(), file_size);
    } else {
      output_->Add(key.ToStringView(),
                   type == rocksdb::kEntryPut ? std::optional(value.ToStringView()) : std::nullopt,
                   file_size);
    }
    return {};
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override { return {}; }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  const std::shared_ptr<ColumnOutput> output_ = writing.output;
};

class Collectors : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kName; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new Collector;
  }
};

}  // namespace

std::shared_ptr<rocksdb::EventListener> NewColumnListener(ColumnFiles& files) {
  return std::make_shared<Listener>(files);
}

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewColumnCollectors() {
  return std::make_shared<Collectors>();
}

}  // namespace underway::store
