// Byte coding for our own files and messages. Fixed-width integers are little-endian, except in
// keys, where big-endian makes byte order agree with number order.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace underway {

static_assert(std::endian::native == std::endian::little);

template <class T>
T Load(const char* bytes) {
  T value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <class T>
void StoreAt(char* bytes, T value) {
  std::memcpy(bytes, &value, sizeof value);
}

// Each `out` is a std::string or a ByteBuffer.
template <class T>
void PutFixed(auto& out, T value) {
  out.append(std::string_view(reinterpret_cast<const char*>(&value), sizeof value));
}

void PutBigEndian32(auto& out, uint32_t v) { PutFixed(out, __builtin_bswap32(v)); }
void PutBigEndian64(auto& out, uint64_t v) { PutFixed(out, __builtin_bswap64(v)); }
inline uint32_t LoadBigEndian32(const char* p) { return __builtin_bswap32(Load<uint32_t>(p)); }
inline uint64_t LoadBigEndian64(const char* p) { return __builtin_bswap64(Load<uint64_t>(p)); }

void PutVarint(auto& out, uint64_t value) {
  for (; value >= 0x80; value >>= 7) out.push_back(static_cast<char>(value | 0x80));
  out.push_back(static_cast<char>(value));
}

inline constexpr size_t kMaxVarintBytes = 10;

// Returns the end of what it wrote.
inline char* WriteVarint(char* at, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *at++ = static_cast<char>(value | 0x80);
  *at++ = static_cast<char>(value);
  return at;
}

// A varint length, then the bytes.
void PutBytes(auto& out, std::string_view bytes) {
  PutVarint(out, bytes.size());
  out.append(bytes);
}

// Reads what the Put functions wrote. Throws Code::kDataCorruptionDetected past the end.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  std::string_view Take(size_t size) {
    if (size > rest_.size()) Truncated();
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(size);
    return taken;
  }
  template <class T>
  T Fixed() {
    return Load<T>(Take(sizeof(T)).data());
  }
  uint64_t Varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = Fixed<uint8_t>();
      value |= static_cast<uint64_t>(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    Truncated();
  }
  std::string_view Bytes() { return Take(Varint()); }

  bool done() const { return rest_.empty(); }
  std::string_view rest() const { return rest_; }

 private:
  [[noreturn]] static void Truncated();

  std::string_view rest_;
};

// XXH3.
uint64_t Checksum(std::string_view bytes, uint64_t seed = 0);

std::string Hex(std::string_view bytes);

// From the system's cryptographic generator.
std::string RandomBytes(size_t size);

}  // namespace underway
