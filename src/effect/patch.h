// A document as its differences from the one before it.
//
// A patch carries its result's checksum, so on any other base it fails rather than store a wrong
// document.
#pragma once

#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::effect {

std::string MakePatch(bson::View before, bson::View after);

// Throws kDataCorruptionDetected.
bson::Document ApplyPatch(bson::View before, std::string_view patch);

}  // namespace underway::effect
