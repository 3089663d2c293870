#include "index/text_spec.h"

#include <algorithm>
#include <map>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "expr/number.h"
#include "expr/path.h"
#include "index/spec.h"
#include "text/definition.h"

namespace underway::index {
namespace {

using bson::Type;
using Weights = std::map<std::string_view, int32_t>;

constexpr int kTextIndexVersion = 3;
constexpr int kMaxWeight = 99'999;

bool IsText(const bson::Element& field) {
  return field.value.is(Type::kString) && field.value.AsString() == "text";
}

// Gives each text field that the key names a weight of 1.
bson::Document StoredKey(bson::View key, Weights& weights) {
  const bool stored = !key[kTermField].missing() || !key[kScoreField].missing();
  bson::Builder out;
  bool passed = false;
  bson::Element previous;
  for (const bson::Element& field : key) {
    const bool is_score = field.name == kScoreField;
    if (stored && (IsText(field) != (field.name == kTermField) ||
                   is_score != (previous.name == kTermField) || key[kScoreField].missing())) {
      Fail(Code::kCannotCreateIndex, "the names _fts and _ftsx are reserved in a text index");
    }
    if (IsText(field)) {
      if (passed && !IsText(previous)) {
        Fail(Code::kCannotCreateIndex, "the text fields of an index must be next to each other");
      }
      if (!stored) weights[field.name] = 1;
      if (!std::exchange(passed, true)) out.Add(kTermField, "text").Add(kScoreField, 1);
    } else if (const auto sign = bson::ExactInteger(field.value); sign != 1 && sign != -1) {
      Fail(Code::kCannotCreateIndex, "beside text, the direction of '{}' must be 1 or -1",
           field.name);
    } else if (!is_score) {
      out.Add(field);
    }
    previous = field;
  }
  return out.Finish();
}

void AddWeights(bson::Value given, Weights& weights) {
  if (given.missing()) return;
  if (given.is(Type::kString) && given.AsString() == text::kWildcard) {
    return void(weights[text::kWildcard] = 1);
  }
  if (!given.is(Type::kDocument)) Fail(Code::kCannotCreateIndex, "weights must be a document");
  for (const auto& [path, value] : given.AsView()) {
    const double weight = value.IsNumber() ? expr::Number(value).ToDouble() : 0;
    if (!(weight >= 1 && weight < kMaxWeight + 1)) {
      Fail(Code::kCannotCreateIndex, "the weight of '{}' must be a number from 1 to {}", path,
           kMaxWeight);
    }
    weights[path] = static_cast<int32_t>(weight);
  }
}

void AddLanguages(bson::View definition, bson::Builder& options) {
  const auto language =
      Optional(definition, "default_language", bson::ToString).value_or("english");
  if (text::Language::Find(language) == nullptr) {
    Fail(Code::kCannotCreateIndex, "the default_language '{}' is unknown", language);
  }
  const auto field = Optional(definition, "language_override", bson::ToString).value_or("language");
  if (field.empty() || field[0] == '$' || field.find_first_of({".\0", 2}) != field.npos) {
    Fail(Code::kCannotCreateIndex, "language_override must be the name of a field");
  }
  options.Add("default_language", language).Add("language_override", field);
}

}  // namespace

bool IsTextKey(bson::View key) { return std::ranges::any_of(key, IsText); }

bool IsTextOption(std::string_view name) {
  return name == "weights" || name == "default_language" || name == "language_override" ||
         name == "textIndexVersion";
}

void ParseTextOptions(bson::View definition, catalog::IndexSpec& spec) {
  if (spec.unique) Fail(Code::kCannotCreateIndex, "a text index cannot be unique");
  if (spec.collator != nullptr) {
    Fail(Code::kCannotCreateIndex, "a text index cannot have a collation");
  }
  const bson::Value version = definition["textIndexVersion"];
  if (!version.missing() && bson::ExactInteger(version) != kTextIndexVersion) {
    Fail(Code::kCannotCreateIndex, "only textIndexVersion {} is supported: leave the option out",
         kTextIndexVersion);
  }
  Weights weights;
  bson::Document key = StoredKey(spec.key, weights);
  AddWeights(definition["weights"], weights);
  if (weights.empty()) Fail(Code::kCannotCreateIndex, "a text index needs a field to index");
  bson::Builder options;
  options.Open("weights");
  for (const auto& [path, weight] : weights) {
    if (path != text::kWildcard) CheckPath(path);
    expr::SplitPath(path);  // Checks its depth.
    options.Add(path, weight);
  }
  AddLanguages(definition, options.Close());
  spec.text = options.Add("textIndexVersion", kTextIndexVersion).Finish();
  spec.key = std::move(key);
}

}  // namespace underway::index
