// Reads one of RocksDB's table files forward, without its cache or locks.
//
// It knows block-based tables of format version 5 as options.h sets them up: XXH3 checksums, LZ4 or
// no compression, and an index of one or two levels. Anything else is Code::kUnsupportedFormat, and
// damage is Code::kDataCorruptionDetected. One thread.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "base/short_bytes.h"
#include "engine/table_format.h"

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
  // To the first key at or after `key`, unless it is already past that.
  void SkipTo(std::string_view key);
  std::string_view key() const {
    return data_.key().substr(0, data_.key().size() - sst::kTagBytes);
  }
  std::string_view value() const { return value_; }
  bool deleted() const { return deleted_; }
  // 0 in a table that was ingested.
  uint64_t sequence() const { return sst::SequenceOf(Load<uint64_t>(key().end())); }
  // Of the block that holds the key.
  uint64_t offset() const { return offset_; }

 private:
  using Handle = sst::Handle;

  // The entries of one block.
  class Block {
   public:
    void Assign(std::string_view contents);
    bool done() const { return at_ == end_; }
    std::string_view key() const { return key_.view(); }
    std::string_view NextValue();
    // In an index, whose values have no length and may be deltas.
    Handle NextHandle();

    std::string buffer;  // For the contents.

   private:
    uint64_t Varint();
    std::string_view Take(uint64_t size);
    void TakeKey(uint64_t shared, uint64_t added);

    const char* at_ = nullptr;
    const char* end_ = nullptr;
    ByteBuffer key_;
    Handle last_;
  };

  std::string_view Read(Handle extent, std::string& buffer) const;
  void Unpack(Handle handle, std::string_view stored, Block& block, bool borrow) const;
  void ReadBlock(Handle handle, Block& block);
  void ReadData(Handle handle);
  void ReadProperties(Handle directory);
  std::string_view LastKey(const Block& index) const;
  std::optional<Handle> Find(Block& index, std::string_view begin) const;
  bool NextDataBlock(std::string_view begin);

  const std::string path_;
  const uint64_t size_;
  std::unique_ptr<rocksdb::FSRandomAccessFile> file_;
  bool partitioned_ = false;
  size_t index_tag_bytes_ = 0;
  Block top_, index_, data_;
  std::string scratch_;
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
