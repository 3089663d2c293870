#include "bson/value.h"

#include <bson/bson.h>

namespace underway::bson {

std::string_view TypeName(Type type) {
  static constexpr std::string_view kNames[] = {
      "missing",   "double",     "string",    "object",
      "array",     "binData",    "undefined", "objectId",
      "bool",      "date",       "null",      "regex",
      "dbPointer", "javascript", "symbol",    "javascriptWithScope",
      "int",       "timestamp",  "long",      "decimal"};
  if (type == Type::kMinKey) return "minKey";
  if (type == Type::kMaxKey) return "maxKey";
  return kNames[static_cast<size_t>(type)];
}

size_t View::Count() const { return static_cast<size_t>(std::ranges::distance(begin(), end())); }

OwnedValue OwnedValue::String(std::string_view text) {
  std::string bytes;
  bytes.reserve(text.size() + 5);
  PutFixed(bytes, static_cast<uint32_t>(text.size() + 1));
  bytes.append(text).push_back('\0');
  return {Type::kString, std::move(bytes)};
}

OwnedValue OwnedValue::NewObjectId() {
  bson_oid_t id;
  bson_oid_init(&id, nullptr);
  return Of(Type::kObjectId, id);
}

}  // namespace underway::bson
