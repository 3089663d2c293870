// Lets a thread give up the compaction that it runs, which RocksDB 7.8 cannot cancel: a write to
// its table is refused. RocksDB then deletes the output, and the listener must ignore the error.
#pragma once

#include <rocksdb/file_system.h>

#include <functional>
#include <memory>

namespace underway::engine {

// While one exists, its thread writes tables only as long as `go_on` holds and the disk has room.
class Abandonable {
 public:
  explicit Abandonable(std::function<bool()> go_on) : go_on_(std::move(go_on)) { current_ = this; }
  ~Abandonable() { current_ = nullptr; }
  Abandonable(const Abandonable&) = delete;
  Abandonable& operator=(const Abandonable&) = delete;

  // Whether this thread has given up.
  static bool Abandoned() { return current_ != nullptr && current_->abandoned_; }

  // The database must write through this.
  class FileSystem : public rocksdb::FileSystemWrapper {
   public:
    using FileSystemWrapper::FileSystemWrapper;
    const char* Name() const override { return "underway.abandonable"; }
    rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                      std::unique_ptr<rocksdb::FSWritableFile>* file,
                                      rocksdb::IODebugContext* debug) override;
  };

 private:
  class Table;

  rocksdb::IOStatus Note(rocksdb::IOStatus status);

  static inline thread_local Abandonable* current_ = nullptr;
  const std::function<bool()> go_on_;
  bool abandoned_ = false;
};

}  // namespace underway::engine
