#pragma once

#include <cstddef>

namespace underway {

// Lets the misses of the processor's cache overlap. The bytes need not exist.
inline void Prefetch(const void* start, size_t bytes) {
  constexpr size_t kLineBytes = 64;
  for (size_t at = 0; at < bytes; at += kLineBytes) {
    __builtin_prefetch(static_cast<const char*>(start) + at);
    asm volatile("");  // Otherwise g++ finds that the loop has no effect, and drops calls of it.
  }
}

}  // namespace underway
