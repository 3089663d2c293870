// Private to this module: what the writer and the reader of a column file agree on.
// docs/formats.md specifies the file.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/coding.h"
#include "bson/value.h"

namespace underway::column {

// The last bytes of a file. Any change of the format takes a new one, and files with another are
// written again.
inline constexpr std::string_view kMagic = "uwcols02";
// Such a file reads in the same way, but may lack the columns of short values.
inline constexpr std::string_view kOutdatedMagic = "uwcols01";

// Stored in place of the type of a double that is a whole number of hundredths.
inline constexpr auto kHundredths = static_cast<bson::Type>(33);
inline double FromHundredths(int64_t count) { return static_cast<double>(count) / 100; }

// Stored in place of the type of an `_id` whose bytes end its row's key. Only their size is kept.
inline constexpr auto kObjectIdInKey = static_cast<bson::Type>(35);
inline constexpr auto kStringInKey = static_cast<bson::Type>(36);  // With its zero byte.
inline constexpr auto kBinaryInKey = static_cast<bson::Type>(37);  // From its subtype on.

inline constexpr std::string_view kIdName = "_id";

// The columns that are not fields. No field's name holds a zero byte.
inline constexpr std::string_view kElementsName{"\0e", 2};
// For each document, the NameHash of its fields that have no column, as one binary value.
inline constexpr std::string_view kOthersName{"\0o", 2};
inline constexpr std::string_view kChecksumName{"\0c", 2};  // Below the root only.

// Such a part of a path may name a position.
inline bool IsNumber(std::string_view part) {
  return part.find_first_not_of("0123456789") == std::string_view::npos;
}

inline uint16_t NameHash(std::string_view name) { return static_cast<uint16_t>(Checksum(name)); }

// For maps by name or value. Abseil would use std::hash, which takes twice as long.
struct BytesHash {
  size_t operator()(std::string_view bytes) const { return Checksum(bytes); }
};

// Where a part of the file is. Whatever names a part vouches for its contents.
struct Extent {
  static Extent Take(Reader& in) { return {in.Varint(), in.Varint(), in.Fixed<uint64_t>()}; }
  void Put(std::string& out) const {
    PutVarint(out, offset);
    PutVarint(out, size);
    PutFixed(out, checksum);
  }
  uint64_t end() const { return offset + size; }

  uint64_t offset = 0;
  uint64_t size = 0;  // 0 if the part was left out.
  uint64_t checksum = 0;
};

// The size and the checksum of the index, which lies just before, and then kMagic.
inline constexpr size_t kTrailerBytes = 2 * sizeof(uint64_t) + kMagic.size();

// The name that BSON gives to an array's element.
inline std::string_view ElementName(uint8_t position) {
  static constexpr auto kDigits = [] {
    std::array<std::array<char, 3>, 256> digits{};
    for (int i = 0; i < 256; ++i) {
      for (int place = 2, rest = i; place >= 0; --place, rest /= 10) {
        digits[i][place] = static_cast<char>('0' + rest % 10);
      }
    }
    return digits;
  }();
  const size_t size = position < 10 ? 1 : position < 100 ? 2 : 3;
  return {kDigits[position].end() - size, size};
}

}  // namespace underway::column
