#include "engine/table_lookup.h"

#include <absl/container/fixed_array.h>

#include <algorithm>
#include <vector>

#include "engine/bloom_filter.h"
#include "engine/status.h"
#include "engine/table_blocks.h"
#include "engine/table_reads.h"

namespace underway::engine {
namespace {

using sst::Block;
using sst::Handle;

constexpr size_t kStackBytes = 16 << 10;  // For a block as it is read.

bool Less(std::string_view a, std::string_view b) { return IsBefore(a, b, SharedPrefix(a, b)); }

// About what the overlays of a data block take in it.
size_t OverlayBytes(std::string_view block) {
  size_t bytes = 0;
  for (Block data(block); !data.done();) {
    const size_t size = data.NextValue().size();
    if (*data.key(sst::kTagBytes).end() == sst::kOverlay) bytes += size + 2 * sst::kTagBytes;
  }
  return bytes;
}

// The blocks of an index or a filter. The last also stands for all greater keys.
class Partitions {
 public:
  struct Part {
    std::atomic<bool> kept = false;  // Then `contents` are set for good.
    std::atomic<bool> claimed = false;
    std::string_view contents;
    Handle handle;
    HeldBlock block;
  };

  Partitions(const sst::Input& input, Handle top, bool partitioned, size_t tag_bytes) {
    std::vector<Handle> handles;
    std::string buffer;
    if (!partitioned) handles.push_back(top);
    for (Block list = partitioned ? Block(input.ReadBlock(top, buffer)) : Block(); !list.done();) {
      handles.push_back(list.NextHandle());
      if (!list.done()) ends_.push_back(keys_.append(list.key(tag_bytes)).size());
    }
    keys_.shrink_to_fit();
    parts_ = std::vector<Part>(handles.size());
    for (size_t i = 0; i < handles.size(); ++i) parts_[i].handle = handles[i];
  }

  size_t size() const { return parts_.size(); }
  Part& operator[](size_t number) { return parts_[number]; }
  size_t bytes() const { return keys_.size() + size() * (sizeof(Part) + sizeof(uint32_t)); }

  // The first that can hold the key.
  size_t Find(std::string_view key) const {
    const auto below = [&](const uint32_t& end) {
      const uint32_t begin = (&end)[-1];
      return Less({keys_.data() + begin, end - begin}, key);
    };
    return std::partition_point(ends_.begin() + 1, ends_.end(), below) - ends_.begin() - 1;
  }

 private:
  std::string keys_;  // For each part but the last, one at or above all of its own.
  std::vector<uint32_t> ends_{0};
  std::vector<Part> parts_;
};

}  // namespace

class TableLookup::Opened {
 public:
  Opened(const TableLookup& table, std::unique_ptr<rocksdb::FSRandomAccessFile> file)
      : table_(table),
        file_(std::move(file)),
        summary_(input()),
        index_(input(), summary_.index, summary_.partitioned_index, summary_.index_tag_bytes) {
    if (!summary_.filter) return;
    filter_.emplace(input(), *summary_.filter, summary_.partitioned_filter,
                    summary_.index_tag_bytes);
    if (filter_->size() == 0) filter_.reset();
  }

  ~Opened() {
    if (stays_) table_.memory_.GiveBack(reserved_bytes_, 1);
  }

  bool TryToStay() {
    reserved_bytes_ = static_cast<int64_t>(index_.bytes() + (filter_ ? filter_->bytes() : 0));
    return stays_ = table_.memory_.Reserve(table_.age_, reserved_bytes_, 1);
  }

  Outcome Find(Sought& sought, rocksdb::PinnableSlice& value) {
    HeldBlock held;
    if (filter_) {
      const auto filter = Contents((*filter_)[filter_->Find(sought.key)], held);
      if (!filter) return Outcome::kRefused;
      if (!BloomFilter::MayHold(*filter, sought.hash)) return Outcome::kAbsent;
    }
    // The versions of a key may fill several blocks.
    for (size_t number = index_.Find(sought.key); number < index_.size(); ++number) {
      const auto contents = Contents(index_[number], held);
      if (!contents) return Outcome::kRefused;
      Block index(*contents);
      index.SkipToward(sought.key, Block::Kind::kIndex, summary_.index_tag_bytes);
      while (!index.done()) {
        const Handle data = index.NextHandle();
        const std::string_view last = index.key(summary_.index_tag_bytes);
        if (Less(last, sought.key)) continue;
        const Outcome outcome = FindInBlock(data, sought, value);
        if (outcome != Outcome::kAbsent || last != sought.key) return outcome;
      }
    }
    return Outcome::kAbsent;
  }

  bool LoadFilterAndIndex(const GoOn& go_on) {
    const auto load = [&](Partitions& parts) {
      HeldBlock held;
      for (size_t number = 0; number < parts.size(); ++number) {
        const auto contents = Contents(parts[number], held);
        if (!contents || !go_on(contents->size())) return false;
      }
      return true;
    };
    return (!filter_ || load(*filter_)) && load(index_);
  }

  bool LoadData(const GoOn& go_on) {
    HeldBlock held;
    for (size_t number = 0; number < index_.size(); ++number) {
      const auto contents = Contents(index_[number], held);
      if (!contents) return false;
      for (Block index(*contents); !index.done();) {
        const Handle handle = index.NextHandle();
        const TableMemory::Key key{table_.id_, handle.offset};
        HeldBlock data = table_.memory_.Find(key);
        if (!data) {
          data = Read(handle, /*worth_caching=*/false);
          if (!data) return false;
          table_.memory_.Add(key, data);
        }
        if (!go_on(data.view().size())) return false;
      }
    }
    return true;
  }

 private:
  sst::Input input() const { return {*file_, table_.path_, table_.size_}; }

