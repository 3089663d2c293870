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

bson::OwnedValue ParseObjectOrArray(std::string_view what, std::string_view text) try {
  bson::Document fields = bson::FromJson(text);
  RefuseRepeatedNames(fields);
  const bool array = text[text.find_first_of("{[")] == '[';
  return {array ? Type::kArray : Type::kDocument, std::move(fields).Release()};
} catch (const Error& error) {
  throw CLI::ValidationError(std::string(what), Printable(error.what()));
}

bool IsOperator(std::string_view name) {
  return name.starts_with('$') && name != "$ref" && name != "$id" && name != "$db";
}

bool IsLogical(std::string_view name) { return name == "$and" || name == "$or" || name == "$nor"; }

bson::View Inside(bson::Value value) {
  return value.is(Type::kDocument) || value.is(Type::kArray) ? value.AsView() : bson::View();
}

// The set refuses an operator that it does not know, but takes any name within a value.
void CheckValue(bson::Value value) {
  for (const auto& [name, inner] : Inside(value)) {
    if (IsOperator(name)) {
      Fail(Code::kFailedToParse, R"(bad JSON: "{}" is in a value, and is no type's name)", name);
    }
    CheckValue(inner);
  }
}

// Only an `enum` takes any value. A property of that name has a schema, which is no array.
void CheckSchema(bson::Value schema) {
  for (const auto& [name, inner] : Inside(schema)) {
    name == "enum" && inner.is(Type::kArray) ? CheckValue(inner) : CheckSchema(inner);
  }
}

// What a field is to match. Under $elemMatch and $pull, that may be a filter.
void CheckCondition(bson::Value condition);

void CheckFilter(bson::Value filter) {
  for (const auto& [name, value] : Inside(filter)) {
    if (IsLogical(name)) {
      for (const bson::Element& branch : Inside(value)) CheckFilter(branch.value);
    } else if (name == "$jsonSchema") {
      CheckSchema(value);
    } else if (!IsOperator(name)) {
      CheckCondition(value);
    }
  }
}

void CheckElementCondition(bson::Value condition) {
  const std::string_view first = Inside(condition).front().name;
  const bool is_filter = condition.is(Type::kDocument) && (!IsOperator(first) || IsLogical(first));
  is_filter ? CheckFilter(condition) : CheckCondition(condition);
}

void CheckCondition(bson::Value condition) {
  if (!IsOperator(Inside(condition).front().name)) return CheckValue(condition);
  for (const auto& [name, operand] : Inside(condition)) {
    if (name == "$not") {
      CheckCondition(operand);
    } else if (name == "$elemMatch") {
      CheckElementCondition(operand);
    } else if (name == "$all") {
      for (const bson::Element& each : Inside(operand)) {
        const bool matches = Inside(each.value).front().name == "$elemMatch";
        matches ? CheckCondition(each.value) : CheckValue(each.value);
      }
    } else {
      CheckValue(operand);
    }
  }
}

void CheckUpdate(bson::Value update) {
  if (update.is(Type::kArray)) return;  // Its values are expressions.
  for (const auto& [name, fields] : Inside(update)) {
    for (const auto& [path, operand] : Inside(fields)) {
      if (name == "$pull") {
        CheckElementCondition(operand);
      } else if (name == "$currentDate" || ((name == "$push" || name == "$addToSet") &&
                                            !Inside(operand)["$each"].missing())) {
        for (const bson::Element& modifier : Inside(operand)) CheckValue(modifier.value);
      } else {
        CheckValue(operand);
      }
    }
  }
}

void Check(std::string_view what, void (*check)(bson::Value), bson::Value value) try {
  check(value);
} catch (const Error& error) {
  throw CLI::ValidationError(std::string(what), Printable(error.what()));
}

}  // namespace

bson::Document ParseFilter(std::string_view what, std::string_view text) {
  bson::Document filter = ParseObject(what, text);
  Check(what, CheckFilter, filter.view().AsDocument());
  return filter;
}

bson::OwnedValue ParseUpdate(std::string_view what, std::string_view text) {
  bson::OwnedValue update = ParseObjectOrArray(what, text);
  Check(what, CheckUpdate, update.value());
  return update;
}

bson::Document ParseObject(std::string_view what, std::string_view text) {
  const bson::OwnedValue parsed = ParseObjectOrArray(what, text);
  if (parsed.type() == Type::kArray) {
    throw CLI::ValidationError(std::string(what), "bad JSON: it must be an object, not an array");
  }
  return bson::Document(parsed.value().AsView());
}

}  // namespace underway::cli
