// Counts the bytes that flushes and compactions write, on a scale model of one family of documents.
//
// Documents, memtables, levels and tables all shrink, so that the model has the real number of
// levels and tables. Every figure is given at full scale.
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/merge_operator.h>
#include <rocksdb/perf_context.h>

#include <CLI/CLI.hpp>
#include <thread>

#include "base/coding.h"
#include "bench/invoices.h"
#include "engine/compactor.h"
#include "engine/levels.h"
#include "engine/options.h"
#include "engine/partitioner.h"
#include "engine/status.h"
#include "meter.h"
#include "support/temp_dir.h"

namespace underway {
namespace {

using engine::Require;

constexpr size_t kValueBytes = 300;
constexpr double kRecordBytes = kValueBytes + 18;  // With its key, filter and index.
constexpr size_t kChangeBytes = 12;
constexpr int kRounds = 5;
constexpr int kReads = 20'000;

struct Settings {
  double documents = 1.2e9;
  double document_bytes = 1670;
  double flush_mb = 256;
  uint64_t records = 2'000'000;
  double turnover = 1;
  double update_share = 0.5;
  double compressed_share = 0.43;
  bool balance = false;
  bool uniform = false;
  bool changes = false;
  bool scattered = false;
  int levels = engine::kManyLevels;
  std::string options;
};

// A change replaces the start of its document.
class Overwrite : public rocksdb::AssociativeMergeOperator {
  const char* Name() const override { return "overwrite"; }
  bool Merge(const rocksdb::Slice& /*key*/, const rocksdb::Slice* old, const rocksdb::Slice& change,
             std::string* merged, rocksdb::Logger* /*log*/) const override {
    *merged = old != nullptr ? old->ToString() : "";
    merged->replace(0, change.size(), change.ToStringView());
    return true;
  }
};

class Model {
 public:
  explicit Model(const Settings& settings) : settings_(settings) {
    rocksdb::Options options(
        engine::DatabaseOptions(*rocksdb::Env::Default(), 1, 1),
        engine::FamilyOptions({.block_bytes = 4096,
                               .point_reads = true,
                               .scattered_updates = true,
                               .own_compactions = true},
                              engine::NewBlockCache(64 << 20), flush_bytes_, scheduler_));
    options.num_levels = settings.levels;
    if (!settings.options.empty()) {
      options.level0_file_num_compaction_trigger = engine::CompactionLimits::kLevel0Tables;
      options.max_bytes_for_level_base = 8 * flush_bytes_;
      options.num_levels = engine::kFewLevels;
      Require(rocksdb::GetOptionsFromString(options, settings.options, &options), "read options");
    }
    options.compression = rocksdb::kNoCompression;
    options.create_if_missing = true;
    options.force_consistency_checks = false;
    options.memtable_prefix_bloom_size_ratio = 0;
    options.merge_operator = std::make_shared<Overwrite>();
    for (uint64_t* bytes : {&options.max_bytes_for_level_base, &options.target_file_size_base,
                            &options.blob_file_size}) {
      *bytes = Scaled(*bytes);
    }
    options.sst_partitioner_factory = std::make_shared<engine::Partitioning>();
    const engine::CompactionLimits limits{.least_table_bytes = options.target_file_size_base};
    if (settings.options.empty()) {  // The load then leaves tables as a Compactor would have.
      options.target_file_size_base =
          std::max(limits.least_table_bytes, settings.records * kValueBytes / 512);
    }
    rocksdb::DB* opened = nullptr;
    Require(rocksdb::DB::Open(options, dir_.path(), &opened), "open the model");
    db_.reset(opened);
    compactor_.emplace(*db_, db_->DefaultColumnFamily(), 1,
                       engine::Compactor::Hooks{.limits = [own = limits] { return own; }});
  }

  void Run() {
    Load();
    const auto writes = static_cast<uint64_t>(settings_.turnover * Count() / kRounds);
    const auto per_flush = static_cast<uint64_t>(settings_.compressed_share * Scaled(flush_bytes_));
    uint64_t unflushed = 0;
    for (int round = 0; round < kRounds; ++round) {
      const double before = written_;
      for (uint64_t i = 0; i < writes; ++i) {
        unflushed += Write();
        if (unflushed < per_flush) continue;
        unflushed = 0;
        Flush();
      }
      fmt::print("{:6.0f} B for each write, {:4.2f} of the live size, {} tables, {:.1f} runs\n",
                 (written_ - before) / writes * stored_bytes_ / kRecordBytes,
                 Size() / (Count() * kRecordBytes), Tables(), runs_ / flushes_);
      runs_ = flushes_ = 0;
      std::fflush(stdout);
    }
    fmt::print("{:.2f} tables read for each document\n", TablesRead());
  }

 private:
  uint64_t Scaled(uint64_t bytes) const { return static_cast<uint64_t>(bytes * scale_); }
  double Count() const { return static_cast<double>(end_ - oldest_); }

  std::string Key(uint64_t id) const {
    constexpr uint32_t kOdd = 0x9e3779b1;
    std::string key(4, '\0');
    PutBigEndian32(key, settings_.scattered ? id * kOdd : id);
    return key;
  }

