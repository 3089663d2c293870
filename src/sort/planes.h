// Compresses a block of short entries (segment.h) in a fraction of zstd's time, and usually better.
//
// A run covers neighbouring documents, and its entries end alike: in a number or a date, a document
// key, and a value. So the bytes at one distance from the entries' ends, a plane, lie within a
// narrow range, and many are all the same. Each plane is stored in the bits of its range.
//
//   block: kPlanesMark; the number of entries as a varint; three planes, of the entries' shared
//          prefixes, key sizes and value sizes; then the plane of each distance, from the last byte
//   plane: its bits; its least byte; each eight bytes' distances from that, packed from the lowest
//          bit. An entry that stores too few bytes has none in it
#pragma once

#include <string_view>

#include "base/short_bytes.h"

namespace underway::sort {

// In LZ4's format it would be a match with nothing before it.
inline constexpr char kPlanesMark = 1;

// False, with nothing added, if a key or a value is long.
bool AppendPlanes(std::string_view block, ByteBuffer& out);
// False unless they make a block of that size. kPaddingBytes must follow `stored`.
bool ReadPlanes(std::string_view stored, char* block, size_t size);

}  // namespace underway::sort
