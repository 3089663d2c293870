#include "engine/huffman.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "base/check.h"
#include "base/last_key.h"

namespace underway::engine {
namespace {

constexpr int kMostBits = 11;
constexpr size_t kTableSize = size_t{1} << kMostBits;
constexpr size_t kBytesPerWord = 5;  // Their codes fit in a word, from any bit of its first byte.
constexpr size_t kStreams = 4;       // They take the bytes in turn, so that their lookups overlap.
constexpr size_t kRoundBytes = kStreams * kBytesPerWord;
constexpr size_t kGroups = 16;      // Of as many bytes each.
constexpr uint32_t kNoCode = 0x80;  // As a length.
constexpr uint64_t kTextsPerCode = 32;
// A byte that was seen once keeps its code for ten codes or so.
constexpr uint32_t kWeight = 16;

using Lengths = std::array<uint8_t, 256>;

// Codes are written from their first bit, which is a word's lowest. This counts in that order.
uint32_t NextCode(uint32_t code, int bits) {
  const uint32_t bit = 1U << (std::bit_width((code ^ ((1U << bits) - 1)) | 1) - 1);
  return (code & (bit - 1)) | bit;
}

// At least two counts are not 0.
Lengths LengthsFor(const std::array<uint32_t, 256>& counts) {
  std::array<uint64_t, 256> leaves;
  size_t size = 0;
  for (size_t byte = 0; byte < counts.size(); ++byte) {
    if (counts[byte] != 0) leaves[size++] = uint64_t{counts[byte]} << 8 | byte;
  }
  std::sort(leaves.begin(), leaves.begin() + size);
  const uint64_t total = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  // Rare bytes count as more common, until no code is too long.
  for (uint64_t least = total / kTableSize + 1;; least *= 2) {
    std::array<uint64_t, 512> weights;
    std::array<uint16_t, 512> parents;
    for (size_t i = 0; i < size; ++i) weights[i] = std::max(leaves[i] >> 8, least);
    const size_t root = 2 * size - 2;
    for (size_t leaf = 0, inner = size, made = size; made <= root; ++made) {
      weights[made] = 0;
      for (int child = 0; child < 2; ++child) {
        const bool takes_leaf = leaf < size && (inner == made || weights[leaf] <= weights[inner]);
        const size_t taken = takes_leaf ? leaf++ : inner++;
        weights[made] += weights[taken];
        parents[taken] = made;
      }
    }
    std::array<uint8_t, 512> depths{};
    for (size_t node = root; node-- > 0;) depths[node] = depths[parents[node]] + 1;
    if (std::ranges::max(depths) > kMostBits) continue;
    Lengths lengths{};
    for (size_t i = 0; i < size; ++i) lengths[leaves[i] & 0xff] = depths[i];
    return lengths;
  }
}

void Describe(const Lengths& lengths, ByteBuffer& out) {
  std::array<uint16_t, kGroups> members{};
  uint16_t groups = 0;
  for (size_t byte = 0; byte < lengths.size(); ++byte) {
    if (lengths[byte] == 0) continue;
    groups |= 1 << byte / kGroups;
    members[byte / kGroups] |= 1 << byte % kGroups;
  }
  out.clear();
  PutFixed(out, groups);
  for (const uint16_t group : members) {
    if (group != 0) PutFixed(out, group);
  }
  bool high = false;
  for (const uint8_t length : lengths) {
    if (length == 0) continue;
    if (!high) out.push_back(0);
    char& pair = out.data()[out.size() - 1];
    pair = static_cast<char>(pair | length << (high ? 4 : 0));
    high = !high;
  }
}

// By the next bits of a stream.
struct Decoded {
  uint8_t bits;
  uint8_t byte;
};
using Table = std::array<Decoded, kTableSize>;

// Returns the end of the description, or null if that is not of a whole code.
const char* ReadTable(const char* at, const char* end, Table& table) {
  uint32_t groups = Load<uint16_t>(at);
  const char* members = at + sizeof(uint16_t);
  at = members + std::popcount(groups) * sizeof(uint16_t);
  std::array<std::array<uint8_t, 256>, 16> by_length;
  std::array<uint16_t, 16> counts{};
  size_t size = 0;
  for (; groups != 0; groups &= groups - 1, members += sizeof(uint16_t)) {
    if (at + size / 2 > end) return nullptr;
    const int first = std::countr_zero(groups) * static_cast<int>(kGroups);
    for (uint32_t rest = Load<uint16_t>(members); rest != 0; rest &= rest - 1, ++size) {
      const int length = static_cast<uint8_t>(at[size / 2]) >> size % 2 * 4 & 0xf;
      by_length[length][counts[length]++] = first + std::countr_zero(rest);
    }
  }
  size_t covered = 0;
  for (int bits = 1; bits <= kMostBits; ++bits) covered += counts[bits] * (kTableSize >> bits);
  if (covered != kTableSize) return nullptr;
  // The table for codes of up to so many bits, twice over, begins the one for a bit more.
  table[0] = {};
  uint32_t code = 0;
  for (int bits = 1; bits <= kMostBits; ++bits) {
    const size_t half = size_t{1} << (bits - 1);
    std::memcpy(&table[half], table.data(), Opaque(half * sizeof table[0]));
    for (size_t i = 0; i < counts[bits]; ++i, code = NextCode(code, bits)) {
      table[code] = {static_cast<uint8_t>(bits), by_length[bits][i]};
    }
  }
  return at + (size + 1) / 2;
}

}  // namespace

void HuffmanCoder::Append(std::string_view text, ByteBuffer& out) {
  CHECK(!text.empty() && text.size() <= kMostBytes);
  if (texts_++ % kTextsPerCode == 0) {
    for (uint32_t& count : counts_) count = count / 4 * 3;
  } else if (TryToAppend(text, out)) {
    return;
  }
  Learn(text);
  CHECK(TryToAppend(text, out));
}

void HuffmanCoder::Learn(std::string_view text) {
  for (const char byte : text) counts_[static_cast<uint8_t>(byte)] += kWeight;
  ++counts_[0];  // A code needs two bytes.
  ++counts_[' '];
  const Lengths lengths = LengthsFor(counts_);
  Describe(lengths, description_);
  lengths_.fill(kNoCode);
  uint32_t code = 0;
  for (int bits = 1; bits <= kMostBits; ++bits) {
    for (size_t byte = 0; byte < lengths.size(); ++byte) {
      if (lengths[byte] != bits) continue;
      codes_[byte] = code;
      lengths_[byte] = bits;
      code = NextCode(code, bits);
    }
  }
}

// False if a byte has no code.
bool HuffmanCoder::TryToAppend(std::string_view text, ByteBuffer& out) const {
  const size_t start = out.size();
  out.append(description_.view());
  const size_t sizes = out.size();
  out.resize(sizes + text.size() * kMostBits / 8 + kStreams * 2 * sizeof(uint64_t));
  char* to = out.data() + sizes + (kStreams - 1) * sizeof(uint16_t);
  for (size_t stream = 0; stream < kStreams; ++stream) {
    const char* const begin = to;
    uint64_t word = 0;
    uint32_t used = 0;
    const auto add = [&](size_t at) {
      const auto byte = static_cast<uint8_t>(text[at]);
      word |= uint64_t{codes_[byte]} << (used & 63);
      used += lengths_[byte];
    };
    for (size_t at = stream; at < text.size(); at += kRoundBytes) {
      if (at + kRoundBytes <= text.size()) [[likely]] {
#pragma GCC unroll 5
        for (size_t i = 0; i < kRoundBytes; i += kStreams) add(at + i);
      } else {
        for (size_t rest = at; rest < text.size(); rest += kStreams) add(rest);
      }
      if (used >= kNoCode) [[unlikely]] {
        out.resize(start);
        return false;
      }
      StoreAt(to, word);
      to += used / 8;
      word >>= used & ~7U;
      used %= 8;
    }
    to += used != 0 ? 1 : 0;
    if (stream + 1 < kStreams) {
      StoreAt(out.data() + sizes + stream * sizeof(uint16_t), static_cast<uint16_t>(to - begin));
    }
  }
  out.resize(to - out.data());
  return true;
}

bool DecodeHuffman(std::string_view coded, char* out, size_t size) {
  Table table;
  const char* const sizes = ReadTable(coded.begin(), coded.end(), table);
  if (sizes == nullptr) return false;
  std::array<size_t, kStreams> at;  // In bits, from `sizes`.
  at[0] = (kStreams - 1) * sizeof(uint16_t) * 8;
  for (size_t stream = 1; stream < kStreams; ++stream) {
    at[stream] =
        at[stream - 1] + size_t{Load<uint16_t>(sizes + (stream - 1) * sizeof(uint16_t))} * 8;
  }
  if (std::cmp_greater(at.back() / 8, coded.end() - sizes)) return false;
  // The compiler would merge the stores, with more work than that saves.
  for (volatile char* to = out; to < out + size; to += kRoundBytes) {
#pragma GCC unroll 4
    for (size_t stream = 0; stream < kStreams; ++stream) {
      // The top bit comes down by as many as are used.
      uint64_t word = Load<uint64_t>(sizes + at[stream] / 8) >> at[stream] % 8 | uint64_t{1} << 63;
#pragma GCC unroll 5
      for (size_t i = 0; i < kRoundBytes; i += kStreams) {
        const Decoded decoded = table[word % kTableSize];
        to[stream + i] = static_cast<char>(decoded.byte);
        word >>= decoded.bits;
      }
      at[stream] += __builtin_clzll(word);
    }
  }
  return true;
}

}  // namespace underway::engine
