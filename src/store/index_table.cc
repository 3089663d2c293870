#include <rocksdb/file_system.h>
#include <rocksdb/table.h>

#include <map>
#include <vector>

#include "base/last_key.h"
#include "engine/block_compressor.h"
#include "engine/block_ends.h"
#include "engine/table_format.h"
#include "store/database.h"
#include "store/rocks.h"
#include "store/table_builder.h"
#include "store/target.h"

namespace underway::store {
namespace {

using engine::sst::Handle;

constexpr size_t kAppendBytes = 256 << 10;
constexpr uint32_t kExternalFileVersion = 2;

template <class T>
std::string Fixed(T value) {
  std::string bytes;
  PutFixed(bytes, value);
  return bytes;
}

std::string Varint(uint64_t value) {
  std::string bytes;
  PutVarint(bytes, value);
  return bytes;
}

std::string Encode(Handle handle) { return Varint(handle.offset) + Varint(handle.size); }

// Each key that it stores is `prefix`, the key given and, if `tagged`, the tag of a value.
class BlockBuilder {
 public:
  BlockBuilder(int restart_interval, std::string prefix = {}, bool tagged = false)
      : restart_interval_(restart_interval),
        prefix_(std::move(prefix)),
        tag_bytes_(tagged ? engine::sst::kTagBytes : 0) {}

  size_t Shared(std::string_view key) const { return last_key_.Shared(key); }

  // `shared` is Shared(key). Returns where the entry's tag is.
  [[gnu::always_inline]] uint32_t Add(PaddedKey padded, std::string_view value, size_t shared) {
    const std::string_view key = padded.bytes;
    last_key_.Set(key);
    const size_t start = bytes_.size();
    bytes_.resize(start + 3 * kMaxVarintBytes + kPrefixBytes + key.size() + engine::sst::kTagBytes +
                  value.size() + kPaddingBytes);
    char* at = bytes_.data() + start;
    const bool restarts = until_restart_-- == 0;
    if (restarts) {
      until_restart_ = restart_interval_ - 1;
      restarts_.push_back(start);
      shared = 0;
    }
    const size_t whole_prefix = restarts ? prefix_.size() : 0;
    at = WriteVarint(at, prefix_.size() - whole_prefix + shared);
    at = WriteVarint(at, whole_prefix + key.size() - shared + tag_bytes_);
    at = WriteVarint(at, value.size());
    if (restarts) at = CopyBytes(at, prefix_);
    at = padded.CopyTo(at, shared);
    StoreAt(at, uint64_t{engine::sst::kValue});
    bytes_.resize(CopyBytes(at + tag_bytes_, value) - bytes_.data());
    return at - bytes_.data();
  }
  void Add(std::string_view key, std::string_view value) {
    LastKey copy;
    copy.Set(key);
    Add(copy.padded(), value, Shared(key));
  }

  // Valid until the next entry, which begins another block. Padding follows it.
  std::string_view Finish() {
    for (const uint32_t restart : restarts_) PutFixed(bytes_, restart);
    PutFixed(bytes_, static_cast<uint32_t>(restarts_.size()));
    bytes_.reserve(bytes_.size() + kPaddingBytes);
    const std::string_view contents = bytes_.view();
    bytes_.clear();
    restarts_.clear();
    until_restart_ = 0;
    return contents;
  }

  size_t size() const { return bytes_.size() + restarts_.size() * sizeof(uint32_t); }
  std::string_view last_key() const { return last_key_.view(); }

 private:
  const int restart_interval_;
  const std::string prefix_;
  const size_t tag_bytes_;
  int until_restart_ = 0;
  ByteBuffer bytes_;
  std::vector<uint32_t> restarts_;
  LastKey last_key_;
};

class IndexTable final : public TableBuilder {
 public:
  IndexTable(rocksdb::FileSystem& files, const rocksdb::BlockBasedTableOptions& options,
             Prefix target, const std::string& path)
      : family_(target.family),
        block_bytes_(options.block_size),
        partition_bytes_(options.metadata_block_size),
        data_(options.block_restart_interval, PrefixBytes(target), /*tagged=*/true),
        partition_(options.index_block_restart_interval, PrefixBytes(target)),
        top_(options.index_block_restart_interval, PrefixBytes(target)) {
    rocksdb::FileOptions file_options;
    file_options.strict_bytes_per_sync = true;  // Each writeback waits for the one before.
    Require(files.NewWritableFile(path, file_options, &file_, nullptr), "create a table file");
  }

