// A collection's documents as the table files hold them: as of some step no earlier than the last
// barrier, and without what is still in memory. It is for the scan of a job, which any state since
// its first step serves, and takes about two thirds of the time of a Cursor.
//
// It keeps those files from being removed, so hold it for seconds only. Thread-safe.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/short_bytes.h"
#include "store/cursor.h"
#include "store/store.h"

namespace rocksdb {
class Iterator;
}

namespace underway::store {

class Flushed {
 public:
  Flushed(Store& store, Prefix documents);
  ~Flushed();

  class Scan;

 private:
  struct File {
    std::string path;
    uint64_t bytes;
    std::string first, last;
  };
  using Level = std::vector<File>;  // In order, and disjoint.

  std::shared_ptr<Database> database_;
  Prefix prefix_;
  std::unique_ptr<rocksdb::Iterator> pin_;
  std::vector<Level> levels_;  // Of two versions of a key, the earlier level holds the newer.
};

// Forward, like a Cursor over documents. One thread.
class Flushed::Scan {
 public:
  // `range` must have an end.
  Scan(const Flushed& flushed, const KeyRange& range);
  ~Scan();

  bool Valid() const { return valid_; }
  void Next();
  std::string_view key() const { return key_.view().substr(base_size_); }
  std::string_view value() const { return value_; }

 private:
  class LevelReader;

  void Open();
  bool Advance();
  bool Elect();

  const Flushed& flushed_;
  size_t base_size_;
  std::string begin_, end_;
  std::vector<LevelReader> readers_;
  LevelReader* leader_ = nullptr;  // At `key_`.
  Fence fence_;  // No other reader has a key before its limit, and the range none after.
  bool valid_ = false;
  ByteBuffer key_;
  std::string_view value_;
};

}  // namespace underway::store
