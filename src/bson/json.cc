#include "bson/json.h"

#include <bson/bson.h>

#include <memory>
#include <optional>
#include <regex>

#include "base/error.h"
#include "bson/builder.h"

namespace underway::bson {
namespace {

// libbson takes {"$type": "date"} for the start of binary data, since "da" is a hexadecimal number.
// So while it parses, the operator has another name.
constexpr std::string_view kHiddenType = "\x7ftype";

std::string HideTypeOperators(std::string json) {
  static const std::regex type_with_name(R"((\{\s{0,200}")\$type("\s{0,200}:\s{0,200}"\w{3}))");
  if (json.find(R"("$type")") == std::string::npos) return json;
  return std::regex_replace(json, type_with_name, "$1" + std::string(kHiddenType) + "$2");
}

// `part` lies within `bytes`.
void RestoreTypeOperators(View part, std::string& bytes) {
  for (const auto& [name, value] : part) {
    if (name == kHiddenType) bytes[name.data() - bytes.data()] = '$';
    if (value.is(Type::kDocument) || value.is(Type::kArray))
      RestoreTypeOperators(value.AsView(), bytes);
  }
}

}  // namespace

Document FromJson(std::string_view text) {
  const std::string json = HideTypeOperators(std::string(text));
  bson_error_t error;
  const std::unique_ptr<bson_json_reader_t, decltype(&bson_json_reader_destroy)> reader(
      bson_json_data_reader_new(true, json.size() + 1), bson_json_reader_destroy);
  bson_json_data_reader_ingest(reader.get(), reinterpret_cast<const uint8_t*>(json.data()),
                               json.size());
  const auto read = [&]() -> std::optional<Document> {
    bson_t* parsed = bson_new();
    const int result = bson_json_reader_read(reader.get(), parsed, &error);
    std::string bytes(reinterpret_cast<const char*>(bson_get_data(parsed)), parsed->len);
    bson_destroy(parsed);
    if (result < 0) Fail(Code::kFailedToParse, "bad JSON: {}", error.message);
    if (result == 0) return std::nullopt;
    RestoreTypeOperators(View(bytes), bytes);
    return Document(std::move(bytes));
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
