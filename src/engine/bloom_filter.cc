#include "engine/bloom_filter.h"

#include "base/coding.h"

namespace rocksdb {
// Stored filters depend on it, so it cannot change, but no public header declares it.
uint64_t Hash64(const char* data, size_t size);
}  // namespace rocksdb

namespace underway::engine {
namespace {

constexpr size_t kLineBytes = 64;
constexpr int kLineBitsLog = 9;
constexpr int kProbes = 6;  // The best for kBitsPerKey.
constexpr uint32_t kNextProbe = 0x9e3779b9;
constexpr uint8_t kLayout[] = {0xff, 0, kProbes, 0, 0};

void ForEachBit(uint64_t hash, uint64_t lines, const auto& visit) {
  const size_t line = (static_cast<uint32_t>(hash) * lines >> 32) * kLineBytes;
  auto probe = static_cast<uint32_t>(hash >> 32);
  for (int i = 0; i < kProbes; ++i, probe *= kNextProbe) {
    const uint32_t bit = probe >> (32 - kLineBitsLog);
    visit(line + bit / 8, 1 << bit % 8);
  }
}

}  // namespace

bool BloomFilter::MayHold(std::string_view filter, std::string_view key) {
  bool all = true;
  ForEachBit(rocksdb::Hash64(key.data(), key.size()), filter.size() / kLineBytes,
             [&](size_t byte, int mask) { all &= (filter[byte] & mask) != 0; });
  return all;
}

void BloomFilter::Add(std::string_view key) {
  hashes_.push_back(rocksdb::Hash64(key.data(), key.size()));
}

std::string BloomFilter::Finish() {
  const uint64_t lines = (hashes_.size() * kBitsPerKey >> kLineBitsLog) + 1;
  std::string filter(lines * kLineBytes + sizeof kLayout, '\0');
  for (const uint64_t hash : hashes_) {
    ForEachBit(hash, lines, [bytes = filter.data()](size_t byte, int mask) {
      bytes[byte] = static_cast<char>(bytes[byte] | mask);
    });
  }
  std::memcpy(&filter[lines * kLineBytes], kLayout, sizeof kLayout);
  hashes_.clear();
  return filter;
}

}  // namespace underway::engine
