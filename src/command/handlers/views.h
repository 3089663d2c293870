// Defining views, and running `find`, `count` and `distinct` on them as pipelines.
#pragma once

#include <memory>

#include "aggregate/pipeline.h"
#include "command/call.h"

namespace underway::command {

// These are `create` with `viewOn`, and `collMod` of a view.
void CreateView(Call& call);
void ModifyView(Call& call, bson::View definition);

bool IsOnView(Call& call, std::string_view ns);

// Gives what `find` returns, what `distinct` looks at, or for `count` at most one document, {n}.
std::unique_ptr<aggregate::Pipeline> OpenViewQuery(Call& call, const Request& request);

}  // namespace underway::command
