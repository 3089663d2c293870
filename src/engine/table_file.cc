#include "engine/table_file.h"

#include <lz4.h>
#include <rocksdb/file_system.h>

#include <algorithm>

#include "engine/paced_files.h"
#include "engine/status.h"

namespace underway::engine {
namespace {

constexpr uint32_t kHasHashIndex = uint32_t{1} << 31;
constexpr size_t kMaxHashedBlockBytes = 1 << 16;

// The window stays in the processor's cache. The kernel is asked for more, for a cold disk.
constexpr uint64_t kWindowBytes = 64 << 10;

[[noreturn]] void Damaged() { Fail(Code::kDataCorruptionDetected, "a table file is damaged"); }

void RequireKnown(bool known, std::string_view what) {
  if (!known) Fail(Code::kUnsupportedFormat, "a table file has an unknown {}", what);
}

}  // namespace

void TableFile::Block::Assign(std::string_view contents) {
  const auto drop = [&](uint64_t bytes) {
    if (bytes > contents.size()) Damaged();
    contents.remove_suffix(bytes);
    return contents.data() + contents.size();
  };
  const bool may_be_hashed = contents.size() <= kMaxHashedBlockBytes;
  uint64_t restarts = Load<uint32_t>(drop(sizeof(uint32_t)));
  if (may_be_hashed && (restarts & kHasHashIndex) != 0) {
    restarts -= kHasHashIndex;
    drop(Load<uint16_t>(drop(sizeof(uint16_t))));
  }
  end_ = drop(restarts * sizeof(uint32_t));
  at_ = contents.data();
  key_.clear();
}

inline uint64_t TableFile::Block::Varint() {
  uint64_t value = 0;
  for (int shift = 0; at_ < end_ && shift < 64; shift += 7) {
    const uint64_t byte = static_cast<uint8_t>(*at_++);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
  Damaged();
}

inline std::string_view TableFile::Block::Take(uint64_t size) {
  if (size > static_cast<uint64_t>(end_ - at_)) Damaged();
  at_ += size;
  return {at_ - size, size};
}

inline void TableFile::Block::TakeKey(uint64_t shared, uint64_t added) {
  const std::string_view suffix = Take(added);
  if (shared > key_.size()) Damaged();
  key_.resize(shared);
  key_.append(suffix);
}

std::string_view TableFile::Block::NextValue() {
  const uint64_t shared = Varint();
  const uint64_t added = Varint();
  const uint64_t value_size = Varint();
  TakeKey(shared, added);
  return Take(value_size);
}

TableFile::Handle TableFile::Block::NextHandle() {
  const uint64_t shared = Varint();
  TakeKey(shared, Varint());
  if (shared == 0) return last_ = {Varint(), Varint()};
  const uint64_t zigzag = Varint();
  const uint64_t growth = (zigzag >> 1) ^ -(zigzag & 1);
  return last_ = {last_.offset + last_.size + sst::kTrailerBytes, last_.size + growth};
}

TableFile::TableFile(rocksdb::FileSystem& files, std::string path, uint64_t size,
                     std::string_view begin)
    : path_(std::move(path)), size_(size) {
  Require(files.NewRandomAccessFile(path_, {}, &file_, nullptr), "open " + path_);
  file_->Hint(rocksdb::FSRandomAccessFile::kRandom);  // The kernel would take megabytes at once.
  const std::string_view footer = Read({size - sst::kFooterBytes, sst::kFooterBytes}, scratch_);
  if (Load<uint64_t>(&footer[sst::kVersionOffset + sizeof(uint32_t)]) != sst::kMagic) Damaged();
  RequireKnown(Load<uint32_t>(&footer[sst::kVersionOffset]) == sst::kFormatVersion, "version");
  RequireKnown(footer[0] == sst::kXxh3, "checksum");
  Reader handles(footer.substr(1));
  const Handle directory{handles.Varint(), handles.Varint()};
  const Handle index{handles.Varint(), handles.Varint()};
  ReadProperties(directory);
  ReadBlock(index, partitioned_ ? top_ : index_);

  valid_ = NextDataBlock(begin);
  if (valid_) Next();
  SkipTo(begin);
}

TableFile::~TableFile() = default;

std::string_view TableFile::Read(Handle extent, std::string& buffer) const {
  if (extent.offset > size_ || extent.size > size_ - extent.offset) Damaged();
  rocksdb::Slice read;
  Require(file_->Read(extent.offset, extent.size, {}, &read, Room(buffer, extent.size), nullptr),
          "read " + path_);
  if (read.size() != extent.size) Damaged();
  return read.ToStringView();
}

void TableFile::Unpack(Handle handle, std::string_view stored, Block& block, bool borrow) const {
  if (handle.size > stored.size() || stored.size() - handle.size < sst::kTrailerBytes) Damaged();
  const auto compression = static_cast<uint8_t>(stored[handle.size]);
  const auto checksum = Load<uint32_t>(&stored[handle.size + 1]);
  stored = stored.substr(0, handle.size);
  if (sst::BlockChecksum(stored, compression) != checksum) {
    Fail(Code::kDataCorruptionDetected, "{} is damaged at byte {}", path_, handle.offset);
  }
  if (compression == sst::kUncompressed)
    return block.Assign(borrow ? stored : block.buffer = stored);
  RequireKnown(compression == sst::kLz4, "compression");
  Reader packed(stored);
  const auto size = static_cast<int>(packed.Varint());
  char* contents = Room(block.buffer, size);
  const std::string_view rest = packed.rest();
  if (LZ4_decompress_safe(rest.data(), contents, static_cast<int>(rest.size()), size) != size) {
    Damaged();
  }
  block.Assign({contents, static_cast<size_t>(size)});
}

void TableFile::ReadBlock(Handle handle, Block& block) {
  const std::string_view stored = Read({handle.offset, handle.size + sst::kTrailerBytes}, scratch_);
  Unpack(handle, stored, block, /*borrow=*/false);
}

void TableFile::ReadData(Handle handle) {
  const uint64_t bytes = handle.size + sst::kTrailerBytes;
  if (handle.offset < window_offset_ || handle.offset + bytes > window_offset_ + window_.size()) {
    // The window grows only while reads follow each other: some need a block here and there.
    const bool follows = handle.offset < window_offset_ + window_.size() + kWindowBytes / 2;
    const uint64_t grown = follows ? std::min(2 * window_.size(), kWindowBytes) : 0;
    if (follows && window_.size() >= kWindowBytes &&
        handle.offset + kReadAheadBytes / 2 > prefetched_) {
      const uint64_t from = std::max(prefetched_, handle.offset);
      prefetched_ = handle.offset + kReadAheadBytes;
      file_->Prefetch(from, prefetched_ - from, {}, nullptr).PermitUncheckedError();
    }
    window_offset_ = handle.offset;
    const uint64_t wanted = std::max(bytes, std::min(grown, size_ - handle.offset));
    window_ = Read({handle.offset, wanted}, window_buffer_);
  }
  offset_ = handle.offset;
  Unpack(handle, window_.substr(handle.offset - window_offset_), data_, /*borrow=*/true);
}

void TableFile::ReadProperties(Handle directory) {
  Block blocks;
  Block properties;
  for (ReadBlock(directory, blocks); !blocks.done();) {
    Reader handle(blocks.NextValue());
    if (blocks.key() == sst::kPropertiesBlock)
      ReadBlock({handle.Varint(), handle.Varint()}, properties);
    RequireKnown(blocks.key() != "rocksdb.range_del" && blocks.key() != "rocksdb.compression_dict",
                 "kind of block");
  }
  bool deltas = false;
  while (!properties.done()) {
    Reader value(properties.NextValue());
    if (properties.key() == sst::kUntaggedIndexProperty) {
      index_tag_bytes_ = value.Varint() != 0 ? 0 : sst::kTagBytes;
    } else if (properties.key() == sst::kDeltaIndexProperty) {
      deltas = value.Varint() != 0;
    } else if (properties.key() == sst::kIndexTypeProperty) {
      const auto type = value.Fixed<uint32_t>();
      RequireKnown(type == sst::kOneLevelIndex || type == sst::kTwoLevelIndex, "kind of index");
      partitioned_ = type == sst::kTwoLevelIndex;
    }
  }
  RequireKnown(deltas, "index encoding");
}

// An index entry's key is at or above every key of its block.
std::string_view TableFile::LastKey(const Block& index) const {
  return index.key().substr(0, index.key().size() - index_tag_bytes_);
}

std::optional<TableFile::Handle> TableFile::Find(Block& index, std::string_view begin) const {
  while (!index.done()) {
    const Handle handle = index.NextHandle();
    if (LastKey(index) >= begin) return handle;
  }
  return std::nullopt;
}

bool TableFile::NextDataBlock(std::string_view begin) {
  for (;;) {
    if (const std::optional<Handle> data = Find(index_, begin)) {
      ReadData(*data);
      return true;
    }
    const std::optional<Handle> partition = Find(top_, begin);
    if (!partition) return false;
    ReadBlock(*partition, index_);
  }
}

void TableFile::SkipTo(std::string_view key) {
  if (valid_ && LastKey(index_) < key) {
    valid_ = NextDataBlock(key);
    if (valid_) Next();
  }
  while (valid_ && this->key() < key) Next();
}

void TableFile::Next() {
  valid_ = !data_.done() || NextDataBlock({});
  if (!valid_) return;
  value_ = data_.NextValue();
  if (data_.key().size() < sst::kTagBytes) Damaged();
  const char kind = data_.key()[data_.key().size() - sst::kTagBytes];
  deleted_ = kind != sst::kValue;
  if (deleted_)
    RequireKnown(kind == sst::kDeletion || kind == sst::kSingleDeletion, "kind of record");
}

}  // namespace underway::engine
