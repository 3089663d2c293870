#include "bson/json.h"

#include <bson/bson.h>

#include <memory>

#include "base/error.h"
#include "bson/builder.h"

namespace underway::bson {

Document FromJson(std::string_view json) {
  bson_error_t error;
  bson_t* parsed =
      bson_new_from_json(reinterpret_cast<const uint8_t*>(json.data()), std::ssize(json), &error);
  if (parsed == nullptr) Fail(Code::kFailedToParse, "bad JSON: {}", error.message);
  Document document(std::string(reinterpret_cast<const char*>(bson_get_data(parsed)), parsed->len));
  bson_destroy(parsed);
  return document;
}

std::string ToJson(View document) {
  bson_t wrapped;
  CHECK(bson_init_static(&wrapped, reinterpret_cast<const uint8_t*>(document.bytes().data()),
                         document.bytes().size()));
  const std::unique_ptr<char, decltype(&bson_free)> json(
      bson_as_relaxed_extended_json(&wrapped, nullptr), bson_free);
  return json ? json.get() : R"({ "" : "<text that is not UTF-8>" })";
}

std::string ToJson(Value value) {
  if (value.missing()) return "missing";
  static constexpr std::string_view kBefore = R"({ "" : )", kAfter = " }";
  const std::string json = ToJson(Builder().Add("", value).Finish());
  return json.substr(kBefore.size(), json.size() - kBefore.size() - kAfter.size());
}

}  // namespace underway::bson
