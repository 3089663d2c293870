// Makes a committed index refuse new duplicates.
#pragma once

#include "command/handlers/writes.h"

namespace underway::command {

// A leader that lacks such an index holds its collection's writes. So this waits a little for a
// majority that has this index and every other such one, and is refused without. `deposed` replaces
// the error of a member that no longer leads.
void PrepareUnique(Call& call, const catalog::Collection& collection, const catalog::Index& index,
                   const Error& deposed, AfterChange next);

}  // namespace underway::command
