#include "store/database.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/file_system.h>
#include <rocksdb/listener.h>

#include <deque>
#include <map>
#include <set>

#include "base/logging.h"
#include "engine/cache_keeper.h"
#include "engine/table_reads.h"
#include "runtime/workers.h"
#include "store/column_collector.h"
#include "store/cursor.h"
#include "store/directory.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

constexpr uint64_t kMemtableEntryBytes = 32;  // Besides its key and value.
constexpr std::chrono::milliseconds kPostponement{20};
constexpr int kManyLevel0Tables = 20;  // Half of what slows writes.

// Their keys are distinct: a session's begins with a letter that no prefix reaches.
bool CachesValues(Family family) {
  return family == Family::kSessions || family == Family::kDocuments ||
         family == Family::kClustered || family == Family::kIds;
}

// The keys of a prefix that is to be freed.
struct Doomed {
  explicit Doomed(Prefix prefix) : id(prefix.id), first(PrefixBytes(prefix)) {}
  Doomed(const Doomed&) = delete;

  const uint32_t id;
  const std::string first;
  // Past every section, yet short of the next prefix, whose keys may be in a memtable.
  const std::string last = first + '\xff';
  const rocksdb::Slice begin{first};
  const rocksdb::Slice end{last};
};

// It may, though every key is deleted.
bool TakesSpace(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, const Doomed& keys) {
  constexpr uint64_t kNegligibleBytes = 64 << 10;
  const rocksdb::Range range(keys.begin, keys.end);
  uint64_t bytes = 0;
  Require(db.GetApproximateSizes({}, family, &range, 1, &bytes), "look for dropped data");
  return bytes > kNegligibleBytes;
}

bool HoldsAny(rocksdb::DB& db, rocksdb::ColumnFamilyHandle* family, const rocksdb::Slice& begin,
              const rocksdb::Slice& end) {
  rocksdb::ReadOptions options = BaseReadOptions();
  options.iterate_upper_bound = &end;
  const std::unique_ptr<rocksdb::Iterator> key(db.NewIterator(options, family));
  key->Seek(begin);
  Require(key->status(), "look for dropped data");
  return key->Valid();
}

}  // namespace

bool WritesAreSlowed(rocksdb::DB& db) {
  uint64_t delayed = 0;
  uint64_t stopped = 0;
  db.GetIntProperty(rocksdb::DB::Properties::kActualDelayedWriteRate, &delayed);
  db.GetIntProperty(rocksdb::DB::Properties::kIsWriteStopped, &stopped);
  return delayed != 0 || stopped != 0;
}

class Database::Listener : public rocksdb::EventListener {
 public:
  explicit Listener(Database& database) : database_(database) {}

  void OnFlushCompleted(rocksdb::DB* db, const rocksdb::FlushJobInfo& flush) override {
    if (flush.cf_name == FamilyName(Family::kMeta)) database_.OnFlushed(flush.largest_seqno);
    FitToSize(*db, database_.handles_[flush.cf_id]);
    database_.HurryUpkeepIfBehind(database_.handles_[flush.cf_id]);
    database_.small_tables_.OnFlushed(*db, database_.handles_[flush.cf_id], flush.file_path,
                                      flush.table_properties.data_size);
  }
  // RocksDB holds no lock here, and has only reserved the inputs.
  void OnCompactionBegin(rocksdb::DB* db, const rocksdb::CompactionJobInfo& job) override {
    if (job.compaction_reason == rocksdb::CompactionReason::kManualCompaction) return;
    uint64_t bytes = 0;
    for (const auto& [path, table] : job.table_properties) bytes += table->data_size;
    while (database_.postponer_.Postpones(bytes) && !database_.stopped_ &&
           !database_.scheduler_->upkeep_hurried() && !WritesAreSlowed(*db)) {
      ++database_.postponed_compactions_;
      std::this_thread::sleep_for(kPostponement);
      --database_.postponed_compactions_;
    }
  }
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/,
                         rocksdb::Status* status) override {
    database_.Stop(ToError(*status, "flush or compact the store"));
  }
  // Recovery would flush, and a sync that follows a failed one proves nothing.
  void OnErrorRecoveryBegin(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status /*status*/,
                            bool* recover) override {
    *recover = false;
  }

 private:
  Database& database_;
};

// When a manifest write fails, its record may still reach the disk. RocksDB 7.8 then deletes the
// files that it was ingesting, which leaves a store that cannot open. The next start tidies
// instead.
class Database::KeepAfterFailure : public rocksdb::FileSystemWrapper {
 public:
  explicit KeepAfterFailure(const Database& database)
      : FileSystemWrapper(database.env_.GetFileSystem()), database_(database) {}

