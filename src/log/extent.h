// The unit in which entries are read back, from a segment or from a file of the history.
#pragma once

#include <optional>
#include <vector>

#include "log/disk.h"
#include "log/frame.h"

namespace underway::log {

// Adjacent frames that hold the entries [first, end), and perhaps later ones since replaced.
struct Extent {
  Position first = 0;
  Position end = 0;
  uint64_t segment = 0;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  uint64_t saved_before = 0;  // Segment::saved, as it began.
};

// Frames and extents close at this size, before compression, which bounds the bytes read for one
// entry.
inline constexpr size_t kExtentBytes = 256 << 10;

// The extent's entries from `first` on. Nothing if any of its frames is not intact.
std::optional<std::vector<raft::Entry>> ReadExtent(File& file, uint64_t salt, const Extent& extent,
                                                   Position first);

}  // namespace underway::log
