#include "job/memory_pool.h"

// jemalloc's. Builds with a sanitizer have another allocator.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, size_t* old_size, void* value,
                                     size_t size);

namespace underway::job {

void MemoryPool::ReturnFreedPages() const {
  // That number stands for all arenas.
  if (budget_ < kTightBytes && mallctl != nullptr) mallctl("arena.4096.purge", {}, {}, {}, 0);
}

}  // namespace underway::job