  const char* Name() const override { return "underway.keep"; }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug) override {
    if (database_.stopped_ && path.ends_with(".sst")) return rocksdb::IOStatus::OK();
    return target()->DeleteFile(path, options, debug);
  }

 private:
  const Database& database_;
};

// Drops the prefixes that are being freed. Unlike a range tombstone it costs readers nothing.
class Database::GarbageFilter : public rocksdb::CompactionFilter {
 public:
  const char* Name() const override { return "underway.garbage"; }

  Decision FilterV2(int /*level*/, const rocksdb::Slice& key, ValueType /*type*/,
                    const rocksdb::Slice& /*value*/, std::string* /*changed*/,
                    std::string* skip_until) const override {
    const uint32_t id = LoadBigEndian32(key.data());
    if (!IsGarbage(id)) return Decision::kKeep;
    *skip_until = PrefixEnd({key.data(), kPrefixBytes});
    return Decision::kRemoveAndSkipUntil;
  }

  void Set(std::span<const Prefix> prefixes) {
    const std::lock_guard lock(mutex_);
    garbage_.clear();
    for (const Prefix prefix : prefixes) garbage_.insert(prefix.id);
    any_ = !garbage_.empty();
  }

 private:
  bool IsGarbage(uint32_t id) const {
    if (!any_.load(std::memory_order_relaxed)) return false;
    const std::lock_guard lock(mutex_);
    return garbage_.contains(id);
  }

  mutable std::mutex mutex_;
  std::set<uint32_t> garbage_;
  std::atomic<bool> any_ = false;
};

class Database::CacheUpdater : public rocksdb::WriteBatch::Handler {
 public:
  explicit CacheUpdater(Database& database) : database_(database) {}
  void Finish() { database_.values_.Write(cached_, database_.epoch_ + 1); }

  rocksdb::Status PutCF(uint32_t family, const rocksdb::Slice& key,
                        const rocksdb::Slice& value) override {
    return Update(family, key, value.ToStringView());
  }
  rocksdb::Status DeleteCF(uint32_t family, const rocksdb::Slice& key) override {
    return Update(family, key, std::nullopt);
  }

 private:
  rocksdb::Status Update(uint32_t family_id, const rocksdb::Slice& slice,
                         std::optional<std::string_view> value) {
    const auto family = static_cast<Family>(family_id);
    const std::string_view key = slice.ToStringView();
    if (CachesValues(family)) cached_.push_back({key, value});
    database_.NoteKey(family, key, value.has_value());
    return rocksdb::Status::OK();
  }

  Database& database_;
  std::vector<engine::ValueCache::Change> cached_;
};

Database::Database(const Tuning& tuning, std::filesystem::path directory, bool create)
    : env_(tuning.env),
      scheduler_(tuning.scheduler),
      directory_(std::move(directory)),
      flush_bytes_(tuning.flush_bytes),
      on_fault_([report = tuning.on_fault](const Error& fault) {
        // It may start the program again.
        runtime::RunInUsualClass([report, fault] { report(fault); });
      }),
      filter_(std::make_unique<GarbageFilter>()),
      guarded_env_(rocksdb::NewCompositeEnv(std::make_shared<KeepAfterFailure>(*this))),
      values_(tuning.value_cache_bytes) {
  if (tuning.value_cache_bytes > tuning.least_value_bytes) {
    cache_keeper_ = engine::KeepCache(*scheduler_, values_, tuning.least_value_bytes);
  }
  rocksdb::DBOptions options = tuning.ForDatabase();
  options.env = guarded_env_.get();
  options.create_if_missing = options.create_missing_column_families = create;
  options.listeners.push_back(std::make_shared<Listener>(*this));
  std::vector<rocksdb::ColumnFamilyDescriptor> families;
  for (int i = 0; i < kFamilyCount; ++i) {
    const auto family = static_cast<Family>(i);
    families.emplace_back(FamilyName(family), tuning.ForFamily(family));
    if (HasPrefixes(family)) families.back().options.compaction_filter = filter_.get();
  }
  files_.emplace(env_, directory_ / kFilesDirectory);
  files_->RemoveUnfinished();
  options.listeners.push_back(
      NewColumnListener(columns_.emplace(env_, directory_, tuning.columns)));

  rocksdb::DB* opened = nullptr;
  const rocksdb::Status status =
      rocksdb::DB::Open(options, directory_, families, &handles_, &opened);
  db_.reset(opened);
  for (rocksdb::ColumnFamilyHandle* handle : handles_) FitToSize(*db_, handle);
  // That is how RocksDB reports a missing CURRENT file or family.
  const bool incomplete = status.IsInvalidArgument();
  Require(incomplete ? rocksdb::Status::Corruption(status.ToString()) : status,
          "open the store in " + directory_.string());
  for (uint32_t id = 0; id < handles_.size(); ++id) CHECK(handles_[id]->GetID() == id);
  columns_->RemoveOrphans();
  for (const Family family : {Family::kDocuments, Family::kClustered}) {
    const PinnedFamily pinned = Pin(family);
    for (const rocksdb::LevelMetaData& level : pinned.tables->levels) {
      for (const rocksdb::SstFileMetaData& table : level.files) {
        columns_->Add(ColumnFiles::Table::At(table.relative_filename, table.size));
      }
    }
  }
}