  void Add(std::string_view key, std::string_view value) override {
    copy_.Set(key);
    AddPadded(copy_.padded(), value);
  }

  void AddPadded(PaddedKey padded, std::string_view value) override {
    const std::string_view key = padded.bytes;
    const std::string_view last = data_.last_key();
    const size_t shared = data_.Shared(key);
    CHECK(entries_ == 0 || IsBefore(last, key, shared));
    // A block's key in the index is at or above its last, and below the next block's first.
    if (data_.size() >= block_bytes_ &&
        !engine::BlockEnds::RunsOn(shared, entries_ - ended_entries_,
                                   key_bytes_ + value_bytes_ - ended_bytes_)) {
      EndDataBlock(shared + 1 < key.size() ? key.substr(0, shared + 1) : last);
    }
    tags_.push_back(data_.Add(padded, value, shared));
    if (distinct_ && key.starts_with(static_cast<char>(Section::kData)))
      NoteIndexKey(key, value, shared);
    ++entries_;
    key_bytes_ += key.size();
    value_bytes_ += value.size();
  }

  void Finish() override {
    EndDataBlock(data_.last_key());
    if (partition_.size() != 0) EndPartition();
    const uint64_t data_bytes = file_bytes();
    for (const Partition& partition : partitions_) {
      top_.Add(partition.last_key, Encode(WriteCompressed(partition.contents)));
    }
    const Handle index = WriteCompressed(top_.Finish());
    BlockBuilder directory(1);
    directory.Add(engine::sst::kPropertiesBlock, Encode(WriteProperties(data_bytes, index)));
    WriteFooter(Write(directory.Finish()), index);
    Append();
    Require(file_->Sync({}, nullptr), "sync a table file");
    Require(file_->Close({}, nullptr), "close a table file");
  }

  uint64_t file_bytes() const override { return appended_ + output_.size(); }
  uint64_t held_bytes() const override { return held_bytes_; }

 private:
  // Of the index. RocksDB expects them side by side, so they wait for the end.
  struct Partition {
    std::string last_key;
    std::string contents;
  };

  // A mark is optional, so this gives up on a document key whose size takes more than one byte.
  void NoteIndexKey(std::string_view key, std::string_view value, size_t shared) {
    const size_t doc_key_bytes = value.empty() ? 0x80 : static_cast<uint8_t>(value[0]);
    distinct_ = doc_key_bytes < 0x80 && shared + doc_key_bytes < key.size();
    if (first_index_key_.empty()) first_index_key_ = key.substr(1, key.size() - doc_key_bytes - 1);
  }

  void EndDataBlock(std::string_view separator) {
    partition_.Add(separator, Encode(WriteCompressed(data_.Finish(), tags_)));
    tags_.clear();
    ++data_blocks_;
    ended_entries_ = entries_;
    ended_bytes_ = key_bytes_ + value_bytes_;
    if (partition_.size() >= partition_bytes_) EndPartition();
  }

  void EndPartition() {
    partitions_.push_back({std::string(partition_.last_key()), std::string(partition_.Finish())});
    // The top of the index repeats each last key, and is copied to be compressed and written.
    held_bytes_ += 4 * partitions_.back().last_key.size() + partitions_.back().contents.size();
  }

