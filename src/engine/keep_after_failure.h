// Deletes no table or manifest once the database has failed.
//
// When a manifest write fails, its record may still reach the disk. RocksDB 7.8 then deletes the
// files that it was ingesting, which leaves a store that cannot open. So does a failed switch to
// a new manifest, after which the one that CURRENT names can be gone. The next start tidies
// instead.
#pragma once

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>

#include <atomic>

namespace underway::engine {

class KeepAfterFailure : public rocksdb::FileSystemWrapper {
 public:
  KeepAfterFailure(rocksdb::Env& env, const std::atomic<bool>& failed)
      : FileSystemWrapper(env.GetFileSystem()), failed_(failed) {}

  const char* Name() const override { return "underway.keep"; }

  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug) override {
    const bool is_manifest = path.find("/MANIFEST-") != std::string::npos;
    if (failed_ && (is_manifest || path.ends_with(".sst"))) return rocksdb::IOStatus::OK();
    return target()->DeleteFile(path, options, debug);
  }

 private:
  const std::atomic<bool>& failed_;
};

}  // namespace underway::engine
