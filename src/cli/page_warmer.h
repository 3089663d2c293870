// Touches the allocator's next huge pages before anything needs them.
//
// A virtual machine can take 8 ms to supply one, and whichever thread touches it first waits: apply
// after every flush, and requests for as long as a cache grows. So this keeps some memory in each
// arena that is free but already touched, which jemalloc hands out before any other. A
// member with few requests does without, since the pages would double its size.
#pragma once

#include <memory>

#include "runtime/timer.h"

namespace underway::cli {

// Until the result is destroyed. It is null in a build with another allocator.
std::unique_ptr<runtime::Periodic> WarmPages(runtime::Scheduler& scheduler);

}  // namespace underway::cli
