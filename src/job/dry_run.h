#pragma once

#include <string_view>

#include "base/operation.h"
#include "bson/value.h"
#include "job/round.h"

namespace underway::job {

// See Engine::FindDuplicates. It sorts as a build does, but keeps no checkpoint and no file.
// For an index that is not unique it looks only for documents that cannot be indexed.
bson::Document FindDuplicates(const Environment& env,
                              const std::shared_ptr<const store::Snapshot>& snapshot,
                              std::string_view ns, const catalog::IndexSpec& spec, Operation& op);

}  // namespace underway::job
