// The lines of the log that say who did what. See logging.h.
#pragma once

#include <initializer_list>
#include <string_view>
#include <utility>

namespace underway {

// The line's field `audit` has the event, and those of `fields` that are not empty.
void LogAudit(std::string_view event,
              std::initializer_list<std::pair<std::string_view, std::string_view>> fields);

}  // namespace underway
