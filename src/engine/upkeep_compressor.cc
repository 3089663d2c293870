// Has RocksDB's flushes and compactions compress blocks of documents with BlockCompressor.
//
// This RocksDB takes no compressor, so the linker sends its one call of LZ4 here (--wrap, in
// CMakeLists.txt). The format is LZ4's either way. RocksDB begins a fresh stream for each block,
// and the store gives it no dictionary, so no block refers to anything outside itself.
#include <lz4.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/last_key.h"
#include "engine/block_compressor.h"

namespace underway::engine {
namespace {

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
  compressor.Append(padded.view(), places, packed);
  return packed.view();
}

}  // namespace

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