  // Empty if it is refused.
  HeldBlock Read(Handle handle, bool worth_caching) const {
    if (handle.size > table_.size_) sst::Damaged();
    absl::FixedArray<char, kStackBytes> room(handle.size + sst::kTrailerBytes);
    rocksdb::Slice read;
    rocksdb::IOOptions options;
    if (worth_caching) options.type = kWorthCaching;
    const rocksdb::IOStatus status =
        file_->Read(handle.offset, room.size(), options, &read, room.data(), nullptr);
    if (IsRefusal(status)) return {};
    if (!status.ok()) throw ToError(status, "read " + table_.path_);
    const sst::StoredBlock stored(read.ToStringView(), handle, table_.path_);
    HeldBlock block(stored.size());
    stored.Unpack(block.data());
    return block;
  }

  // Valid while `held` and the table are. None if it is refused.
  std::optional<std::string_view> Contents(Partitions::Part& part, HeldBlock& held) {
    if (part.kept.load(std::memory_order_acquire)) return part.contents;
    TableMemory& memory = table_.memory_;
    const TableMemory::Key key{table_.id_, part.handle.offset};
    held = memory.Find(key);
    if (!held) {
      held = Read(part.handle, /*worth_caching=*/true);
      if (!held) return std::nullopt;
      memory.Add(key, held);
    }
    const std::string_view contents = held.view();
    if (stays_ && !part.claimed && memory.Reserve(table_.age_, std::ssize(contents))) {
      reserved_bytes_ += std::ssize(contents);
      if (part.claimed.exchange(true)) return contents;
      part.block = std::move(held);
      part.contents = contents;
      part.kept.store(true, std::memory_order_release);
    }
    return contents;
  }

  // A block of overlays spares dozens of documents a second read, so it is kept as an index's is.
  // What does not fit here stays in the kernel's cache.
  void Keep(TableMemory::Key key, HeldBlock& block, bool fills_cache) const {
    const size_t bytes = block.view().size();
    if (has_overlays_ && bytes <= kStackBytes && OverlayBytes(block.view()) > bytes / 2) {
      table_.memory_.Add(key, block);
    } else if (fills_cache) {
      table_.memory_.AddData(key, block);
    }
  }

  Outcome FindInBlock(Handle handle, Sought& sought, rocksdb::PinnableSlice& value) const {
    const TableMemory::Key key{table_.id_, handle.offset};
    HeldBlock held = table_.memory_.Find(key);
    if (!held) {
      held = Read(handle, /*worth_caching=*/has_overlays_);
      if (!held) return Outcome::kRefused;
      Keep(key, held, sought.fills_cache);
    }
    Block data(held.view());
    data.SkipToward(sought.key, Block::Kind::kData, sst::kTagBytes);
    while (!data.done()) {
      const std::string_view stored = data.NextValue();
      const std::string_view found = data.key(sst::kTagBytes);
      if (Less(found, sought.key)) continue;
      if (found != sought.key) break;
      const auto tag = Load<uint64_t>(found.end());
      if (sst::SequenceOf(tag) > sought.sequence) continue;
      if (sst::KindOf(tag) == sst::kOverlay) {
        sought.AddOverlay(stored, sst::SequenceOf(tag));
        continue;
      }
      if (sst::IsTombstone(data.key())) return Outcome::kDeleted;
      std::move(held).Pin(stored, value);
      return Outcome::kFound;
    }
    return Outcome::kAbsent;
  }

  const TableLookup& table_;
  const std::unique_ptr<rocksdb::FSRandomAccessFile> file_;
  const sst::Summary summary_;
  Partitions index_;
  std::optional<Partitions> filter_;
  // The oldest tables have only the few that snapshots kept apart from their documents.
  const bool has_overlays_ = summary_.has_overlays && table_.age_ == TableMemory::Age::kYoung;
  bool stays_ = false;
  std::atomic<int64_t> reserved_bytes_ = 0;
};

TableLookup::TableLookup(rocksdb::FileSystem& files, TableMemory& memory, std::string path,
                         uint64_t size, TableMemory::Age age)
    : files_(files), memory_(memory), path_(std::move(path)), size_(size), age_(age) {}

TableLookup::~TableLookup() { delete opened_.load(); }

TableLookup::Opened* TableLookup::Open(std::unique_ptr<Opened>& own) {
  Opened* opened = opened_.load(std::memory_order_acquire);
  if (opened != nullptr) return opened;
  std::unique_ptr<rocksdb::FSRandomAccessFile> file;
  const rocksdb::IOStatus status = files_.NewRandomAccessFile(path_, {}, &file, nullptr);
  if (IsRefusal(status)) return nullptr;
  Require(status, "open " + path_);
  file->Hint(rocksdb::FSRandomAccessFile::kRandom);
  own = std::make_unique<Opened>(*this, std::move(file));
  const bool stays = own->TryToStay() && opened_.compare_exchange_strong(opened, own.get());
  return stays ? own.release() : own.get();
}

void TableLookup::Prepare() {
  std::unique_ptr<Opened> own;
  Open(own);
}

bool TableLookup::Preload(Blocks blocks, const GoOn& go_on) {
  std::unique_ptr<Opened> own;
  Opened* opened = Open(own);
  if (opened == nullptr) return false;
  return blocks == Blocks::kData ? opened->LoadData(go_on) : opened->LoadFilterAndIndex(go_on);
}

Outcome TableLookup::Find(Sought& sought, rocksdb::PinnableSlice& value) {
  std::unique_ptr<Opened> own;
  Opened* opened = Open(own);
  return opened != nullptr ? opened->Find(sought, value) : Outcome::kRefused;
}

}  // namespace underway::engine
