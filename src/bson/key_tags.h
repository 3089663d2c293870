// The constants of the key encoding, shared by its writer and its reader. They are stored on disk.
#pragma once

#include <cstdint>

#include "bson/decimal.h"

namespace underway::bson::tag {

// Ends a string, a document or an array, and is below whatever else could come in its place.
inline constexpr uint8_t kEnd = 0x00;
// In a string, the bytes 0 and 1 become kEscape followed by 1 and 2.
inline constexpr uint8_t kEscape = 0x01;

// The first byte of a key.
inline constexpr uint8_t kMinKey = 0x08;
inline constexpr uint8_t kUndefined = 0x0c;
inline constexpr uint8_t kNull = 0x10;
inline constexpr uint8_t kNaN = 0x14;
// Any other number is kZero plus or minus its magnitude's class.
inline constexpr uint8_t kZero = 0x1f;
inline constexpr uint8_t kString = 0x30;
inline constexpr uint8_t kDocument = 0x34;
inline constexpr uint8_t kArray = 0x38;
inline constexpr uint8_t kBinary = 0x3c;
inline constexpr uint8_t kObjectId = 0x40;
inline constexpr uint8_t kFalse = 0x44;
inline constexpr uint8_t kTrue = 0x45;
inline constexpr uint8_t kEarlyDate = 0x48;  // before 1970: 8 bytes
inline constexpr uint8_t kDate = 0x49;       // until the year 10889: kDateBytes
inline constexpr uint8_t kLateDate = 0x4a;   // 8 bytes
inline constexpr uint8_t kTimestamp = 0x4c;
inline constexpr uint8_t kRegex = 0x50;
inline constexpr uint8_t kDbPointer = 0x54;
inline constexpr uint8_t kCode = 0x58;
inline constexpr uint8_t kCodeWithScope = 0x5c;
inline constexpr uint8_t kMaxKey = 0xf0;

// No first byte is another's inverse, so it tells whether the key is descending.
constexpr bool IsInverted(uint8_t first) {
  return (first >= 0x80) != (first == kMaxKey || first == static_cast<uint8_t>(~kMaxKey));
}

// Classes of magnitude. Between these two, kBelowOne + n has a whole part that takes n bytes.
inline constexpr int kBelowOne = 1;
inline constexpr int kHuge = 10;  // from 2^63 on

inline constexpr int kDateBytes = 6;
// A size below this takes one byte. Any other is this byte and four more.
inline constexpr uint8_t kLongSize = 0xff;
// Added to the exponent of a decimal's first digit, so that its high byte is above kEnd.
inline constexpr int kExponentBias = 256 - Decimal::kMinExponent;

}  // namespace underway::bson::tag
