// What each command that changes sets wishes for. Whoever has a `work` for it adds that.
#pragma once

#include <string>

#include "fleet/runner.h"

namespace underway::fleet {

Intent ToApply(Schema wanted, int64_t docs_per_second);

Intent ToCreate(const std::string& ns, bson::Document definition, int64_t docs_per_second);
// With an empty definition, it is built again as it is.
Intent ToReplace(const std::string& ns, const std::string& name, bson::Document definition,
                 bool if_different, int64_t docs_per_second);
Intent ToDrop(const std::string& ns, const std::string& name);
// With an empty scope, also the default of new collections.
Intent ToMigrate(const std::string& scope, const catalog::Format& format, int64_t docs_per_second);
// `update` is {u: ...}, or empty for a delete.
Intent ToRun(const std::string& ns, const bson::Document& filter, const bson::Document& update,
             int64_t docs_per_second);

}  // namespace underway::fleet
