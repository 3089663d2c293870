// Storage formats as commands spell them.
#pragma once

#include "catalog/catalog.h"
#include "command/call.h"

namespace underway::command {

// From `version` and the command's `clusterBy`. Throws unless every member's binary knows it.
catalog::Format ParseFormat(Call& call, const bson::Element& version);
catalog::Format ParseFormat(Call& call, const bson::Element& version, const bson::Element& cluster);

// Adds `storageFormat`, and `clusterBy` if it has one.
void AddFormat(bson::Builder& out, const catalog::Format& format);

}  // namespace underway::command
