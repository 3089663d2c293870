#include "bson/json.h"

#include <bson/bson.h>

#include <memory>
#include <optional>

#include "base/error.h"
#include "bson/builder.h"

namespace underway::bson {

Document FromJson(std::string_view json) {
  bson_error_t error;
  const std::unique_ptr<bson_json_reader_t, decltype(&bson_json_reader_destroy)> reader(
      bson_json_data_reader_new(true, json.size() + 1), bson_json_reader_destroy);
  bson_json_data_reader_ingest(reader.get(), reinterpret_cast<const uint8_t*>(json.data()),
                               json.size());
  const auto read = [&]() -> std::optional<Document> {
    bson_t* parsed = bson_new();
    const int result = bson_json_reader_read(reader.get(), parsed, &error);
    Document document(
        std::string(reinterpret_cast<const char*>(bson_get_data(parsed)), parsed->len));
    bson_destroy(parsed);
    if (result < 0) Fail(Code::kFailedToParse, "bad JSON: {}", error.message);
    return result == 0 ? std::nullopt : std::optional(std::move(document));
  };
  std::optional<Document> document = read();
  if (!document || read()) Fail(Code::kFailedToParse, "bad JSON: it must be one document");
  return std::move(*document);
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
