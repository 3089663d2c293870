// Compresses the history's files in the background, with a small fixed share of the cores. What a
// peak of writes leaves raw is compressed after it. See journal/design/keeping-old-log.md.
#pragma once

#include "replica/resources.h"

namespace underway::replica {

// Returns once no raw file is left, one has failed, or the task threads stop.
void CompressHistory(Resources& resources);

}  // namespace underway::replica
