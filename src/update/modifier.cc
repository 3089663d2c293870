// The field operators. Those for arrays are in array_modifiers.cc.
#include "update/modifier.h"

#include "base/error.h"
#include "base/set_time.h"
#include "base/types.h"
#include "bson/compare.h"
#include "collation/collator.h"
#include "expr/number.h"
#include "expr/path.h"
#include "update/timestamps.h"

namespace underway::update {
namespace {

using bson::Element;
using bson::Type;
using bson::Value;
using expr::Number;
using expr::Variables;

Modifier ParseSetOnInsert(const Element& field, const Variables&) {
  return {.apply = [](const Site& site) { return site.inserting ? site.operand : site.old; },
          .needs_viable_path = false,
          .operand = field.value};
}

template <bool kMultiply>
Modifier ParseArithmetic(const Element& field, const Variables&) {
  static constexpr std::string_view kName = kMultiply ? "$mul" : "$inc";
  if (!field.value.IsNumber()) {
    Fail(Code::kTypeMismatch, "{} of '{}' takes a number", kName, field.name);
  }
  const auto apply = [](const Site& site) {
    const Number operand(site.operand);
    if (site.old.missing()) return kMultiply ? site.arena.Make(operand * 0) : site.operand;
    if (!site.old.IsNumber()) {
      Fail(Code::kTypeMismatch, "cannot apply {} to '{}', whose type is {}", kName, site.path,
           bson::TypeName(site.old.type()));
    }
    const Number old(site.old);
    const Number result = kMultiply ? old * operand : old + operand;
    if (old.IsInteger() && operand.IsInteger() && !result.IsInteger()) {
      Fail(Code::kBadValue, "{} of '{}' overflows a 64-bit integer", kName, site.path);
    }
    // An equal result keeps a decimal's scale and a zero's sign, as on MongoDB.
    const Value made = site.arena.Make(result);
    return made.type() == site.old.type() && bson::Compare(made, site.old) == 0 ? site.old : made;
  };
  return {.apply = apply, .operand = field.value};
}

template <int kSign>
Modifier ParseExtreme(const Element& field, const Variables& variables) {
  const auto apply = [collator = variables.collator()](const Site& site) {
    const bool passes =
        site.old.missing() || collation::Compare(site.operand, site.old, collator) == kSign;
    return passes ? site.operand : site.old;
  };
  return {.apply = apply, .operand = field.value};
}

Value CurrentDate(const Site& site) { return site.arena.Date(CurrentMillis()); }

Value CurrentTimestamp(const Site& site) {
  std::string bytes;
  PutFixed(bytes, NextTimestamp());
  return site.arena.Copy({Type::kTimestamp, bytes});
}

Modifier ParseCurrentDate(const Element& field, const Variables&) {
  if (field.value.is(Type::kBool)) return {CurrentDate};
  if (field.value.is(Type::kDocument) && field.value.AsView().Count() == 1) {
    const Value type = field.value.AsView()["$type"];
    if (type.is(Type::kString) && type.AsString() == "date") return {CurrentDate};
    if (type.is(Type::kString) && type.AsString() == "timestamp") return {CurrentTimestamp};
  }
  Fail(Code::kBadValue, "$currentDate of '{}' takes true, or a $type of 'date' or 'timestamp'",
       field.name);
}

bool IsInteger(Value value) { return value.is(Type::kInt32) || value.is(Type::kInt64); }

Modifier ParseBit(const Element& field, const Variables&) {
  const bson::View steps = field.value.is(Type::kDocument) ? field.value.AsView() : bson::View();
  bool valid = !steps.empty();
  for (const auto& [name, mask] : steps) {
    valid &= (name == "and" || name == "or" || name == "xor") && IsInteger(mask);
  }
  if (!valid) {
    Fail(Code::kBadValue, "$bit of '{}' takes 'and', 'or' or 'xor' with an integer", field.name);
  }
  return {[steps](const Site& site) {
    if (!site.old.missing() && !IsInteger(site.old)) {
      Fail(Code::kBadValue, "cannot apply $bit to '{}', which is not an integer", site.path);
    }
    int64_t bits = site.old.missing() ? 0 : Number(site.old).AsInteger();
    bool wide = site.old.is(Type::kInt64);
    for (const auto& [name, operand] : steps) {
      const int64_t mask = Number(operand).AsInteger();
      bits = name == "and" ? bits & mask : name == "or" ? bits | mask : bits ^ mask;
      wide |= operand.is(Type::kInt64);
    }
    return site.arena.Make(Number::Integer(bits, wide));
  }};
}

void RefuseRenameInArray(const Site& site) {
  if (site.in_array) Fail(Code::kBadValue, "$rename cannot reach '{}' in an array", site.path);
}

Modifier ParseRename(const Element& field, const Variables&) {
  if (!field.value.is(Type::kString) || field.value.AsString().find('\0') != std::string::npos) {
    Fail(Code::kBadValue, "$rename of '{}' takes the new path as a string", field.name);
  }
  const expr::Path from = expr::SplitPath(field.name);
  const expr::Path to = expr::SplitPath(field.value.AsString());
  const auto [rest_of_from, rest_of_to] = std::ranges::mismatch(from, to);
  if (rest_of_from == from.end() || rest_of_to == to.end()) {
    Fail(Code::kBadValue, "$rename cannot move '{}' along its own path", field.name);
  }
  const auto dynamic = [](std::string_view part) { return part == "$" || part.starts_with("$["); };
  if (std::ranges::any_of(from, dynamic) || std::ranges::any_of(to, dynamic)) {
    Fail(Code::kBadValue, "$rename of '{}' cannot use a positional operator", field.name);
  }
  return {[from](const Site& site) {
            const Value moved = expr::FindNested(site.root, from);
            if (moved.missing()) return site.old;
            RefuseRenameInArray(site);
            return moved;
          },
          false};
}

}  // namespace

Modifier SetTo(Value value) {
  return {.apply = [](const Site& site) { return site.operand; }, .operand = value};
}

Modifier ParseSet(const Element& field, const Variables&) { return SetTo(field.value); }

Modifier ParseUnset(const Element&, const Variables&) {
  return {[](const Site&) { return Value(); }, false};
}

Modifier RenameSource() {
  return {[](const Site& site) {
    if (!site.old.missing()) RefuseRenameInArray(site);
    return Value();
  }};
}

Value PlaceholderFor(std::string_view name, Value argument) {
  if (name == "$set" || name == "$unset" || name == "$min" || name == "$max" ||
      name == "$setOnInsert") {
    return Value::Null();
  }
  static constexpr char kZero[sizeof(int32_t)] = {};
  const bool arithmetic = (name == "$inc" || name == "$mul") && argument.IsNumber();
  return arithmetic ? Value(Type::kInt32, {kZero, sizeof kZero}) : Value();
}

ModifierParser FindModifier(std::string_view name) {
  static constexpr std::pair<std::string_view, ModifierParser> kModifiers[] = {
      {"$set", ParseSet},
      {"$inc", ParseArithmetic<false>},
      {"$unset", ParseUnset},
      {"$mul", ParseArithmetic<true>},
      {"$min", ParseExtreme<-1>},
      {"$max", ParseExtreme<1>},
      {"$setOnInsert", ParseSetOnInsert},
      {"$currentDate", ParseCurrentDate},
      {"$rename", ParseRename},
      {"$bit", ParseBit},
      {"$push", ParsePush},
      {"$addToSet", ParseAddToSet},
      {"$pop", ParsePop},
      {"$pull", ParsePull},
      {"$pullAll", ParsePullAll},
  };
  for (const auto& [known, parser] : kModifiers) {
    if (name == known) return parser;
  }
  Fail(Code::kFailedToParse, "Unknown modifier: {}. It is not an update operator", name);
}

}  // namespace underway::update
