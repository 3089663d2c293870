// AppendLz4ByFields. It walks each document's fields in the order of their bytes, nested ones too,
// and points each at the last one with the same type and name. Every match is found by comparing
// bytes, so a walk that goes astray only compresses less.
#include <lz4.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "base/last_key.h"
#include "engine/block_compressor.h"
#include "engine/lz4_format.h"

namespace underway::engine {
namespace {

constexpr int kHashBits = 10;
constexpr uint64_t kOdd = 0x9e3779b97f4a7c15;
constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr size_t kCopiedBytes = 64;   // Literals up to this long are copied without a branch.
constexpr size_t kCoveredBytes = 12;  // A field that a match covers further is passed over.
constexpr std::array<char, kVectorBytes> kZeros{};

// By BSON type: how far the next field is from the start of the value, if not by a stored size.
constexpr std::array<uint8_t, 256> kFixedBytes = [] {
  std::array<uint8_t, 256> bytes{};
  for (const int type : {1, 9, 17, 18}) bytes[type] = 8;
  for (const int type : {2, 3, 4, 13, 14, 16}) bytes[type] = 4;
  bytes[5] = 5;
  bytes[7] = 12;
  bytes[8] = 1;
  bytes[19] = 16;
  return bytes;
}();
// By bit: the types whose stored size is to be added.
constexpr uint64_t kSizedTypes = 1 << 2 | 1 << 5 | 1 << 13 | 1 << 14 | 1 << 15;

// Sizes vary from field to field, so the usual ones take no branch.
[[gnu::always_inline]] inline char* WriteLengthEnd(char* at, size_t length) {
  if (length >= lz4::kLongLength + 255) [[unlikely]] {
    return lz4::WriteLongLength(at, length);
  }
  *at = static_cast<char>(length - lz4::kLongLength);
  return at + (length >= lz4::kLongLength ? 1 : 0);
}

[[gnu::always_inline]] inline char* WriteSequence(char* at, std::string_view literals,
                                                  size_t distance, size_t match_bytes) {
  const size_t match_code = match_bytes - lz4::kLeastMatchBytes;
  *at++ = lz4::Token(literals.size(), match_code);
  at = WriteLengthEnd(at, literals.size());
  std::memcpy(at, literals.begin(), kCopiedBytes);
  if (literals.size() > kCopiedBytes) [[unlikely]] {
    literals.copy(at, literals.size());
  }
  at += literals.size();
  StoreAt(at, static_cast<uint16_t>(distance));
  return WriteLengthEnd(at + sizeof(uint16_t), match_code);
}

}  // namespace

void AppendLz4ByFields(std::string_view block, std::span<const uint32_t> documents,
                       ByteBuffer& out) {
  const size_t start = out.size();
  out.resize(start + LZ4_compressBound(static_cast<int>(block.size())) + kCopiedBytes);
  char* to = out.data() + start;
  const char* const bytes = block.data();
  const size_t last = block.size() - std::min(block.size(), kCopiedBytes);
  const std::string_view matchable = block.substr(0, block.size() - lz4::kLastLiteralBytes);
  std::array<uint16_t, 1 << kHashBits> latest;
  latest.fill(kVectorBytes);  // The bytes before each field are compared too.
  size_t written = 0;
  for (const size_t document : documents) {
    size_t next = document + sizeof(uint32_t);
    const size_t end = std::min(document + Load<uint32_t>(bytes + document), last);
    while (next < end) {
      const size_t field = next;
      const auto type = static_cast<uint8_t>(bytes[field]);
      if (type == 0) {  // The end of a document or an array.
        ++next;
        continue;
      }
      size_t head = std::countr_zero(EqualBytes(bytes + field, kZeros.data())) + 1;
      if (head > kVectorBytes) [[unlikely]] {
        head = strnlen(bytes + field, end - field) + 1;
      }
      const auto sized = static_cast<uint32_t>(kSizedTypes >> type % 64 & 1);
      next += head + kFixedBytes[type] + (Load<uint32_t>(bytes + field + head) & -sized);
      if (field <= kVectorBytes) [[unlikely]] {
        continue;
      }

      const uint64_t name = Load<uint64_t>(bytes + field) << (64 - 8 * std::min(head, kWordBytes));
      const size_t earlier = std::exchange(latest[name * kOdd >> (64 - kHashBits)], field);
      if (written > field + kCoveredBytes) [[unlikely]] {
        continue;
      }
      size_t after = std::countr_one(EqualBytes(bytes + field, bytes + earlier));
      if (after == kVectorBytes) [[unlikely]] {
        after = SharedPrefix(matchable.substr(field), matchable.substr(earlier), kVectorBytes);
      }
      const size_t before = std::countl_one(static_cast<uint16_t>(
          EqualBytes(bytes + field - kVectorBytes, bytes + earlier - kVectorBytes)));
      const size_t begin = std::max(written, field - before);
      if (field + after < begin + lz4::kLeastMatchBytes) continue;
      to = WriteSequence(to, {bytes + written, begin - written}, field - earlier,
                         field + after - begin);
      written = field + after;
    }
  }
  out.resize(lz4::WriteLiterals(to, bytes + written, block.size() - written, 0) - out.data());
}

}  // namespace underway::engine
