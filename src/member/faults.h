// What a member does about a disk that fails or is damaged.
//
// Invariant: damaged data is set aside, never deleted before the member has caught up again, and
// not touched at all if no other member could hold a copy.
#pragma once

#include <atomic>
#include <exception>
#include <memory>

#include "member/member.h"
#include "store/store.h"

namespace underway::member {

// Logs the fault and ends the process. After damage it starts the same command line again, since
// recovery then repairs the member with no operator.
[[noreturn]] void Halt(const std::exception& fault);

// From now on Halt does not start the process again, which would lose a signal to stop.
void NoteStopping();

// Opens the store, or a new empty one if it is damaged. Damage found later leads back here, unless
// `alone`, which must outlive the store, then says that the set has no other member.
std::unique_ptr<store::Store> OpenStore(const Options& options, const std::atomic<bool>& alone);

std::filesystem::path StorePath(const std::filesystem::path& directory);

}  // namespace underway::member
