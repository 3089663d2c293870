// Typed reading of the fields of commands, options and our own records. A value of the wrong type
// throws kTypeMismatch, and a required one that is absent Code{40414}; each names the field.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "bson/value.h"

namespace underway::bson {

// The value of any type of number that is whole and fits.
std::optional<int64_t> ExactInteger(Value value);

// As in $cond: false, null, undefined, missing and zero are false.
bool IsTruthy(Value value);

int64_t ToInteger(const Element& field);  // Any whole number.
bool ToBool(const Element& field);        // A boolean or a number.
std::string_view ToString(const Element& field);
std::string_view ToBinary(const Element& field);
View ToDocument(const Element& field);
View ToArray(const Element& field);

// For use with the above: ToString(Field(command, "collection")).
inline Element Field(View document, std::string_view name) { return {name, document[name]}; }

// Optional(command, "limit", ToInteger).value_or(0). Null counts as absent.
template <class T>
std::optional<T> Optional(View document, std::string_view name, T (*convert)(const Element&)) {
  const Element field = Field(document, name);
  if (field.value.IsNullish()) return std::nullopt;
  return convert(field);
}

}  // namespace underway::bson