Database::~Database() {
  db_->DisableManualCompaction();
  rocksdb::CancelAllBackgroundWork(db_.get(), /*wait=*/true);
  small_tables_.Stop();
  for (rocksdb::ColumnFamilyHandle* handle : handles_) {
    db_->DestroyColumnFamilyHandle(handle).PermitUncheckedError();
  }
  db_.reset();
  if (!retired_) return;
  try {
    RemoveTree(env_, directory_);
  } catch (const Error& error) {
    LogWarning("the replaced store stays until the next start: {}", error.what());
  }
}

void Database::HurryUpkeepIfBehind(rocksdb::ColumnFamilyHandle* family) {
  using Properties = rocksdb::DB::Properties;
  std::string tables = "0";
  db_->GetProperty(family, Properties::kNumFilesAtLevelPrefix + "0", &tables);
  if (std::stoi(tables) >= kManyLevel0Tables) scheduler_->HurryUpkeep();
}

uint64_t Database::Property(const std::string& name) const {
  uint64_t value = 0;
  db_->GetAggregatedIntProperty(name, &value);
  return value;
}

bool Database::Get(Family family, std::string_view key, const rocksdb::Snapshot* version,
                   Epoch epoch, Access access, rocksdb::PinnableSlice& value) {
  value.Reset();
  const bool cached = access == Access::kCached && CachesValues(family);
  if (cached && values_.Get(key, epoch, *value.GetSelf())) {
    value.PinSelf();
    return true;
  }
  rocksdb::ReadOptions options = BaseReadOptions();
  options.snapshot = version;
  options.fill_cache = access == Access::kCached;
  const rocksdb::Status status = db_->Get(options, handle(family), key, &value);
  engine::ThrowIfDiskAvoided();
  if (status.IsNotFound()) return false;
  RequireRead(status, family);
  if (cached) values_.Offer(key, epoch, value.ToStringView());
  return true;
}

void Database::NoteWrite(Family family, std::string_view key,
                         std::optional<std::string_view> value) {
  if (CachesValues(family)) values_.Write(key, epoch_ + 1, value);
  NoteKey(family, key, value.has_value());
}

void Database::NoteKey(Family family, std::string_view key, bool put) {
  if (put && HasPrefixes(family)) gaps_->NotePut(key, epoch_ + 1);
  if (layer_) layer_->Retire(family, key, epoch_ + 1);
}

void Database::Write(rocksdb::WriteBatch& batch) {
  CacheUpdater updater(*this);
  CHECK(batch.Iterate(&updater).ok());
  updater.Finish();
  WriteToMemtables(batch);
}

void Database::WriteUnseen(const Layer::Item& item) {
  rocksdb::WriteBatch batch;
  Require(batch.Put(handle(item.family), item.key, item.value.value_or("")), "prepare a write");
  WriteToMemtables(batch);
}

void Database::WriteToMemtables(rocksdb::WriteBatch& batch) {
  ThrowIfStopped();
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  const rocksdb::Status status = db_->Write(options, &batch);
  if (!status.ok()) Stop(ToError(status, "write to the store"));
  ThrowIfStopped();
  unflushed_bytes_ += batch.GetDataSize() + batch.Count() * kMemtableEntryBytes;
}

void Database::EndStep(rocksdb::WriteBatch& batch, Position position) {
  // Of all records in the meta family, only this batch's and later ones reach the ticket.
  const Ticket ticket = db_->GetLatestSequenceNumber() + 1;
  Write(batch);
  last_ = {ticket, position};
  ++epoch_;
}