  Handle WriteProperties(uint64_t data_bytes, Handle index) {
    std::map<std::string_view, std::string> properties = {
        {engine::sst::kIndexTypeProperty, Fixed(engine::sst::kTwoLevelIndex)},
        {engine::sst::kUntaggedIndexProperty, Varint(1)},
        {engine::sst::kDeltaIndexProperty, Varint(0)},
        {"rocksdb.column.family.id", Varint(static_cast<uint64_t>(family_))},
        {"rocksdb.comparator", rocksdb::BytewiseComparator()->Name()},
        {"rocksdb.compression", "LZ4"},
        {"rocksdb.data.size", Varint(data_bytes)},
        {"rocksdb.external_sst_file.global_seqno", Fixed<uint64_t>(0)},
        {"rocksdb.external_sst_file.version", Fixed(kExternalFileVersion)},
        {"rocksdb.index.partitions", Varint(partitions_.size())},
        {"rocksdb.index.size", Varint(file_bytes() - data_bytes)},
        {"rocksdb.num.data.blocks", Varint(data_blocks_)},
        {"rocksdb.num.entries", Varint(entries_)},
        {"rocksdb.raw.key.size",
         Varint(key_bytes_ + entries_ * (kPrefixBytes + engine::sst::kTagBytes))},
        {"rocksdb.raw.value.size", Varint(value_bytes_)},
        {"rocksdb.top-level.index.size", Varint(index.size)}};
    if (distinct_ && !first_index_key_.empty()) {
      properties.emplace(engine::sst::kDistinctProperty, first_index_key_);
    }
    BlockBuilder block(static_cast<int>(properties.size()));
    for (const auto& [name, value] : properties) block.Add(name, value);
    return Write(block.Finish());
  }

  void WriteFooter(Handle directory, Handle index) {
    std::string footer = engine::sst::kXxh3 + Encode(directory) + Encode(index);
    footer.resize(engine::sst::kVersionOffset);
    PutFixed(footer, engine::sst::kFormatVersion);
    PutFixed(footer, engine::sst::kMagic);
    output_.append(footer);
  }

  Handle WriteCompressed(std::string_view contents, std::span<const uint32_t> tags = {}) {
    packed_.clear();
    PutVarint(packed_, contents.size());
    tags.empty() ? engine::AppendLz4(contents, packed_)
                 : compressor_.Append(contents, tags, packed_);
    if (packed_.size() >= contents.size()) return Write(contents);
    return Write(packed_.view(), engine::sst::kLz4);
  }

  Handle Write(std::string_view stored, uint8_t compression = engine::sst::kUncompressed) {
    const Handle handle{file_bytes(), stored.size()};
    output_.append(stored);
    PutFixed(output_, compression);
    PutFixed(output_, engine::sst::BlockChecksum(stored, compression));
    if (output_.size() >= kAppendBytes) Append();
    return handle;
  }

  void Append() {
    Require(file_->Append(output_.view(), {}, nullptr), "write a table file");
    appended_ += output_.size();
    output_.clear();
  }

  const Family family_;
  const size_t block_bytes_, partition_bytes_;
  BlockBuilder data_, partition_, top_;
  LastKey copy_;
  std::vector<uint32_t> tags_;  // Of `data_`.
  engine::BlockCompressor compressor_;
  std::vector<Partition> partitions_;
  std::unique_ptr<rocksdb::FSWritableFile> file_;
  ByteBuffer packed_, output_;
  uint64_t appended_ = 0, held_bytes_ = 0;
  uint64_t entries_ = 0, data_blocks_ = 0, key_bytes_ = 0, value_bytes_ = 0;
  uint64_t ended_entries_ = 0, ended_bytes_ = 0;  // Before the block being filled.
  std::string first_index_key_;
  bool distinct_ = true;
};

}  // namespace

std::unique_ptr<TableBuilder> NewIndexTable(Database& database, Prefix target,
                                            const std::string& path) {
  const rocksdb::Options options = database.db().GetOptions(database.handle(target.family));
  return std::make_unique<IndexTable>(
      *database.db().GetFileSystem(),
      *options.table_factory->GetOptions<rocksdb::BlockBasedTableOptions>(), target, path);
}

}  // namespace underway::store
