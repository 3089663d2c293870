#include "cli/json_argument.h"

#include <CLI/Error.hpp>
#include <set>

#include "base/error.h"
#include "bson/json.h"
#include "cli/terminal.h"

namespace underway::cli {
namespace {

using bson::Type;

// JSON does not say which of two fields with one name counts.
void RefuseRepeatedNames(bson::View fields) {
  std::set<std::string_view> names;
  for (const auto& [name, value] : fields) {
    if (!names.insert(name).second) {
      Fail(Code::kFailedToParse, R"(bad JSON: an object has "{}" twice)", name);
    }
    if (value.is(Type::kDocument) || value.is(Type::kArray)) RefuseRepeatedNames(value.AsView());
  }
}

}  // namespace

bson::OwnedValue ParseObjectOrArray(std::string_view what, std::string_view text) try {
  bson::Document fields = bson::FromJson(text);
  RefuseRepeatedNames(fields);
  const bool array = text[text.find_first_of("{[")] == '[';
  return {array ? Type::kArray : Type::kDocument, std::move(fields).Release()};
} catch (const Error& error) {
  throw CLI::ValidationError(std::string(what), Printable(error.what()));
}

bson::Document ParseObject(std::string_view what, std::string_view text) {
  const bson::OwnedValue parsed = ParseObjectOrArray(what, text);
  if (parsed.type() == Type::kArray) {
    throw CLI::ValidationError(std::string(what), "bad JSON: it must be an object, not an array");
  }
  return bson::Document(parsed.value().AsView());
}

}  // namespace underway::cli
