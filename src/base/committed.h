// A log entry as replication hands it to apply.
#pragma once

#include <string_view>

#include "base/history.h"
#include "base/types.h"

namespace underway {

// At most one of `payload` and `verified` is set. With neither, only the position advances.
struct Committed {
  Position position = 0;
  std::string_view payload;   // What the leader proposed.
  std::string_view verified;  // The member that this entry verifies.
  History history;
};

}  // namespace underway
