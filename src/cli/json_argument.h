// JSON on the command line. Whatever is malformed or ambiguous throws CLI::ValidationError.
#pragma once

#include <string_view>

#include "bson/value.h"

namespace underway::cli {

// `what` names the argument in an error, as "the filter" does.
bson::Document ParseObject(std::string_view what, std::string_view text);

// These also refuse a value with an unknown `$` name, such as a misspelt {"$numberDecimal": ...}.
bson::Document ParseFilter(std::string_view what, std::string_view text);
bson::OwnedValue ParseUpdate(std::string_view what, std::string_view text);  // Or a pipeline.

}  // namespace underway::cli
