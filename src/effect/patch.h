// Releases up to 0.6.1 logged a small change of a large document as a patch: the new size and
// checksum, then new bytes in turn with ranges of the old version. Logs, archives and the buffers
// of migrations still hold those. Overlays (bson/overlay.h) have replaced them.
#pragma once

#include <string>
#include <string_view>

namespace underway::effect {

// Of the document that the patch gives.
size_t PatchedSize(std::string_view patch);

// Throws kDataCorruptionDetected unless the result has the patch's checksum.
std::string ApplyPatch(std::string_view old, std::string_view patch);

}  // namespace underway::effect
