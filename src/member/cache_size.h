// How much a member caches unless it is told.
#pragma once

#include <cstdint>
#include <span>

#include "base/types.h"

namespace underway::member {

// The members of a set that share a machine divide half of its memory, less what they need for
// other things. The kernel caches compressed blocks in the rest. Each gets a twelfth at least.
uint64_t CacheShare(uint64_t memory_bytes, uint64_t members_here);

// That share of this machine's or container's memory. It resolves the members' names.
uint64_t DefaultCacheBytes(std::span<const MemberId> members);

}  // namespace underway::member
