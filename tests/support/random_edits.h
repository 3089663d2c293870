// Seeded small changes of any document, as updates and replacements make them.
#pragma once

#include "bson/value.h"
#include "support/random_bson.h"

namespace underway::test {

// Sets, adds, removes or moves a field or two at any depth; pushes, pops, inserts or pulls
// elements; or changes a part of a long string or of binary data. The first field stays.
bson::Document Edited(bson::View document, RandomBson& random);

}  // namespace underway::test
