// Has RocksDB's flushes and compactions compress blocks of documents with a DenseCoder or a
// BlockCompressor, and its reads decode the first.
//
// This RocksDB takes no compressor, so the linker sends its two calls of LZ4 here (--wrap, in
// CMakeLists.txt). RocksDB begins a fresh stream for each block, and the store gives it no
// dictionary, so no block refers to anything outside itself.
#include "engine/upkeep_compressor.h"

#include <lz4.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/last_key.h"
#include "engine/block_compressor.h"
#include "engine/dense_block.h"

namespace underway::engine {
namespace {

// Of the table that this thread writes, if that may have dense blocks.
thread_local std::optional<DenseCoder> dense_coder;

// The calls of LZ4 do not say which table they are for. But RocksDB makes a table's collectors on
// the thread that writes it, and finishes them after its last block.
class Choices : public rocksdb::TablePropertiesCollectorFactory {
 public:
  explicit Choices(std::function<bool()> dense) : dense_(std::move(dense)) {}

  const char* Name() const override { return kName; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    dense_coder.reset();
    if (dense_()) dense_coder.emplace();
    return new Choice;
  }

 private:
  static constexpr const char* kName = "underway.compression";

  class Choice : public rocksdb::TablePropertiesCollector {
   public:
    const char* Name() const override { return kName; }
    rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& /*value*/,
                               rocksdb::EntryType /*type*/, rocksdb::SequenceNumber /*sequence*/,
                               uint64_t /*file_size*/) override {
      return {};
    }
    rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override {
      dense_coder.reset();
      return {};
    }
    rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }
  };

  const std::function<bool()> dense_;
};

std::optional<uint64_t> TakeVarint(std::string_view& rest) {
  uint64_t value = 0;
  for (int shift = 0; !rest.empty() && shift < 32; shift += 7) {
    const auto byte = static_cast<uint8_t>(rest.front());
    rest.remove_prefix(1);
    value |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return value;
  }
  return std::nullopt;
}

// False unless the bytes are a data block that is mostly documents.
bool FindDocuments(std::string_view block, std::vector<uint32_t>& places) {
  places.clear();
  if (block.size() < sizeof(uint32_t)) return false;
  const uint64_t restarts = Load<uint32_t>(block.end() - sizeof(uint32_t));
  const uint64_t tail_bytes = (restarts + 1) * sizeof(uint32_t);
  if (tail_bytes > block.size()) return false;
  size_t document_bytes = 0;
  for (std::string_view rest = block.substr(0, block.size() - tail_bytes); !rest.empty();) {
    const auto shared = TakeVarint(rest);
    const auto key = TakeVarint(rest);
    const auto value = TakeVarint(rest);
    if (!shared || !key || !value || *key + *value > rest.size()) return false;
    rest.remove_prefix(*key);
    if (IsSized(rest.substr(0, *value))) {
      places.push_back(rest.begin() - block.begin());
      document_bytes += *value;
    }
    rest.remove_prefix(*value);
  }
  return document_bytes > block.size() / 2;
}

// Empty if it leaves the block to the library. Valid until the thread's next call.
std::string_view Compress(std::string_view block) {
  thread_local std::vector<uint32_t> places;
  thread_local BlockCompressor compressor(AppendLz4ByFields);
  thread_local ByteBuffer padded;
  thread_local ByteBuffer packed;
  if (block.size() > UINT16_MAX || !FindDocuments(block, places)) return {};
  padded.reserve(block.size() + kPaddingBytes);
  padded.assign(block);
  packed.clear();
  if (!dense_coder || !dense_coder->AppendIfWorthIt(padded.view(), packed)) {
    compressor.Append(padded.view(), places, packed);
  }
  return packed.view();
}

}  // namespace

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewCompressionChoices(
    std::function<bool()> dense) {
  return std::make_shared<Choices>(std::move(dense));
}

int DecompressByLibrary(LZ4_streamDecode_t* stream, const char* stored, char* out, int size,
                        int room) asm("__real_LZ4_decompress_safe_continue");
int DecompressForRocksDb(LZ4_streamDecode_t* stream, const char* stored, char* out, int size,
                         int room) asm("__wrap_LZ4_decompress_safe_continue");

// RocksDB gives it room for exactly the block.
int DecompressForRocksDb(LZ4_streamDecode_t* stream, const char* stored, char* out, int size,
                         int room) {
  const std::string_view bytes(stored, size);
  if (!IsDense(bytes)) return DecompressByLibrary(stream, stored, out, size, room);
  return DecodeDense(bytes, out, room) ? room : -1;
}

int CompressByLibrary(LZ4_stream_t* stream, const char* block, char* out, int size, int room,
                      int acceleration) asm("__real_LZ4_compress_fast_continue");
int CompressForRocksDb(LZ4_stream_t* stream, const char* block, char* out, int size, int room,
                       int acceleration) asm("__wrap_LZ4_compress_fast_continue");

int CompressForRocksDb(LZ4_stream_t* stream, const char* block, char* out, int size, int room,
                       int acceleration) {
  const std::string_view packed = Compress({block, static_cast<size_t>(size)});
  if (packed.empty() || std::cmp_greater(packed.size(), room)) {
    return CompressByLibrary(stream, block, out, size, room, acceleration);
  }
  return static_cast<int>(packed.copy(out, packed.size()));
}

}  // namespace underway::engine
