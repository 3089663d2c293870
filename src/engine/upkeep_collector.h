// Runs flushes and compactions as the scheduler's upkeep. RocksDB has no hook
// for that, but it shows a collector of table properties every key that it writes.
#pragma once

#include <rocksdb/table_properties.h>

#include <memory>
#include <optional>

#include "runtime/task.h"

namespace underway::engine {

class UpkeepCollectorFactory : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit UpkeepCollectorFactory(std::shared_ptr<runtime::Scheduler> scheduler)
      : scheduler_(std::move(scheduler)) {}

  const char* Name() const override { return kName; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context context) override {
    // Level 0 takes flushes, which barriers wait for.
    return new Collector(*scheduler_, context.level_at_creation == 0 ? runtime::Priority::kFlush
                                                                     : runtime::Priority::kUpkeep);
  }

 private:
  static constexpr const char* kName = "underway.upkeep";
  static constexpr size_t kBytesPerYield = 8 << 10;
  static constexpr size_t kBytesPerKey = 64;

  class Collector : public rocksdb::TablePropertiesCollector {
   public:
    Collector(runtime::Scheduler& scheduler, runtime::Priority priority)
        : scheduler_(scheduler), priority_(priority) {}

    const char* Name() const override { return kName; }
    rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& value,
                               rocksdb::EntryType /*type*/, rocksdb::SequenceNumber /*sequence*/,
                               uint64_t /*file_size*/) override {
      bytes_ += kBytesPerKey + value.size();
      if (bytes_ >= kBytesPerYield) {
        bytes_ = 0;
        if (!task_) {
          task_.emplace(scheduler_, priority_, runtime::Task::Options{.idles = scheduler_.busy()});
        }
        runtime::Yield();
      }
      return {};
    }
    rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override {
      // The table is synced after the task has ended. A job's own task lasts, and pays then.
      if (!task_) task_.emplace(scheduler_, priority_);
      if (runtime::Task::Current() == &*task_) {
        task_->Transfer(runtime::kWrite, {.operations = runtime::kOperationsPerFile}, [] {});
      }
      task_.reset();
      return {};
    }
    rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

   private:
    runtime::Scheduler& scheduler_;
    const runtime::Priority priority_;
    size_t bytes_ = 0;
    std::optional<runtime::Task> task_;
  };

  const std::shared_ptr<runtime::Scheduler> scheduler_;
};

}  // namespace underway::engine
