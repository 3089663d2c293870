// The difference between two versions of a large document, so that the log need not carry all of
// it: the new size and checksum, then new bytes in turn with ranges of the old version.
#pragma once

#include <string>
#include <string_view>

namespace underway::effect {

// Empty unless the document is large and little of it has changed.
std::string MakePatch(std::string_view old, std::string_view now);

// Of the document that the patch gives.
size_t PatchedSize(std::string_view patch);

// Throws kDataCorruptionDetected unless it gives what MakePatch was given.
std::string ApplyPatch(std::string_view old, std::string_view patch);

// One patch that does what these do in turn. Its size is bounded by the document's, however many
// patches it stands for. Throws as ApplyPatch does.
std::string ComposePatches(std::string_view first, std::string_view second);
// Unlike a patch in the log, a composed one may more than double its document.
std::string ApplyComposedPatch(std::string_view old, std::string_view patch);

}  // namespace underway::effect
