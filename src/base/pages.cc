#include "base/pages.h"

// jemalloc's, if it is linked.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old, size_t* old_size, void* value,
                                     size_t size);

namespace underway {

void ReturnFreedPages() {
  // That number stands for all arenas.
  if (mallctl != nullptr) mallctl("arena.4096.purge", {}, {}, {}, 0);
}

}  // namespace underway
