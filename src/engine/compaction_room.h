// Gives up a compaction whose output would fill the disk, so that the store can go on.
//
// RocksDB 7.8 cannot cancel one, so a write to its table is refused. RocksDB then deletes the
// output and tries again later, provided that a listener clears the error.
#pragma once

#include <rocksdb/file_system.h>

#include <functional>
#include <memory>

#include "engine/compaction_outputs.h"
#include "runtime/disk_ledger.h"

namespace underway::engine {

// The database must write through it. The static methods are about the calling thread.
class CompactionRoom : public rocksdb::FileSystemWrapper {
 public:
  CompactionRoom(const std::shared_ptr<rocksdb::FileSystem>& files,
                 const runtime::DiskLedger& ledger, CompactionOutputs& outputs)
      : FileSystemWrapper(files), ledger_(ledger), outputs_(outputs) {}

  // Before each table is created.
  static void OnTableStarted(bool by_compaction, int job);
  // While a table is created: whether it is a compaction's.
  static bool IsCompacting();
  // Whether a compaction failed because it was given up, or found no room.
  static bool GaveUp(const rocksdb::Status& failure);

  // While one exists, compactions are also given up unless `go_on` holds. It must span one
  // compaction, and at its end deletes the tables of one that was given up. RocksDB would leave
  // them for hours if a flush that began earlier is still ending.
  class Condition {
   public:
    Condition(rocksdb::Env& env, const std::function<bool()>& go_on);
    ~Condition();
    Condition(const Condition&) = delete;
    Condition& operator=(const Condition&) = delete;

   private:
    rocksdb::Env& env_;
  };

  const char* Name() const override { return "underway.room"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* debug) override;

 private:
  const runtime::DiskLedger& ledger_;
  CompactionOutputs& outputs_;
};

}  // namespace underway::engine
