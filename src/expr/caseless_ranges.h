// The limit on a pattern's caseless ranges, which PCRE2 compiles slowly and without interruption.
//
// Invariant: only views and validators that release 0.6.0 defined spell out a pattern past the
// limit. So no client can add to the patterns that are exempt.
#pragma once

#include <string_view>

#include "base/codes.h"
#include "bson/value.h"

namespace underway::expr {

// Throws `invalid` if the pattern is past the limit, and not exempt.
void CheckCaselessRanges(std::string_view pattern, std::string_view options, Code invalid);

// For a new view or validator. Throws if a pattern that it spells out is past the limit, exempt or
// not.
void CheckNewPatterns(bson::View definition);

// For a stored one. It holds until the process ends, since any thread may compile them at any
// time.
void ExemptStoredPatterns(bson::View definition);

}  // namespace underway::expr
