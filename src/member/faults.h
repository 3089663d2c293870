// What a member does about a disk that fails or is damaged.
//
// Invariant: damaged data is set aside, never deleted before the member has caught up again, and
// not touched at all if no other member could hold a copy.
#pragma once

#include <exception>
#include <memory>

#include "member/member.h"
#include "member/repair.h"
#include "store/store.h"

namespace underway::member {

bool IsDamage(const std::exception& fault);
bool IsLackOfRoom(const std::exception& fault);

// Logs the fault and ends the process. After damage it starts the same command line again, since
// recovery then repairs the member with no operator. So it does after a lack of room that could not
// be waited out: a failed sync has lost bytes, which only recovery brings back.
[[noreturn]] void Halt(const std::exception& fault);

// From now on Halt does not start the process again, which would lose a signal to stop.
void NoteStopping();
bool IsStopping();

// Has the next start set the store aside or, if it is the only copy, open it with compactions off.
void NoteDamage(const Options& options, const Error& damage);

// By `--members` and the log, for a member that is not running.
bool HasOnlyCopy(const Options& options);

// Opens the store, or a new empty one if it is damaged. Any other failure changes nothing.
std::unique_ptr<store::Store> OpenStore(const Options& options, Repair& repair);

std::filesystem::path StorePath(const std::filesystem::path& directory);

}  // namespace underway::member
