// Packs the fields of short keys into one word for each key.
//
// A long field with few distinct values takes the bits of its rank among them. Any other goes eight
// bytes at a time, and those take the bits of their range, for as long as the word has room.
//
// Invariant: a lesser word has a lesser key.
#pragma once

#include <cstdint>
#include <span>

#include "sort/radix.h"

namespace underway::sort {

struct Packed {
  bool fields = false;  // Every key has its Fields.
  bool exact = false;   // Equal words have equal fields.
  size_t depth = 0;     // Equal words have at least this many equal bytes.
};

// Sets the words of keys that have one head. They are all equal if any key lacks its Fields.
// `scratch` has room for a number for each.
Packed Pack(const char* keys, std::span<Ref> refs, uint64_t* scratch);

}  // namespace underway::sort
