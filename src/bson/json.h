// Extended JSON, for people and tests.
#pragma once

#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::bson {

// Takes an object or an array, relaxed or canonical. Throws kFailedToParse.
Document FromJson(std::string_view text);

// Relaxed: numbers read as numbers.
std::string ToJson(View document);
std::string ToJson(Value value);

}  // namespace underway::bson
