// The one total order of BSON values, shared by filters, sorts, groups and keys.
//
// Values order first by Rank. Numbers of every type order together by their exact mathematical
// value: NaN is least and equals itself, and -0 equals 0. Strings order by their bytes.
#pragma once

#include <cstdint>
#include <string_view>

#include "bson/value.h"

namespace underway::bson {

// Types whose values can be equal share a rank. A missing value ranks as undefined.
enum class Rank : uint8_t {
  kMinKey,
  kUndefined,
  kNull,
  kNumber,
  kString,
  kDocument,
  kArray,
  kBinary,
  kObjectId,
  kBool,
  kDate,
  kTimestamp,
  kRegex,
  kDbPointer,
  kCode,
  kCodeWithScope,
  kMaxKey,
};

Rank RankOf(Type type);

// Returns -1, 0 or 1.
int Compare(Value a, Value b);
int Compare(View a, View b);

bool IsNaN(Value value);

struct ValueLess {
  bool operator()(Value a, Value b) const { return Compare(a, b) < 0; }
};

// The two parts by which a value of that type orders.
struct CodeWithScope {
  explicit CodeWithScope(Value value);

  std::string_view code;
  View scope;
};

}  // namespace underway::bson
