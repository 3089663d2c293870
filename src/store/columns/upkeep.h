// Private to the store: writes the column files that are lacking or outdated. Those are of tables
// from an earlier release or another member, and any that were lost or damaged.
#pragma once

#include <functional>
#include <memory>

#include "runtime/timer.h"

namespace underway::store {

class Database;

// `current` gives the generation in use.
std::unique_ptr<runtime::Periodic> KeepColumns(
    const std::function<std::shared_ptr<Database>()>& current, Clock::duration interval);

}  // namespace underway::store
