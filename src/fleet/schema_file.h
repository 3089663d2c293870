// A schema as people review and edit it: Extended JSON, which may have comments and trailing
// commas.
#pragma once

#include <string>
#include <string_view>

#include "fleet/schema.h"

namespace underway::fleet {

// Plain Extended JSON, with one line for each index and stage.
std::string PrintSchema(const Schema& schema);

// Takes UTF-8, with or without a byte-order mark, and any line ends. Throws Code::kFailedToParse,
// naming the line and the cause.
Schema ParseSchema(std::string_view text);
Schema ReadSchema(const std::string& path);

// On one line, with every type kept.
std::string CompactJson(bson::Value value);

}  // namespace underway::fleet
