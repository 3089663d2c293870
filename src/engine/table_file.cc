#include "engine/table_file.h"

#include <rocksdb/file_system.h>

#include <algorithm>

#include "engine/paced_files.h"
#include "engine/status.h"

namespace underway::engine {
namespace {

// The window stays in the processor's cache. The kernel is asked for more, for a cold disk.
constexpr uint64_t kWindowBytes = 64 << 10;

}  // namespace

TableFile::TableFile(rocksdb::FileSystem& files, std::string path, uint64_t size,
                     std::string_view begin)
    : path_(std::move(path)), size_(size) {
  Require(files.NewRandomAccessFile(path_, {}, &file_, nullptr), "open " + path_);
  file_->Hint(rocksdb::FSRandomAccessFile::kRandom);  // The kernel would take megabytes at once.
  const sst::Summary summary(input());
  index_tag_bytes_ = summary.index_tag_bytes;
  (summary.partitioned_index ? top_ : index_).Assign(input().ReadBlock(summary.index, top_buffer_));
  valid_ = NextDataBlock(begin);
  if (valid_) Next();
  SkipTo(begin);
}

TableFile::~TableFile() = default;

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
    window_ = input().Read({handle.offset, wanted}, window_buffer_);
  }
  offset_ = handle.offset;
  const sst::StoredBlock block(window_.substr(handle.offset - window_offset_), handle, path_);
  data_.Assign(block.plain() ? *block.plain() : block.Unpack(Room(data_buffer_, block.size())));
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
    index_.Assign(input().ReadBlock(*partition, index_buffer_));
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
  deleted_ = sst::IsTombstone(data_.key());
}

}  // namespace underway::engine
