#pragma once

#include <cstddef>
#include <cstdint>

namespace underway {

// Checksum, for processors that have AVX2. It is about twice as fast.
uint64_t ChecksumWithAvx2(const char* bytes, size_t size, uint64_t seed);

}  // namespace underway