void Database::SetLayer(std::shared_ptr<Layer> layer) {
  layer_ = std::move(layer);
  if (layer_) overdue_at_bytes_ = unflushed_bytes_ + layer_->bytes() + flush_bytes_;
}

bool Database::LayerIsOverdue() const { return layer_ && unflushed_bytes_ >= overdue_at_bytes_; }

void Database::StartFlush() {
  postponer_.Flushing(unflushed_bytes_.exchange(0));
  {
    const std::lock_guard lock(mutex_);
    flushing_.push_back(last_);
  }
  rocksdb::FlushOptions options;
  options.wait = false;
  options.allow_write_stall = true;
  const rocksdb::Status status = db_->Flush(options, handles_);
  if (!status.ok()) Stop(ToError(status, "flush the store"));
  ThrowIfStopped();
}

void Database::FlushIfIdle(Ticket wanted) {
  ThrowIfStopped();
  std::unique_lock lock(mutex_);
  if (durable_ >= wanted || !flushing_.empty() || layer_) return;
  lock.unlock();
  StartFlush();
}

void Database::FlushIfFull() {
  if (unflushed_bytes_ < flush_bytes_ || layer_) return;
  StartFlush();
  const std::lock_guard lock(mutex_);
  if (flushing_.size() > 1) scheduler_->HurryUpkeep();  // A memtable has filled during a flush.
}

void Database::OnFlushed(rocksdb::SequenceNumber newest) {
  const std::lock_guard lock(mutex_);
  for (; !flushing_.empty() && flushing_.front().ticket <= newest; flushing_.pop_front()) {
    durable_ = flushing_.front().ticket;
    durable_position_ = flushing_.front().position;
  }
  flushed_.notify_all();
}

bool Database::IsDurable(Ticket ticket) const {
  const std::lock_guard lock(mutex_);
  return durable_ >= ticket;
}

bool Database::AwaitDurableOrIdle(Ticket ticket) {
  std::unique_lock lock(mutex_);
  flushed_.wait(lock, [&] { return durable_ >= ticket || flushing_.empty() || failure_; });
  if (durable_ < ticket && failure_) throw Error(*failure_);
  return durable_ >= ticket;
}

void Database::Free(std::span<const Prefix> prefixes) {
  ThrowIfStopped();
  const engine::Postponer::Waiver waiver(
      postponer_);  // A compaction may hold some of these tables.
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.allow_write_stall = true;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForce;
  filter_->Set(prefixes);
  const absl::Cleanup done = [this] { filter_->Set({}); };
  std::map<Family, std::deque<Doomed>> by_family;
  for (const Prefix prefix : prefixes) by_family[prefix.family].emplace_back(prefix);
  for (const auto& [which, all] : by_family) {
    rocksdb::ColumnFamilyHandle* family = handle(which);
    std::vector<rocksdb::RangePtr> ranges;
    for (const Doomed& each : all) ranges.emplace_back(&each.begin, &each.end);
    // All at once: each edit of the set of tables costs time for every table that stays.
    const auto unlink = [&] {
      Require(rocksdb::DeleteFilesInRanges(db_.get(), family, ranges.data(), ranges.size()),
              "free dropped data");
    };
    unlink();
    for (const Doomed& each : all) {
      // A compaction that was already running can carry keys past both steps, so look again.
      for (bool large = TakesSpace(*db_, family, each);
           large || HoldsAny(*db_, family, each.begin, each.end); large = false) {
        Require(db_->CompactRange(options, family, &each.begin, &each.end), "free dropped data");
        unlink();
      }
    }
  }
}

void Database::RequireRead(const rocksdb::Status& status, Family family) const {
  if (status.ok()) return;
  const Error error = ToError(status, "read the store");
  if (error.code() == Code::kDataCorruptionDetected && family != Family::kSide && !retired_) {
    on_fault_(error);
  }
  throw Error(error);
}

void Database::Stop(const Error& error) {
  {
    const std::lock_guard lock(mutex_);
    if (failure_) return;
    failure_ = error;
    stopped_ = true;
    flushed_.notify_all();
  }
  if (retired_) return;
  LogError("the store takes no more changes: {}", error.what());
  on_fault_(error);
}

void Database::ThrowIfStopped() const {
  if (!stopped_) return;
  const std::lock_guard lock(mutex_);
  throw Error(*failure_);
}

void Database::Retire() {
  retired_ = true;
  Stop({Code::kInterruptedDueToReplStateChange, "the store was replaced by a copy of another"});
  rocksdb::CancelAllBackgroundWork(db_.get());
}

}  // namespace underway::store
