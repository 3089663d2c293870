// Encodes values as bytes that order as the values do. docs/formats.md gives the format,
// which is stored on disk.
//
// Invariants: memcmp on two keys agrees with Compare on their values, so equal numbers of any
// type have one key. No key is a prefix of another, so keys may be concatenated, and a descending
// key is the ascending one with every bit flipped. No key begins with 0x00 or 0xff.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

#include "base/short_bytes.h"
#include "bson/compare.h"
#include "bson/value.h"

namespace underway::bson {

// A missing value has the key of null.
void AppendKey(std::string& out, Value value, bool descending = false);
void AppendKey(ByteBuffer& out, Value value, bool descending = false);
std::string Key(Value value);

// The size of the key at the start of `bytes`. Throws if it is cut short or is not a key.
size_t KeySize(std::string_view bytes, bool descending = false);

// A value that has the ascending key `key`. Whole numbers come back in the smallest integer type
// that holds them, others as doubles where that is exact, and symbols as strings.
OwnedValue DecodeKey(std::string_view key);
// The same for the key at the start of `bytes`, which it removes.
OwnedValue TakeKey(std::string_view& bytes, bool descending);

// Flips every bit of `bytes` from offset `from` on.
void Invert(std::string& bytes, size_t from = 0);

// The least string above all that begin with `prefix`, or "" if there is none.
std::string PrefixEnd(std::string_view prefix);

// The ascending keys of one rank are those from RankBegin up to, but not including, RankEnd.
std::string RankBegin(Rank rank);
std::string RankEnd(Rank rank);

// The bytes that begin the ascending key of exactly those strings that begin with `prefix`.
std::string StringPrefixKey(std::string_view prefix);

}  // namespace underway::bson
