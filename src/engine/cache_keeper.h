// Lets the cache of values outgrow its least size only into memory that
// nothing else on the machine uses.
//
// The heap returns freed items to the system only over minutes. So growth stops early, with half of
// the memory still available.
#pragma once

#include <memory>

#include "engine/value_cache.h"
#include "runtime/machine.h"
#include "runtime/timer.h"

namespace underway::engine {

// The capacity for a cache of values that is sure of `least_bytes`. Small machines add nothing:
// there the kernel's cache of compressed blocks is the better use.
uint64_t MostValueBytes(uint64_t least_bytes, uint64_t memory_bytes);

// What a cache that holds `held_bytes` may hold next, if it was allowed `allowed_bytes`.
uint64_t NextAllowance(uint64_t allowed_bytes, uint64_t held_bytes, const runtime::Memory& memory);

// Keeps `cache` within its allowance until the result is destroyed.
std::unique_ptr<runtime::Periodic> KeepCache(runtime::Scheduler& scheduler, ValueCache& cache,
                                             uint64_t least_bytes);

}  // namespace underway::engine
