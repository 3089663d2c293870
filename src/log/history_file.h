// A file of the history: the frames of one old segment, raw or compressed, and then an index of
// their extents. docs/formats.md has the layout.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "log/extent.h"

namespace underway::log {

// Writes the index at `offset`, and returns where the file must end.
uint64_t WriteIndex(File& file, uint64_t offset, uint64_t salt, std::span<const Extent> extents);
// Nothing if it is damaged.
std::optional<std::vector<Extent>> ReadIndex(File& file, uint64_t salt);

// One frame that holds the entries, compressed.
std::string CompressedFrame(std::span<const raft::Entry> entries, uint64_t salt);

}  // namespace underway::log
