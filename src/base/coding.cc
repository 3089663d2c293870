#include "base/coding.h"

#include <fmt/format.h>
#include <openssl/rand.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <span>

#include "base/check.h"
#include "base/checksum_avx2.h"
#include "base/error.h"

namespace underway {

void Reader::Truncated() { Fail(Code::kDataCorruptionDetected, "a record ends too early"); }

uint64_t Checksum(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return ChecksumWithAvx2(bytes.data(), bytes.size(), seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

std::string Hex(std::string_view bytes) {
  const std::span octets(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
  return fmt::format("{:02x}", fmt::join(octets, ""));
}

std::string RandomBytes(size_t size) {
  std::string bytes(size, '\0');
  CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), static_cast<int>(size)) == 1);
  return bytes;
}

}  // namespace underway
