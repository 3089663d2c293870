// The sort keys of strings that are too costly to admit, but that an earlier release has stored.
//
// One that mark_runs.h cannot make can take days, and ICU cannot be interrupted. So it is made on a
// thread of the lowest priority, for which a job or a request only waits. That thread outlives a
// wait that ends early.
#pragma once

#include <string>
#include <string_view>

struct UCollator;

namespace underway::collation {

// ICU's key, with the zero that ends it, made on this thread.
std::string SortKey(const UCollator* icu, std::u16string_view text);

// The same, made on another. `spec` tells collators apart. Throws as Operation::Check does, or
// kIndexBuildAborted once the calling thread's runtime::Task is cancelled.
std::string CostlyKey(const UCollator* icu, std::string_view spec, std::u16string_view text);

}  // namespace underway::collation
