#include "command/arguments.h"

#include <algorithm>

#include "base/error.h"

namespace underway::command {
namespace {

constexpr Code kUnknownField{40415};
constexpr Code kDuplicateField{40413};
constexpr Code kNegativeValue{51024};

// Options of MongoDB's that we lack. Switched off, as drivers often send them, they ask nothing.
constexpr std::pair<std::string_view, std::string_view> kLacking[] = {
    {"allowPartialResults", "partial results"},
    {"awaitData", "tailable cursors"},
    {"capped", "capped collections"},
    {"clusteredIndex", "clustered indexes; see clusterBy"},
    {"encryptedFields", "queryable encryption"},
    {"expireAfterSeconds", "expiry of a whole collection; use a TTL index"},
    {"max", "capped collections"},
    {"oplogReplay", "the oplog"},
    {"repair", "repair"},
    {"returnKey", "index keys as results"},
    {"showRecordId", "record ids"},
    {"size", "capped collections"},
    {"tailable", "tailable cursors"},
    {"timeseries", "time series collections"},
};

bool IsSwitchedOff(const bson::Element& field) {
  if (field.value.is(bson::Type::kBool)) return !field.value.AsBool();
  if (!field.value.is(bson::Type::kDocument)) return field.value.IsNullish();
  return field.value.AsView().empty();
}

}  // namespace

void Unsupported(std::string_view feature) {
  Fail(Code::kNotImplemented, "{} is not supported", feature);
}

Arguments::Arguments(std::string_view owner, bson::View document,
                     std::initializer_list<std::string_view> known) {
  for (const bson::Element& field : document) Add(owner, field, known);
}

void Arguments::Add(std::string_view owner, const bson::Element& field,
                    std::span<const std::string_view> known) {
  if (std::ranges::find(known, field.name) != known.end()) {
    if (!(*this)[field.name].value.missing()) {
      Fail(kDuplicateField, "field '{}.{}' is given twice", owner, field.name);
    }
    fields_.push_back(field);
    present_ |= BitOf(field.name);
    return;
  }
  for (const auto& [name, feature] : kLacking) {
    if (name != field.name) continue;
    if (IsSwitchedOff(field)) return;
    Unsupported(fmt::format("'{}.{}' ({})", owner, name, feature));
  }
  Fail(kUnknownField, "field '{}.{}' is unknown or not supported", owner, field.name);
}

bson::Element Arguments::Find(std::string_view name) const {
  for (const bson::Element& field : fields_) {
    if (field.name == name) return field;
  }
  return {name, {}};
}

int64_t Arguments::ToCount(const bson::Element& field) {
  const int64_t count = bson::ToInteger(field);
  if (count < 0) Fail(kNegativeValue, "field '{}' must not be negative", field.name);
  return count;
}

bson::Value Arguments::Hint() const {
  const bson::Value hint = (*this)["hint"].value;
  if (hint.is(bson::Type::kString)) return hint;
  return Document("hint").empty() ? bson::Value() : hint;
}

}  // namespace underway::command
