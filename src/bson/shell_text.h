// Values as MongoDB's messages quote them, such as { code: "A-17", at: new Date(0) }. Applications
// parse that text, so it follows MongoDB even where it is ambiguous.
#pragma once

#include <string>

#include "bson/value.h"

namespace underway::bson {

std::string ToShellText(Value value);

}  // namespace underway::bson
