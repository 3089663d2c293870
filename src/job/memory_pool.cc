#include "job/memory_pool.h"

#include "base/pages.h"

namespace underway::job {

void MemoryPool::ReturnFreedPages() const {
  if (budget_ < kTightBytes) underway::ReturnFreedPages();
}

}  // namespace underway::job
