// JSON on the command line. Whatever is malformed or ambiguous throws CLI::ValidationError.
#pragma once

#include <string_view>

#include "bson/value.h"

namespace underway::cli {

// `what` names the argument in an error, as "the filter" does.
bson::OwnedValue ParseObjectOrArray(std::string_view what, std::string_view text);
bson::Document ParseObject(std::string_view what, std::string_view text);

}  // namespace underway::cli
