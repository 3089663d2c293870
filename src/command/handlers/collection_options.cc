#include "command/handlers/collection_options.h"

#include <algorithm>

#include "base/set_version.h"
#include "catalog/change.h"
#include "collation/spec.h"
#include "expr/caseless_ranges.h"
#include "expr/regex.h"
#include "filter/filter.h"
#include "member/member.h"
#include "replica/replica.h"
#include "write/rules/validator.h"

namespace underway::command {
namespace {

constexpr size_t kMaxDefinitionBytes = 256 << 10;

}  // namespace

void CheckDefinition(const bson::Element& definition) {
  if (definition.value.bytes().size() > kMaxDefinitionBytes) {
    Fail(Code::kBadValue, "'{}' may take {} KiB", definition.name, kMaxDefinitionBytes >> 10);
  }
  CheckText(definition);
  // Log entries, the stored catalog and listings each wrap it in further levels.
  bson::Validate(bson::Builder().Add(definition).Finish().bytes(), bson::kMaxDocumentDepth);
}

void CheckValidator(Call& call) {
  if (!call.arguments().Has("validator")) return;
  CheckDefinition(call.arguments()["validator"]);
  expr::CheckNewPatterns(call.arguments().Document("validator"));
  expr::Regex::Group patterns;
  filter::Filter::Parse(call.arguments().Document("validator"));
  if (patterns.bytes() > write::Validator::kMaxPatternBytes) {
    Fail(Code::kBadValue, "the regular expressions of a validator may compile to {} MiB",
         write::Validator::kMaxPatternBytes >> 20);
  }
}

std::optional<bson::Document> ParseValidation(const Call& call) {
  const Arguments& arguments = call.arguments();
  bson::Builder builder;
  if (arguments.Has("validator")) builder.Add(arguments["validator"]);
  const auto add = [&](std::string_view name, std::initializer_list<std::string_view> choices) {
    const auto given = arguments.Optional(name, bson::ToString);
    if (!given) return;
    if (std::ranges::count(choices, *given) == 0) {
      Fail(Code::kBadValue, "'{}' is not a {}", *given, name);
    }
    builder.Add(name, *given);
  };
  add("validationLevel", {"strict", "moderate", "off"});
  add("validationAction", {"error", "warn"});
  bson::Document options = builder.Finish();
  if (options.empty()) return std::nullopt;
  return options;
}

const collation::Collator* ParseCollation(const Call& call) {
  return collation::Parse(call.arguments().Document("collation"));
}

std::optional<std::string> ParseTenantField(const Call& call) {
  const auto field = call.arguments().Optional("tenantField", bson::ToString);
  if (!field) return std::nullopt;
  if (!field->empty() && !IsTenantField(*field)) {
    Fail(Code::kInvalidOptions, "tenantField needs a field, such as 'firm', not '{}'", *field);
  }
  if (!call.member().replica().AllMembersRead(kSetVersion9)) {
    Fail(Code::kInvalidOptions, "tenantField needs release 0.7.0 on every member");
  }
  return std::string(*field);
}

bool IsTenantField(std::string_view path) { return IsText(path) && catalog::IsPlainPath(path); }

std::optional<bool> ParseKeepsImages(const Call& call) {
  constexpr std::string_view kName = "changeStreamPreAndPostImages";
  if (!call.arguments().Has(kName)) return std::nullopt;
  return ToBool(Arguments(kName, call.arguments().Document(kName), {"enabled"})["enabled"]);
}

}  // namespace underway::command
