#include "sort/planes.h"

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <utility>
#include <vector>

#include "base/coding.h"
#include "base/last_key.h"

namespace underway::sort {
namespace {

constexpr size_t kSizesBytes = 3;
constexpr size_t kMostSize = 127;  // A varint of one byte.
constexpr size_t kGroup = sizeof(uint64_t);
constexpr uint64_t kOnes = 0x0101010101010101;

// The bytes of a block's entries, but for their sizes.
class Bodies {
 public:
  explicit Bodies(size_t most) { entries_.reserve(most); }

  struct Entry {
    uint32_t end;
    uint32_t size;
  };

  void Add(size_t end, size_t size) {
    entries_.push_back({static_cast<uint32_t>(end), static_cast<uint32_t>(size)});
    sizes_[size] = true;
  }
  std::span<const Entry> entries() const { return entries_; }

  // Calls `visit(distance, entries)` from distance 1 on, with those that reach so far, until it is
  // false. Only once.
  bool ForEachPlane(auto visit) {
    for (size_t distance = 1;; ++distance) {
      if (sizes_[distance - 1]) Keep(distance);
      if (entries_.empty()) return true;
      if (!visit(distance, entries())) return false;
    }
  }

 private:
  // Without a branch, since sizes vary at random.
  void Keep(size_t least_size) {
    Entry* to = entries_.data();
    for (const Entry entry : entries_) {
      *to = entry;
      to += static_cast<int>(entry.size >= least_size);
    }
    entries_.resize(to - entries_.data());
  }

