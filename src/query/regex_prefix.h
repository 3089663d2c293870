#pragma once

#include <string>
#include <string_view>

namespace underway::query {

// Text that every string matched by the pattern begins with. Perhaps less than could be said.
std::string RegexPrefix(std::string_view pattern, std::string_view options);

}  // namespace underway::query
