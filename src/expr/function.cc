#include "expr/function.h"

#include "bson/fields.h"

namespace underway::expr {

using bson::Type;
using bson::Value;

void Call::Reject(int code, std::string_view wanted, Value got) const {
  Fail(Code{code}, "{} needs {}, not this {}", name(), wanted, bson::TypeName(got.type()));
}

Number Call::ToNumber(Value value, int code) const {
  if (!value.IsNumber()) Reject(code, "a number", value);
  return Number(value);
}

int32_t Call::ToInt32(Value value, int code) const {
  const std::optional<int64_t> number = bson::ExactInteger(value);
  if (!number || *number != static_cast<int32_t>(*number)) Reject(code, "a 32-bit integer", value);
  return static_cast<int32_t>(*number);
}

size_t Call::ToIndex(Value value, int code, int negative_code) const {
  const int32_t number = ToInt32(value, code);
  if (number < 0) Reject(negative_code, "a number that is not negative", value);
  return number;
}

std::string_view Call::ToString(Value value, int code) const {
  if (!value.is(Type::kString)) Reject(code, "a string", value);
  return value.AsString();
}

bson::View Call::ToArray(Value value, int code) const {
  if (!value.is(Type::kArray)) Reject(code, "an array", value);
  return value.AsView();
}

bson::View Call::ToDocument(Value value, int code) const {
  if (!value.is(Type::kDocument)) Reject(code, "a document", value);
  return value.AsView();
}

}  // namespace underway::expr
