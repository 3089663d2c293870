#include "engine/block_compressor.h"

#include <lz4.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/last_key.h"
#include "engine/lz4_format.h"
#include "engine/table_format.h"
#include "runtime/task.h"

namespace underway::engine {
namespace {

constexpr size_t kMostMatchBytes = lz4::kLeastMatchBytes + lz4::kLongLength - 1;
constexpr int kHashBits = 7;
constexpr uint32_t kOdd = 0x9e3779b1;
constexpr uint64_t kBlocksPerTrial = 32;
constexpr size_t kToleratedPercent = 115;
// The library takes a third of a build's time, and the next compaction of an index uses it anyway.
constexpr size_t kToleratedPercentByTags = 150;
constexpr double kSlowDiskBytes = 128 << 20;  // In a second. Two cores fill a slower one.

}  // namespace

bool DiskIsSlow() {
  const runtime::Task* task = runtime::Task::Current();
  return task != nullptr && task->scheduler().disk_rate(runtime::kWrite) <= kSlowDiskBytes;
}

void AppendLz4ByTags(std::string_view block, std::span<const uint32_t> tags, ByteBuffer& out) {
  const size_t start = out.size();
  out.resize(start + LZ4_compressBound(static_cast<int>(block.size())) + kPaddingBytes);
  char* at = out.data() + start;
  const char* const bytes = block.data();
  const auto differing = [&](size_t a, size_t b) {
    return Load<uint64_t>(bytes + a) ^ Load<uint64_t>(bytes + b);
  };
  // By a hash of the four bytes that follow it: usually a value, and the next entry's sizes.
  std::array<uint16_t, 1 << kHashBits> latest;
  latest.fill(tags[0]);
  size_t written = 0;
  for (size_t i = 1; i < tags.size(); ++i) {
    const size_t tag = tags[i];
    const size_t after = tag + sst::kTagBytes;
    const auto following = Load<uint32_t>(bytes + after);
    const size_t alike = std::exchange(latest[following * kOdd >> (32 - kHashBits)], tag);
    const size_t previous = Opaque(tags[i - 1]);
    const size_t earlier =
        Opaque(Load<uint32_t>(bytes + alike + sst::kTagBytes) == following ? alike : previous);
    const size_t same_before =
        earlier < 8 ? 0 : std::countl_zero(differing(tag - 8, earlier - 8)) / 8;
    const size_t begin = std::max(written, tag - same_before);
    const size_t same_after = std::countr_zero(differing(after, earlier + sst::kTagBytes)) / 8;
    const size_t limit = i + 1 < tags.size() ? tags[i + 1] : block.size() - lz4::kLastLiteralBytes;
    const size_t end = std::min({after + same_after, begin + kMostMatchBytes, limit});
    at = lz4::WriteLiterals(at, bytes + written, begin - written,
                            end - begin - lz4::kLeastMatchBytes);
    StoreAt(at, static_cast<uint16_t>(tag - earlier));
    at += sizeof(uint16_t);
    written = end;
  }
  at = lz4::WriteLiterals(at, bytes + written, block.size() - written, 0);
  out.resize(at - out.data());
}

void BlockCompressor::Append(std::string_view block, std::span<const uint32_t> places,
                             ByteBuffer& out) {
  if (places.empty() || block.size() > lz4::kMostOffset) return AppendByLibrary(block, out);
  if (blocks_++ % kBlocksPerTrial != 0) {
    return by_places_ ? way_(block, places, out) : AppendByLibrary(block, out);
  }
  const size_t start = out.size();
  way_(block, places, out);
  const size_t own_bytes = out.size() - start;
  out.resize(start);
  AppendByLibrary(block, out);
  const size_t tolerated =
      way_ == AppendLz4ByTags && !DiskIsSlow() ? kToleratedPercentByTags : kToleratedPercent;
  by_places_ = own_bytes * 100 <= (out.size() - start) * tolerated;
}

void BlockCompressor::AppendByLibrary(std::string_view block, ByteBuffer& out) const {
  const size_t start = out.size();
  const auto size = static_cast<int>(block.size());
  const int bound = LZ4_compressBound(size);
  out.resize(start + bound);
  out.resize(start +
             LZ4_compress_fast(block.data(), out.data() + start, size, bound, acceleration_));
}

}  // namespace underway::engine
