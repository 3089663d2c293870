// MongoDB's system collections that tools read. They are made on demand, and cannot be written.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "command/call.h"
#include "query/stream.h"

namespace underway::command {

// Nothing unless `ns` is one of them. Throws if the caller may not read it.
std::optional<std::vector<bson::Document>> SystemDocuments(Call& call, std::string_view ns);

// The results of the call, a `find` or a `count`. Null unless `ns` is one of them.
std::unique_ptr<query::Stream> OpenSystemQuery(Call& call, std::string_view ns);
// The results of such a call with these arguments, over any documents.
std::unique_ptr<query::Stream> QueryOver(std::unique_ptr<query::Stream> documents,
                                         const Arguments& arguments);

// The names of those in `admin` that the caller's dump should hold.
std::span<const std::string_view> DumpedSystemCollections(Call& call);

}  // namespace underway::command
