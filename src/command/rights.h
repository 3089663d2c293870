#pragma once

#include <set>
#include <string>
#include <utility>

#include "auth/user.h"

namespace underway::command {

using Rights = std::set<std::pair<auth::Level, std::string>>;  // Each on a database.

}  // namespace underway::command
