#include "index/spec.h"

#include <algorithm>
#include <array>
#include <set>
#include <string>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/compare.h"
#include "bson/decimal.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "bson/key.h"
#include "collation/spec.h"
#include "expr/path.h"
#include "filter/filter.h"
#include "filter/path.h"
#include "index/one_pass.h"
#include "index/text_spec.h"

namespace underway::index {
namespace {

using bson::Element;
using bson::Type;
using filter::Op;

constexpr size_t kMaxNameBytes = 1024;
constexpr size_t kMaxDefinitionBytes = 64 << 10;

// Options that would change what an index holds or refuses, in ways that do not exist here.
constexpr std::array<std::string_view, 3> kUnsupportedOptions = {"wildcardProjection", "weights",
                                                                 "clustered"};
// MongoDB accepts these on an ordinary index, where they mean nothing. It lists the first kind.
constexpr std::array<std::string_view, 4> kListedOptions = {"storageEngine", "default_language",
                                                            "language_override", "bucketSize"};
constexpr std::array<std::string_view, 11> kIgnoredOptions = {"v",
                                                              "ns",
                                                              "_id",
                                                              "dropDups",
                                                              "textIndexVersion",
                                                              "2dsphereIndexVersion",
                                                              "bits",
                                                              "min",
                                                              "max",
                                                              "coarsestIndexedLevel",
                                                              "finestIndexedLevel"};

void CheckKeyPattern(bson::View pattern) {
  if (pattern.empty() || pattern.Count() > kMaxFields) {
    Fail(Code::kCannotCreateIndex, "an index key needs from 1 to {} fields", kMaxFields);
  }
  std::set<std::string_view> paths;
  for (const auto& [path, direction] : pattern) {
    if (!paths.insert(path).second) {
      Fail(Code::kCannotCreateIndex, "the index key names '{}' twice", path);
    }
    if (path == kTermField && IsTextKey(pattern)) continue;
    if (direction.is(Type::kString)) {
      Fail(Code::kCannotCreateIndex, "indexes of type '{}' are not supported",
           direction.AsString());
    }
    if (!direction.IsNumber() || IsNaN(direction) || !IsTruthy(direction)) {
      Fail(Code::kCannotCreateIndex, "the direction of '{}' must be a number other than 0", path);
    }
    CheckPath(path);
  }
}

// Membership must be cheap to decide, never fail, and depend on the document alone.
void CheckPartialFilter(const filter::Node& node) {
  if (!IsPartialOperator(node)) {
    Fail(Code::kCannotCreateIndex,
         "a partialFilterExpression may use only $eq, $gt, $gte, $lt, $lte, $in, $type, "
         "{{$exists: true}}, $and and $or");
  }
  for (const filter::Node& child : node.children) CheckPartialFilter(child);
}

std::string DefaultName(bson::View pattern) {
  std::string name;
  for (const auto& [path, direction] : pattern) {
    const std::optional<int64_t> whole = bson::ExactInteger(direction);
    name += fmt::format("{}{}_{}", name.empty() ? "" : "_", path,
                        whole                         ? std::to_string(*whole)
                        : direction.is(Type::kString) ? std::string(direction.AsString())
                                                      : bson::ToJson(direction));
  }
  return name;
}

void CheckName(std::string_view name) {
  if (name.empty() || name == "*" || name.size() > kMaxNameBytes ||
      name.find('\0') != std::string_view::npos) {
    Fail(Code::kCannotCreateIndex,
         "an index name needs from 1 to {} bytes, none of them zero, and cannot be '*'",
         kMaxNameBytes);
  }
}

// Whether the value of an unsupported option asks for what every index does.
bool AsksForNothing(const Element& option) {
  return option.value.is(Type::kBool) && !option.value.AsBool();
}

// Returns false if there is no such option.
bool SetOption(catalog::IndexSpec& spec, const Element& option, bson::Builder& listed) {
  const std::string_view name = option.name;
  const auto among = [name](const auto& names) { return std::ranges::count(names, name) != 0; };
  if (name == "key") {
    spec.key = bson::Document(ToDocument(option));
  } else if (name == "name") {
    spec.name = ToString(option);
    CheckName(spec.name);
  } else if (name == "unique") {
    spec.unique = ToBool(option);
  } else if (name == "sparse") {
    spec.sparse = ToBool(option);
    if (!spec.sparse) listed.Add(name, false);
  } else if (name == "hidden") {
    spec.hidden = ToBool(option);
  } else if (name == "partialFilterExpression") {
    spec.partial_filter.emplace(ToDocument(option));
    CheckPartialFilter(filter::Filter::Parse(*spec.partial_filter).root());
  } else if (name == "collation") {
    if (ToDocument(option).empty()) Fail(Code::kBadValue, "an index's collation cannot be empty");
    spec.collator = collation::Parse(ToDocument(option));
  } else if (name == "expireAfterSeconds") {
    // ParseSpec reads it, once the key is known.
  } else if (name == "prepareUnique") {
    ToBool(option);  // It is a state of the finished index, which createIndexes sets.
  } else if (name == "background") {
    listed.Add(name, IsTruthy(option.value));
  } else if (among(kListedOptions)) {
    listed.Add(option);
  } else if (!among(kUnsupportedOptions)) {
    return among(kIgnoredOptions);
  } else if (!AsksForNothing(option)) {
    Fail(Code::kCannotCreateIndex, "the index option '{}' is not supported", name);
  }
  return true;
}

// Equal for partial filters that differ only in spelling and in the order of their conditions.
std::string CanonicalForm(const filter::Node& node) {
  std::set<std::string> parts;
  for (const filter::Node& child : node.children) parts.insert(CanonicalForm(child));
  if (node.op >= Op::kEq && node.op <= Op::kGte) parts.insert(bson::Key(node.operand));
  if (node.op == Op::kType) parts.insert(node.compiled->types.to_string());
  if (node.op == Op::kIn) {
    for (const bson::Value value : node.compiled->values) parts.insert(bson::Key(value));
  }
  std::string form(1, static_cast<char>(node.op));
  PutBytes(form, node.path);
  for (const std::string& part : parts) PutBytes(form, part);
  return form;
}

}  // namespace

void CheckPath(std::string_view path) {
  for (std::optional<std::string_view> rest = path; rest;) {
    const auto [part, more] = filter::SplitPath(*rest);
    if (part == "$**") Fail(Code::kCannotCreateIndex, "wildcard indexes ($**) are not supported");
    const bool reference = part != path && expr::IsReferenceField(part);
    if (part.empty() || (part.starts_with('$') && !reference)) {
      Fail(Code::kCannotCreateIndex,
           "cannot index '{}': a field name must not be empty or begin with '$'", path);
    }
    rest = more;
  }
}

bool IsDescending(bson::Value direction) {
  if (direction.is(Type::kInt32)) return direction.AsInt32() < 0;
  return Compare(direction, bson::OwnedValue::Int32(0)) < 0;
}

int64_t ParseExpiry(bson::Value seconds, bson::View key, Code refusal) {
  if (key.Count() != 1 || key.front().name == "_id") {
    Fail(refusal, "expireAfterSeconds needs an index of one field, other than _id");
  }
  if (!seconds.IsNumber() || Compare(seconds, bson::OwnedValue::Int32(0)) < 0 ||
      Compare(seconds, bson::OwnedValue::Int32(INT32_MAX)) > 0) {
    Fail(refusal, "expireAfterSeconds must be a number from 0 to {}", INT32_MAX);
  }
  return *bson::Decimal::FromValue(seconds).ToInt64();
}

catalog::IndexSpec ParseSpec(bson::View definition, bool ignore_unknown_options,
                             const collation::Collator* inherited) {
  if (definition.bytes().size() > kMaxDefinitionBytes) {
    Fail(Code::kCannotCreateIndex, "an index definition may take {} bytes", kMaxDefinitionBytes);
  }
  if (definition["key"].missing()) {
    Fail(Code::kFailedToParse, "The 'key' field is a required property of an index specification");
  }
  bson::Builder listed;
  const bson::View key = ToDocument(Field(definition, "key"));
  const bool text = IsTextKey(key);
  catalog::IndexSpec spec{.collator = text ? nullptr : inherited};
  for (const Element& option : definition) {
    if (text && IsTextOption(option.name)) continue;
    if (SetOption(spec, option, listed) || ignore_unknown_options) continue;
    Fail(Code::kInvalidIndexSpecificationOption,
         "The field '{}' is not valid for an index specification", option.name);
  }
  spec.listed_options = listed.Finish();
  if (IsTextKey(spec.key)) ParseTextOptions(definition, spec);
  CheckKeyPattern(spec.key);
  if (const bson::Value expiry = definition["expireAfterSeconds"]; !expiry.missing()) {
    spec.expire_after_seconds = ParseExpiry(expiry, spec.key, Code::kCannotCreateIndex);
  }
  if (spec.sparse && spec.partial_filter) {
    Fail(Code::kCannotCreateIndex, "cannot mix \"partialFilterExpression\" and \"sparse\" options");
  }
  if (spec.name.empty()) spec.name = DefaultName(key);
  CheckName(spec.name);
  return spec;
}

bson::Document Describe(const catalog::IndexSpec& spec) {
  bson::Builder out;
  out.Add("v", 2).Add("key", spec.key.view()).Add("name", std::string_view(spec.name));
  if (spec.unique && spec.name != "_id_") out.Add("unique", true);
  if (spec.sparse) out.Add("sparse", true);
  if (spec.hidden) out.Add("hidden", true);
  if (spec.partial_filter) out.Add("partialFilterExpression", spec.partial_filter->view());
  if (spec.expire_after_seconds) {
    out.Add("expireAfterSeconds", static_cast<int32_t>(*spec.expire_after_seconds));
  }
  if (spec.collator != nullptr) out.Add("collation", collation::SpecOf(spec.collator));
  return out.AddAll(spec.text).AddAll(spec.listed_options).Finish();
}

bson::Document DescribeIdIndex(const catalog::Collection& collection) {
  return Describe({.name = "_id_",
                   .key = bson::Builder().Add("_id", 1).Finish(),
                   .collator = collection.collator});
}

bool SameKeyPattern(bson::View a, bson::View b) { return bson::Compare(a, b) == 0; }

bool SamePartialFilter(bson::View a, bson::View b) {
  return CanonicalForm(filter::Filter::Parse(a).root()) ==
         CanonicalForm(filter::Filter::Parse(b).root());
}

}  // namespace underway::index
