// How an expression operator is defined: a row in a table, and a function of its operands.
// Internal to this module. To add an operator, add a row to the table of its family.
#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <string_view>

#include "base/error.h"
#include "bson/value.h"
#include "collation/collator.h"
#include "expr/node.h"

namespace underway::expr {

class Call;

inline constexpr size_t kAnyNumber = std::numeric_limits<size_t>::max();

enum class Syntax : uint8_t {
  kPositional,  // {$f: [a, b]}, or {$f: a}
  kNamed,       // {$f: {input: a, chars: b}}
  kEither,
};

struct Function {
  std::string_view name;
  bson::Value (*evaluate)(const Call&);
  size_t required = 1;  // how many of the operands, from the first
  size_t most = 1;
  Syntax syntax = Syntax::kPositional;
  std::string_view names;  // of the operands in order, separated by spaces
};

constexpr Function Named(std::string_view name, bson::Value (*evaluate)(const Call&),
                         size_t required, std::string_view names) {
  return {name, evaluate, required, 0, Syntax::kNamed, names};
}

std::span<const Function> ArithmeticFunctions();
std::span<const Function> ArrayFunctions();
std::span<const Function> ConversionFunctions();
std::span<const Function> DateFunctions();
std::span<const Function> LogicFunctions();
std::span<const Function> ObjectFunctions();
std::span<const Function> RegexFunctions();
std::span<const Function> SetFunctions();
std::span<const Function> StatisticsFunctions();
std::span<const Function> StringFunctions();

// A $reduce whose body is {$concatArrays: ["$$value", more]}, given only `more`.
const Function& AppendingReduce();

// One evaluation of an operator. Operands are lazy: each use of [] evaluates one.
class Call {
 public:
  Call(const CallNode& node, Evaluation& evaluation) : node_(node), evaluation_(evaluation) {}

  std::string_view name() const { return node_.function.name; }
  Arena& arena() const { return evaluation_.arena; }
  const collation::Collator* collator() const { return node_.collator; }
  int Compare(bson::Value a, bson::Value b) const { return collation::Compare(a, b, collator()); }

  size_t size() const { return node_.operands.size(); }
  bool has(size_t index) const { return index < size() && node_.operands[index] != nullptr; }
  // Missing for an operand that was not given.
  bson::Value operator[](size_t index) const {
    if (!has(index)) return {};
    const bson::Value value = Uncharged(index);
    arena().Work(1 + value.bytes().size() / 64);
    return value;
  }

  // For an operator that counts its own work on an operand that must have been given.
  bson::Value Uncharged(size_t index) const { return node_.operands[index]->Evaluate(evaluation_); }
  bson::Value ElementOf(bson::View array, int64_t index) const {
    return evaluation_.places.At(array, index, arena());
  }

  void Bind(size_t variable, bson::Value value) const {
    evaluation_.slots[node_.first_slot + variable] = value;
  }

  bson::Value Make(const Number& number) const { return arena().Make(number); }
  bson::Value MakeCount(size_t count) const { return Make(Number::Integer(count)); }

  // These throw the given code: "$size needs an array, not string".
  [[noreturn]] void Reject(int code, std::string_view wanted, bson::Value got) const;
  Number ToNumber(bson::Value value, int code) const;
  int32_t ToInt32(bson::Value value, int code) const;  // of any type, if whole and in range
  size_t ToIndex(bson::Value value, int code, int negative_code) const;
  std::string_view ToString(bson::Value value, int code) const;
  bson::View ToArray(bson::Value value, int code) const;
  bson::View ToDocument(bson::Value value, int code) const;

 private:
  const CallNode& node_;
  Evaluation& evaluation_;
};

}  // namespace underway::expr
