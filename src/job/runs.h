// The names of sort/ that jobs use throughout.
#pragma once

#include "sort/merger.h"
#include "sort/run_set.h"
#include "sort/scan_buffers.h"

namespace underway::job {

using sort::AllSlots;
using sort::Consolidation;
using sort::DamagedSegment;
using sort::FanIn;
using sort::Merger;
using sort::Run;
using sort::RunSet;
using sort::ScanBuffers;
using sort::Segment;
using sort::SegmentFiles;
using sort::SegmentWriter;
using sort::SlotRange;
using sort::SortBuffer;

}  // namespace underway::job
