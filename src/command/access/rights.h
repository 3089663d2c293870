#pragma once

#include <absl/container/inlined_vector.h>

#include <string>
#include <utility>

#include "auth/user.h"

namespace underway::command {

using Right = std::pair<auth::Level, std::string>;  // On a database.
using Rights = absl::InlinedVector<Right, 1>;       // Sorted, and each once.

}  // namespace underway::command
