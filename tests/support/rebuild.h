// What a consumer of a change stream does with an update's description, written apart from the
// product's own operators.
#pragma once

#include "bson/value.h"

namespace underway::test {

// `description` is an event's `updateDescription`.
bson::Document Rebuild(bson::View old, bson::View description);

}  // namespace underway::test
