// Reads one of RocksDB's table files forward, without its cache or locks.
// It throws as table_blocks.h says. One thread.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "engine/table_blocks.h"

namespace rocksdb {
class FileSystem;
class FSRandomAccessFile;
}  // namespace rocksdb

namespace underway::engine {

class TableFile {
 public:
  // Starts at the first key at or after `begin`.
  TableFile(rocksdb::FileSystem& files, std::string path, uint64_t size, std::string_view begin);
  ~TableFile();

  // Versions of one key come newest first.
  bool valid() const { return valid_; }
  void Next();
  // As Next, but only to another key of the same block. False if that is not what plainly follows.
  bool NextInBlock() {
    if (!data_.NextHasOtherKey()) return false;
    value_ = data_.NextValue();
    deleted_ = sst::IsTombstone(data_.key());
    return true;
  }
  // At or above every key of this block.
  std::string_view block_bound() const { return LastKey(index_); }
  // To the first key at or after `key`, unless it is already past that.
  void SkipTo(std::string_view key);
  std::string_view key() const {
    return data_.key().substr(0, data_.key().size() - sst::kTagBytes);
  }
  std::string_view value() const { return value_; }
  bool deleted() const { return deleted_; }
  bool is_overlay() const { return *key().end() == sst::kOverlay; }
  // 0 in a table that was ingested.
  uint64_t sequence() const { return sst::SequenceOf(Load<uint64_t>(key().end())); }
  // Of the block that holds the key.
  uint64_t offset() const { return offset_; }

 private:
  using Handle = sst::Handle;

  using Block = sst::Block;

  sst::Input input() const { return {*file_, path_, size_}; }
  void ReadData(Handle handle);
  std::string_view LastKey(const Block& index) const;
  std::optional<Handle> Find(Block& index, std::string_view begin) const;
  bool NextDataBlock(std::string_view begin);

  const std::string path_;
  const uint64_t size_;
  std::unique_ptr<rocksdb::FSRandomAccessFile> file_;
  size_t index_tag_bytes_ = 0;
  Block top_, index_, data_;
  std::string top_buffer_, index_buffer_, data_buffer_;
  std::string window_buffer_;
  std::string_view window_;  // Data blocks read ahead, from `window_offset_`.
  uint64_t window_offset_ = 0;
  uint64_t prefetched_ = 0;
  uint64_t offset_ = 0;
  bool valid_ = true;
  bool deleted_ = false;
  std::string_view value_;
};

}  // namespace underway::engine