  std::vector<Entry> entries_;
  std::array<bool, 256> sizes_{};  // That occur.
};

// `plane` has room for kVectorBytes more.
void Pack(uint8_t* plane, size_t count, ByteBuffer& out) {
  using Bytes = uint8_t __attribute__((vector_size(kVectorBytes)));
  std::fill_n(plane + count, kVectorBytes, plane[0]);
  const char* const bytes = reinterpret_cast<const char*>(plane);
  Bytes lows = Load<Bytes>(bytes), highs = lows;
  for (size_t at = 0; at < count; at += kVectorBytes) {
    const auto next = Load<Bytes>(bytes + at);
    lows = next < lows ? next : lows;
    highs = next > highs ? next : highs;
  }
  const uint8_t least = std::ranges::min(std::bit_cast<std::array<uint8_t, kVectorBytes>>(lows));
  const uint8_t most = std::ranges::max(std::bit_cast<std::array<uint8_t, kVectorBytes>>(highs));
  const size_t bits = std::bit_width(static_cast<unsigned>(most - least));
  out.push_back(static_cast<char>(bits));
  out.push_back(static_cast<char>(least));
  if (bits == 0) return;
  const size_t start = out.size();
  out.resize(start + count + 2 * kGroup);
  char* to = out.data() + start;
  for (size_t at = 0; at < count; at += kGroup, to += bits) {
    uint64_t word = Load<uint64_t>(bytes + at) - least * kOnes;
    word = (word & 0x00ff00ff00ff00ff) | (word & 0xff00ff00ff00ff00) >> (8 - bits);
    word = (word & 0x0000ffff0000ffff) | (word & 0xffff0000ffff0000) >> (16 - 2 * bits);
    StoreAt(to, (word & 0xffffffff) | word >> 32 << 4 * bits);
  }
  out.resize(to - out.data());
}

// `plane` has room for kGroup more.
bool Unpack(std::string_view& stored, size_t count, uint8_t* plane) {
  if (stored.size() < 2) return false;
  const size_t bits = static_cast<uint8_t>(stored[0]);
  const auto least = static_cast<uint8_t>(stored[1]);
  const size_t size = (count + kGroup - 1) / kGroup * bits;
  if (bits > 8 || stored.size() - 2 < size) return false;
  const char* from = stored.data() + 2;
  stored.remove_prefix(2 + size);
  if (bits == 0) {
    std::fill_n(plane, count, least);
    return true;
  }
  const uint64_t fours = (uint64_t{1} << 4 * bits) - 1;
  const uint64_t twos = ((uint64_t{1} << 2 * bits) - 1) * 0x0000000100000001;
  const uint64_t ones = ((uint64_t{1} << bits) - 1) * 0x0001000100010001;
  for (size_t at = 0; at < count; at += kGroup, from += bits) {
    auto word = Load<uint64_t>(from);
    word = (word & fours) | (word >> 4 * bits & fours) << 32;
    word = (word & twos) | (word >> 2 * bits & twos) << 16;
    word = (word & ones) | (word >> bits & ones) << 8;
    StoreAt(reinterpret_cast<char*>(plane + at), word + least * kOnes);
  }
  return true;
}

}  // namespace

bool AppendPlanes(std::string_view block, ByteBuffer& out) {
  const auto* const bytes = reinterpret_cast<const uint8_t*>(block.data());
  Bodies bodies(block.size() / (2 * kSizesBytes));
  for (size_t at = 0; at < block.size();) {
    if ((bytes[at] | bytes[at + 1] | bytes[at + 2]) > kMostSize) return false;
    const size_t size = bytes[at + 1] + bytes[at + 2];
    at += kSizesBytes + size;
    bodies.Add(at, size);
  }
  out.push_back(kPlanesMark);
  PutVarint(out, bodies.entries().size());
  std::vector<uint8_t> plane(bodies.entries().size() + kVectorBytes);
  const auto put = [&](std::span<const Bodies::Entry> entries, auto byte_of) {
    std::ranges::transform(entries, plane.data(), byte_of);
    Pack(plane.data(), entries.size(), out);
    return true;
  };
  const auto sizes = [bytes](Bodies::Entry e) { return bytes + e.end - e.size - kSizesBytes; };
  put(bodies.entries(), [=](Bodies::Entry e) { return sizes(e)[0]; });
  put(bodies.entries(), [=](Bodies::Entry e) -> uint8_t { return sizes(e)[0] + sizes(e)[1]; });
  put(bodies.entries(), [=](Bodies::Entry e) { return sizes(e)[2]; });
  return bodies.ForEachPlane([&](size_t distance, std::span<const Bodies::Entry> entries) {
    return put(entries, [bytes, distance](Bodies::Entry e) { return bytes[e.end - distance]; });
  });
}

bool ReadPlanes(std::string_view stored, char* block, size_t size) {
  Reader head(stored.substr(1));
  const size_t count = head.Varint();
  stored = head.rest();
  if (count > size) return false;
  const size_t room = count + kGroup;
  std::vector<uint8_t> planes(kSizesBytes * room);
  uint8_t* const shared = planes.data();
  uint8_t* const keys = shared + room;
  uint8_t* const values = keys + room;
  for (uint8_t* plane : {shared, keys, values}) {
    if (!Unpack(stored, count, plane)) return false;
  }
  Bodies bodies(count);
  size_t end = 0;
  for (size_t i = 0; i < count; ++i) {
    const uint8_t added = keys[i] - shared[i];
    const size_t at = std::exchange(end, end + kSizesBytes + added + values[i]);
    if (end > size || (added | values[i]) > kMostSize) return false;
    block[at] = static_cast<char>(shared[i]);
    block[at + 1] = static_cast<char>(added);
    block[at + 2] = static_cast<char>(values[i]);
    bodies.Add(end, added + values[i]);
  }
  return end == size &&
         bodies.ForEachPlane([&](size_t distance, std::span<const Bodies::Entry> entries) {
           if (!Unpack(stored, entries.size(), planes.data())) return false;
           char* const to = block;
           const uint8_t* from = planes.data();
           for (const Bodies::Entry entry : entries) {
             to[entry.end - distance] = static_cast<char>(*from++);
           }
           return true;
         });
}

}  // namespace underway::sort
