// One node of a parsed filter. Nodes borrow the bytes that they were parsed from.
//
// The parser leaves few shapes: $ne, $nin, $not and {$exists: false} become kNor, $all becomes
// kAnd, and a $in of one value becomes kEq. No kAnd has a kAnd child, no kOr a kOr child, and
// neither has exactly one child. With no children, kAnd is always true and kOr always false.
#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "bson/value.h"
#include "expr/expression.h"
#include "expr/regex.h"

namespace underway::filter {

enum class Op : uint8_t {
  kAnd,
  kOr,
  kNor,  // one child, which must not hold
  kExpr,
  // The rest test the values at a path.
  kEq,
  kLt,
  kLte,
  kGt,
  kGte,
  kIn,
  kRegex,
  kExists,
  kType,
  kMod,
  kBitsAllSet,
  kBitsAllClear,
  kBitsAnySet,
  kBitsAnyClear,
  kSize,
  kElemMatchObject,  // one child, a filter over an element's fields
  kElemMatchValue,   // one child, whose tests have no path and apply to the element itself
};

struct Pattern {
  std::string_view text;
  std::string_view options;
  expr::Regex regex;
};

class ClauseTable;

// What an operand was compiled to. Each operator uses only its own members.
struct Compiled {
  std::vector<bson::Value> values;             // kIn: sorted and distinct
  std::vector<Pattern> patterns;               // kIn, kRegex
  std::bitset<256> types;                      // kType
  int64_t number = 0;                          // kSize; kMod's divisor
  int64_t remainder = 0;                       // kMod
  std::vector<uint32_t> bits;                  // kBits...: positions
  std::optional<expr::Expression> expression;  // kExpr
  std::shared_ptr<const ClauseTable> clauses;  // a wide kOr
};

struct Node {
  Op op = Op::kAnd;
  bool gives_bounds = true;  // If not, a plan only tests it.
  std::string_view path;     // dotted
  bson::Value operand;       // of a comparison
  std::vector<Node> children;
  std::shared_ptr<const Compiled> compiled;
  // Of a comparison, a kIn or a kExpr. Null if no collation can affect it.
  const collation::Collator* collator = nullptr;

  bool has_path() const { return op > Op::kExpr; }

  // The nodes that must all hold for this one to hold.
  std::span<const Node> conjuncts() const {
    return op == Op::kAnd ? std::span<const Node>(children) : std::span<const Node>(this, 1);
  }
};

}  // namespace underway::filter
