#include "collation/spec.h"

#include <absl/container/flat_hash_map.h>
#include <unicode/ucol.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <set>
#include <span>

#include "base/error.h"
#include "bson/builder.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "collation/collator.h"

namespace underway::collation {
namespace {

using bson::Type;
using bson::View;

// Each is kept for good, and takes a few KiB.
constexpr size_t kMaxCollators = 4096;
constexpr size_t kSpellingsPerThread = 64;
constexpr size_t kMaxSpellingBytes = 1024;  // A longer one is not remembered.

struct Choice {
  std::string_view name;
  int value;
};

constexpr Choice kCaseFirst[] = {
    {"upper", UCOL_UPPER_FIRST}, {"lower", UCOL_LOWER_FIRST}, {"off", UCOL_OFF}};
constexpr Choice kAlternate[] = {{"non-ignorable", UCOL_NON_IGNORABLE}, {"shifted", UCOL_SHIFTED}};
constexpr Choice kMaxVariable[] = {{"punct", UCOL_REORDER_CODE_PUNCTUATION},
                                   {"space", UCOL_REORDER_CODE_SPACE}};
constexpr std::array kStrengths = {UCOL_PRIMARY, UCOL_SECONDARY, UCOL_TERTIARY, UCOL_QUATERNARY,
                                   UCOL_IDENTICAL};

// Besides the strength, one without choices is true or false.
struct Option {
  std::string_view name;
  std::optional<UColAttribute> attribute;  // maxVariable has functions of its own.
  std::span<const Choice> choices;
};

// In the order in which they are listed.
constexpr Option kOptions[] = {
    {"caseLevel", UCOL_CASE_LEVEL},
    {"caseFirst", UCOL_CASE_FIRST, kCaseFirst},
    {"strength", UCOL_STRENGTH},
    {"numericOrdering", UCOL_NUMERIC_COLLATION},
    {"alternate", UCOL_ALTERNATE_HANDLING, kAlternate},
    {"maxVariable", std::nullopt, kMaxVariable},
    {"normalization", UCOL_NORMALIZATION_MODE},
    {"backwards", UCOL_FRENCH_COLLATION},
};

int ParseSetting(const Option& option, const bson::Element& field) {
  if (option.attribute == UCOL_STRENGTH) {
    const int64_t strength = ToInteger(field);
    if (strength < 1 || strength > std::ssize(kStrengths)) {
      Fail(strength == 0 ? Code::kBadValue : Code{51024}, "a collation's strength is from 1 to 5");
    }
    return kStrengths[strength - 1];
  }
  if (option.choices.empty()) {
    if (!field.value.is(Type::kBool)) {
      Fail(Code::kTypeMismatch, "a collation's '{}' must be true or false", field.name);
    }
    return field.value.AsBool() ? UCOL_ON : UCOL_OFF;
  }
  const auto choice = std::ranges::find(option.choices, ToString(field), &Choice::name);
  if (choice == option.choices.end()) {
    Fail(Code::kBadValue, "a collation's '{}' cannot be '{:.100}'", field.name, ToString(field));
  }
  return choice->value;
}

void Set(UCollator* icu, const Option& option, int setting) {
  UErrorCode status = U_ZERO_ERROR;
  if (option.attribute) {
    ucol_setAttribute(icu, *option.attribute, static_cast<UColAttributeValue>(setting), &status);
  } else {
    ucol_setMaxVariable(icu, static_cast<UColReorderCode>(setting), &status);
  }
  CHECK(U_SUCCESS(status));
}

void List(const UCollator* icu, const Option& option, bson::Builder& out) {
  UErrorCode status = U_ZERO_ERROR;
  const int setting = option.attribute ? int{ucol_getAttribute(icu, *option.attribute, &status)}
                                       : int{ucol_getMaxVariable(icu)};
  if (option.attribute == UCOL_STRENGTH) {
    out.Add(option.name,
            static_cast<int32_t>(std::ranges::find(kStrengths, setting) - kStrengths.begin() + 1));
  } else if (option.choices.empty()) {
    out.Add(option.name, setting == UCOL_ON);
  } else {
    out.Add(option.name, std::ranges::find(option.choices, setting, &Choice::value)->name);
  }
}

// Refuses such an option if it was given. A locale's own is turned off, or what is listed would be
// refused.
void DropPointlessOptions(View given, UCollator* icu) {
  UErrorCode status = U_ZERO_ERROR;
  const UColAttributeValue strength = ucol_getStrength(icu);
  if (strength == UCOL_PRIMARY) {
    if (IsTruthy(given["backwards"]))
      Fail(Code::kBadValue, "a collation's 'backwards' needs a strength above 1");
    ucol_setAttribute(icu, UCOL_FRENCH_COLLATION, UCOL_OFF, &status);
  }
  if (strength < UCOL_TERTIARY && ucol_getAttribute(icu, UCOL_CASE_LEVEL, &status) == UCOL_OFF) {
    if (given["caseFirst"].is(Type::kString) && given["caseFirst"].AsString() != "off") {
      Fail(Code::kBadValue, "a collation's 'caseFirst' needs 'caseLevel', or a strength above 2");
    }
    ucol_setAttribute(icu, UCOL_CASE_FIRST, UCOL_OFF, &status);
  }
}

// An option that is not given has the locale's own setting.
std::unique_ptr<const Collator> Make(View spec, Collator::Icu icu) {
  for (const Option& option : kOptions) {
    const bson::Element given = Field(spec, option.name);
    if (!given.value.IsNullish()) Set(icu.get(), option, ParseSetting(option, given));
  }
  DropPointlessOptions(spec, icu.get());
  bson::Builder listed;
  listed.Add("locale", spec["locale"]);
  for (const Option& option : kOptions) List(icu.get(), option, listed);
  return std::make_unique<Collator>(std::move(icu), listed.Finish());
}

Collator::Icu Open(const std::string& locale) {
  UErrorCode status = U_ZERO_ERROR;
  return Collator::Icu(ucol_open(locale.c_str(), &status));
}

// ICU would quietly take the nearest locale that it has.
Collator::Icu OpenExactly(std::string_view locale) {
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '_' || c == '-' || c == '@' || c == '=';
  };
  Collator::Icu icu;
  if (locale.size() < ULOC_FULLNAME_CAPACITY / 2 && std::ranges::all_of(locale, is_plain)) {
    icu = Open(std::string(locale));
  }
  UErrorCode status = U_ZERO_ERROR;
  const char* const found = icu ? ucol_getLocaleByType(icu.get(), ULOC_VALID_LOCALE, &status) : "";
  const std::string_view nearest = found != nullptr ? found : "";
  if (nearest.empty() || nearest == "root") {
    Fail(Code::kBadValue, "there is no collation for the locale '{:.100}'", locale);
  }
  if (nearest != locale) {
    Fail(Code::kBadValue, "there is no collation for the locale '{}'. Did you mean '{}'?", locale,
         nearest);
  }
  return icu;
}

void CheckFields(View spec) {
  std::set<std::string_view> seen;
  for (const auto& [name, value] : spec) {
    if (name != "locale" && name != "version" &&
        std::ranges::count(kOptions, name, &Option::name) == 0) {
      Fail(Code{40415}, "field 'collation.{:.100}' is unknown", name);
    }
    if (!seen.insert(name).second) Fail(Code{40413}, "field 'collation.{}' is given twice", name);
  }
  if (spec["locale"].IsNullish()) Fail(Code{40414}, "a collation needs a locale");
  // A dump names the ICU of its server, and holds no keys. MongoDB refuses any version but its own,
  // so none is listed here.
  if (!spec["version"].IsNullish()) ToString(Field(spec, "version"));
}

const Collator* Keep(std::unique_ptr<const Collator> made, size_t most) {
  static std::mutex mutex;
  static auto& kept = *new std::map<std::string_view, std::unique_ptr<const Collator>>;
  const std::lock_guard lock(mutex);
  const std::string_view spec = made->spec().bytes();
  if (kept.size() >= most && !kept.contains(spec)) {
    Fail(Code::kBadValue, "a member takes at most {} different collations until it restarts", most);
  }
  return kept.try_emplace(spec, std::move(made)).first->second.get();
}

const Collator* ParseAnew(View spec) {
  CheckFields(spec);
  const std::string_view locale = ToString(Field(spec, "locale"));
  if (locale == "simple") return nullptr;
  return Keep(Make(spec, OpenExactly(locale)), kMaxCollators);
}

const Collator* LoadAnew(View spec) {
  Collator::Icu icu = Open(std::string(ToString(Field(spec, "locale"))));
  if (!icu) Fail(Code::kUnsupportedFormat, "cannot load the collation {}", bson::ToJson(spec));
  return Keep(Make(spec, std::move(icu)), SIZE_MAX);
}

// Opening a collator takes microseconds, and locks.
template <const Collator* (*kMake)(View)>
const Collator* Remembered(View spec) {
  if (spec.bytes().size() > kMaxSpellingBytes) return kMake(spec);
  thread_local absl::flat_hash_map<std::string, const Collator*> met;
  const absl::string_view bytes(spec.bytes().data(), spec.bytes().size());
  if (const auto found = met.find(bytes); found != met.end()) return found->second;
  if (met.size() == kSpellingsPerThread) met.clear();
  return met.emplace(bytes, kMake(spec)).first->second;
}

}  // namespace

const Collator* Parse(View spec, const Collator* otherwise) {
  return spec.empty() ? otherwise : Remembered<ParseAnew>(spec);
}

const Collator* Load(View spec) { return Remembered<LoadAnew>(spec); }

View SpecOf(const Collator* collator) {
  static const bson::Document simple = bson::Builder().Add("locale", "simple").Finish();
  return collator != nullptr ? collator->spec() : simple.view();
}

}  // namespace underway::collation
