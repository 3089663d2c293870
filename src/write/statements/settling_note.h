// What a follower tells the leader while it settles a large change. See settling.h.
#pragma once

#include <string_view>

namespace underway::write {

inline constexpr std::string_view kSettlingNote = "settling";

}  // namespace underway::write
