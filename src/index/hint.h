// A hint is the value of an index entry. It holds what the key has lost, so that a query can often
// rebuild the indexed fields exactly without reading the document.
//
//   (empty)         bson::DecodeKey gives each field back, and they come in the index's order
//   kSeveralKeys    the document has other entries in this index; read it
//   kReadDocument   read the document
//   otherwise       for each field a byte, (its order in the document) * 8 + (its Kind), and after
//                   that of a decimal its exponent in 2 bytes
//
// An index with a dotted path has only the first three, and rebuilds nothing. Stored on disk.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "bson/value.h"
#include "index/keys.h"

namespace underway::index {

inline constexpr std::string_view kSeveralKeys = "\x06";
inline constexpr std::string_view kReadDocument = "\x07";

// For a document in which no field of the index is an array.
void WriteHint(std::span<const Slot> slots, std::string& hint);

// Puts in `document` the fields of an index without dotted paths, as they are in the document
// that has this entry. False if the document must be read instead.
bool Rebuild(std::span<const KeyField> fields, std::string_view key, std::string_view hint,
             std::string& document);

}  // namespace underway::index
