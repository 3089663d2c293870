#pragma once

#include <sys/mman.h>

#include <cstddef>
#include <cstdint>

namespace underway {

inline constexpr size_t kPageBytes = 4096;

// For a fresh buffer that is filled bit by bit on a thread that others wait for. The first touch of
// a huge page can take milliseconds in a virtual machine; small pages spread that cost.
inline void PreferSmallPages(char* buffer, size_t bytes) {
  constexpr size_t kLeastBytes = 8 << 20;  // The allocator keeps and reuses smaller ones.
  if (bytes < kLeastBytes) return;
  const size_t skipped = -reinterpret_cast<uintptr_t>(buffer) % kPageBytes;
  madvise(buffer + skipped, (bytes - skipped) / kPageBytes * kPageBytes, MADV_NOHUGEPAGE);
}

// Has the system supply the pages of this thread's next few megabytes now, rather than under a
// lock.
void TouchNextPages();

// Gives the system the freed pages that the allocator would keep for minutes.
void ReturnFreedPages();

}  // namespace underway
