#include "base/pages.h"

#include <memory>

// jemalloc's, if it is linked.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, size_t* old_size, void* value,
                                     size_t size);

namespace underway {

void TouchNextPages() {
  constexpr size_t kBytes = 4 << 20;
  constexpr size_t kStride = 1 << 20;  // Under a huge page.
  const auto block = std::make_unique_for_overwrite<char[]>(kBytes + 1);
  volatile char* bytes = block.get();
  for (size_t at = 0; at <= kBytes; at += kStride) bytes[at] = 0;
}

void ReturnFreedPages() {
  // That number stands for all arenas.
  if (mallctl != nullptr) mallctl("arena.4096.purge", {}, {}, {}, 0);
}

}  // namespace underway
