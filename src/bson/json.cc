#include "bson/json.h"

#include <bson/bson.h>

#include <memory>

#include "bson/builder.h"

namespace underway::bson {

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
