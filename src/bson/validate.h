// Validate, a field at a time.
#pragma once

#include <string_view>

#include "bson/value.h"

namespace underway::bson {

// Checks only the frame, and returns the bytes of the fields.
std::string_view UncheckedFieldsOf(std::string_view document);
// Checks the first of those, and removes it.
Element TakeValidField(std::string_view& fields);

}  // namespace underway::bson