  void Load() {
    while (end_ < settings_.records) Require(db_->Put(no_log_, Key(end_++), value_), "load");
    rocksdb::CompactRangeOptions whole;
    whole.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
    for (int pass = 0; pass < 2; ++pass)
      Require(db_->CompactRange(whole, nullptr, nullptr), "load");
    Flush();
  }

  // As the load generator does. Returns the bytes.
  uint64_t Write() {
    const double dice = random_.Fraction();
    if (dice < settings_.update_share) {
      const double age = std::pow(random_.Fraction(), settings_.uniform ? 1 : 4);
      const std::string key = Key(end_ - 1 - static_cast<uint64_t>(age * Count()));
      const std::string_view value(value_.data(), settings_.changes ? kChangeBytes : kValueBytes);
      Require(settings_.changes ? db_->Merge(no_log_, key, value) : db_->Put(no_log_, key, value),
              "update");
      return key.size() + value.size();
    }
    const bool deletes = settings_.balance && dice >= (1 + settings_.update_share) / 2;
    Require(deletes ? db_->Delete(no_log_, Key(oldest_++)) : db_->Put(no_log_, Key(end_++), value_),
            "write");
    return deletes ? kChangeBytes : kValueBytes;
  }

  uint64_t Property(const std::string& name) const {
    uint64_t value = 0;
    db_->GetIntProperty(name, &value);
    return value;
  }
  double Size() const {
    return Property("rocksdb.live-sst-files-size") + Property("rocksdb.live-blob-file-size");
  }
  size_t Tables() const {
    rocksdb::ColumnFamilyMetaData tables;
    db_->GetColumnFamilyMetaData(&tables);
    return tables.file_count;
  }

  // It leaves no compaction due.
  void Flush() {
    Require(db_->Flush({}), "flush");
    db_->ReleaseSnapshot(db_->GetSnapshot());  // RocksDB then rewrites tables with none beneath.
    if (settings_.options.empty()) compactor_->Wake();
    while (!compactor_->idle() ||
           Property("rocksdb.compaction-pending") + Property("rocksdb.num-running-compactions")) {
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
    written_ = test::IoCount("wchar:");
    CountRuns();
  }

  // That a seek must look into.
  void CountRuns() {
    rocksdb::ColumnFamilyMetaData tables;
    db_->GetColumnFamilyMetaData(&tables);
    const std::string key = Key(oldest_ + random_.Below(end_ - oldest_));
    for (const rocksdb::LevelMetaData& level : tables.levels) {
      for (const auto& table : level.files) {
        runs_ += table.smallestkey <= key && key <= table.largestkey ? 1 : 0;
      }
    }
    ++flushes_;
  }

  double TablesRead() {
    rocksdb::SetPerfLevel(rocksdb::kEnableCount);
    rocksdb::get_perf_context()->Reset();
    std::string value;
    for (int i = 0; i < kReads; ++i) {
      Require(db_->Get({}, Key(oldest_ + random_.Below(end_ - oldest_)), &value), "read");
    }
    return static_cast<double>(rocksdb::get_perf_context()->bloom_sst_hit_count) / kReads;
  }

  const Settings settings_;
  const double stored_bytes_ = settings_.compressed_share * settings_.document_bytes;
  const double scale_ = settings_.records * kRecordBytes / (settings_.documents * stored_bytes_);
  const uint64_t flush_bytes_ = static_cast<uint64_t>(settings_.flush_mb * (1 << 20));
  const std::string value_ = std::string(kValueBytes, 'x');
  const rocksdb::WriteOptions no_log_ = [] {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    return options;
  }();
  const std::shared_ptr<runtime::Scheduler> scheduler_ = runtime::MakeScheduler();
  bench::Random random_{1, 1};
  test::TempDir dir_;
  std::unique_ptr<rocksdb::DB> db_;
  std::optional<engine::Compactor> compactor_;
  uint64_t oldest_ = 0;
  uint64_t end_ = 0;
  double written_ = 0;
  double runs_ = 0, flushes_ = 0;  // In this round.
};

}  // namespace
}  // namespace underway

int main(int argc, char** argv) {
  underway::Settings settings;
  CLI::App app("Models the compaction of documents, in a directory under $TMPDIR.");
  app.option_defaults()->always_capture_default();
  app.add_option("--documents", settings.documents, "At full scale");
  app.add_option("--document-bytes", settings.document_bytes);
  app.add_option("--flush-mb", settings.flush_mb);
  app.add_option("--records", settings.records, "The documents of the model");
  app.add_option("--turnover", settings.turnover, "Writes for each document");
  app.add_flag("--balance", settings.balance, "Delete as many as are inserted");
  app.add_flag("--uniform", settings.uniform, "Update old documents as often as new ones");
  app.add_flag("--changes", settings.changes, "Store an update's change, not its document");
  app.add_flag("--scattered", settings.scattered, "New keys fall anywhere, as an index's do");
  app.add_option("--levels", settings.levels);
  app.add_option("--update-share", settings.update_share);
  app.add_option("--compressed-share", settings.compressed_share,
                 "What a table takes of a document");
  app.add_option("--options", settings.options,
                 "RocksDB's, as a=b;c=d. Its own picker then compacts");
  CLI11_PARSE(app, argc, argv);
  underway::Model(settings).Run();
}
