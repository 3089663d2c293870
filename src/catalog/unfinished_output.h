// The name of the collection that a $out fills, and then renames or drops.
#pragma once

#include <string_view>

namespace underway::catalog {

// Followed by the term, and a random part.
inline constexpr std::string_view kUnfinishedPrefix = "tmp.underway_out.";

}  // namespace underway::catalog
