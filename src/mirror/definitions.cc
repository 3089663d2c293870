#include "mirror/definitions.h"

#include <algorithm>
#include <optional>

#include "bson/compare.h"
#include "bson/decimal.h"
#include "bson/fields.h"
#include "bson/json.h"
#include "collation/spec.h"
#include "index/spec.h"

namespace underway::mirror {
namespace {

using bson::Field;
using bson::IsTruthy;
using bson::View;

enum class Uniqueness { kNone, kPrepared, kUnique };

Uniqueness UniquenessOf(View index) {
  return IsTruthy(index["unique"])          ? Uniqueness::kUnique
         : IsTruthy(index["prepareUnique"]) ? Uniqueness::kPrepared
                                            : Uniqueness::kNone;
}

std::string_view NameOf(View index) { return ToString(Field(index, "name")); }

std::optional<int64_t> ExpiryOf(View index, bool held = false) {
  const bson::Value seconds = index["expireAfterSeconds"];
  if (!seconds.IsNumber()) return std::nullopt;
  return held ? INT32_MAX : bson::Decimal::FromValue(seconds).ToInt64().value_or(INT32_MAX);
}

bool SameFields(View a, View b, std::initializer_list<std::string_view> names) {
  return std::ranges::all_of(names,
                             [&](auto name) { return bson::Compare(a[name], b[name]) == 0; });
}

// Underway gives a filter the spelling that another index of the collection has for it.
bool SameFilters(bson::Value a, bson::Value b) try {
  return bson::Compare(a, b) == 0 || (a.is(bson::Type::kDocument) && b.is(bson::Type::kDocument) &&
                                      index::SamePartialFilter(a.AsView(), b.AsView()));
} catch (const Error&) {
  return false;  // Only MongoDB can read one of them.
}

bool SameEntries(View a, View b) {
  return SameFilters(a["partialFilterExpression"], b["partialFilterExpression"]) &&
         IsTruthy(a["sparse"]) == IsTruthy(b["sparse"]) && CollatorOf(a) == CollatorOf(b) &&
         SameFields(
             a, b,
             {"key", "weights", "default_language", "language_override", "wildcardProjection"});
}

// Whether collMod can do the rest.
bool CanBecome(View copy, View original) {
  return NameOf(copy) == NameOf(original) && SameEntries(copy, original) &&
         (ExpiryOf(original) || !ExpiryOf(copy)) && UniquenessOf(copy) <= UniquenessOf(original);
}

bson::Document ToCreateAs(View original, bool unique, const IndexRules& rules) {
  bson::Builder out;
  for (const auto& [name, value] : original) {
    if (name == "expireAfterSeconds" && rules.hold_expiry) {
      out.Add(name, INT32_MAX);
    } else if (name != "ns" && name != "v" && name != "prepareUnique" && name != "collation" &&
               (unique || name != "unique")) {
      out.Add(name, value);
    }
  }
  // Without one, it would get the collection's default.
  return out.Add("collation", collation::SpecOf(CollatorOf(original))).Finish();
}

void AddModifications(View original, View copy, const IndexRules& rules, Indexes& modify) {
  const auto set = [&](std::string_view option, auto value) {
    modify.push_back(bson::Builder().Add("name", NameOf(copy)).Add(option, value).Finish());
  };
  if (!rules.only_add) {
    const bool hidden = IsTruthy(original["hidden"]);
    if (hidden != IsTruthy(copy["hidden"])) set("hidden", hidden);
    const std::optional<int64_t> expiry = ExpiryOf(original, rules.hold_expiry);
    if (expiry && expiry != ExpiryOf(copy))
      set("expireAfterSeconds", static_cast<int32_t>(*expiry));
  }
  if (rules.enforce && UniquenessOf(copy) < UniquenessOf(original)) {
    set(UniquenessOf(copy) == Uniqueness::kNone ? "prepareUnique" : "unique", true);
  }
}

// Names do not matter here, since the target has its own.
void PlanShared(View original, const Indexes& copies, IndexSteps& steps) {
  const bool unique = IsTruthy(original["unique"]);
  const auto serves = [&](View copy) {
    return SameEntries(copy, original) && (!unique || IsTruthy(copy["unique"])) &&
           ExpiryOf(copy) == ExpiryOf(original);
  };
  const auto clashes = [&](View copy) {
    return NameOf(copy) == NameOf(original) || SameEntries(copy, original);
  };
  if (std::ranges::any_of(copies, serves)) return;
  if (unique || ExpiryOf(original) || std::ranges::any_of(copies, clashes)) {
    steps.unequal.emplace(NameOf(original));
  } else {
    steps.create.push_back(ToCreateAs(original, false, {}));
  }
}

}  // namespace

const collation::Collator* CollatorOf(View definition) {
  const auto spec = bson::Optional(definition, "collation", bson::ToDocument);
  return spec ? collation::Load(*spec) : nullptr;
}

void AddCreateOptions(bson::Builder& create, View options, bool to_underway) {
  for (const bson::Element& option : options) {
    if (option.name == "temp") continue;  // MongoDB's mark on the collection that a $out fills.
    if (option.name == "collation") {     // Without its version, which another MongoDB may refuse.
      create.Add(option.name, collation::SpecOf(CollatorOf(options)));
    } else if (option.name != "comment") {
      create.Add(option);
    } else if (to_underway) {
      create.AddAll(ToDocument(Field(ToDocument(option), "underwayFormat")));
    }
  }
}

bson::Document OptionChanges(View original, View copy) {
  static const bson::Document kDefaults = bson::FromJson(R"({
    "validator": {}, "validationLevel": "strict", "validationAction": "error",
    "changeStreamPreAndPostImages": {"enabled": false}})");
  bson::Builder changes;
  for (const bson::Element& usual : kDefaults) {
    const auto in = [&](View options) {
      return options[usual.name].missing() ? usual.value : options[usual.name];
    };
    if (!in(original).Identical(in(copy))) changes.Add(usual.name, in(original));
  }
  return changes.Finish();
}

bool SameView(View a, View b) {
  return a["pipeline"].Identical(b["pipeline"]) && SameFields(a, b, {"viewOn"}) &&
         CollatorOf(a) == CollatorOf(b);
}

bson::Document ToCreate(View index) { return ToCreateAs(index, /*unique=*/true, {}); }

std::set<std::string> StricterIndexes(const Indexes& originals, const Indexes& copies) {
  const auto refuses = [](View index) {
    return IsTruthy(index["unique"]) || IsTruthy(index["prepareUnique"]);
  };
  std::set<std::string> names;
  for (const View copy : copies) {
    const auto is_alike = [&](View original) {
      return refuses(original) && SameEntries(copy, original);
    };
    if (refuses(copy) && std::ranges::none_of(originals, is_alike)) names.emplace(NameOf(copy));
  }
  return names;
}

IndexSteps PlanIndexes(const Indexes& originals, const Indexes& copies, const IndexRules& rules) {
  // Relaxed, it would be the same as another index, so it is built only at the end.
  const auto has_twin = [&](View original) {
    const auto same = [&](View other) { return SameEntries(other, original); };
    return IsTruthy(original["unique"]) && std::ranges::count_if(originals, same) > 1;
  };
  const auto stays = [&](View copy, View original) {
    return CanBecome(copy, original) &&
           (rules.only_add || IsTruthy(copy["unique"]) || !has_twin(original));
  };
  IndexSteps steps;
  for (const View copy : copies) {
    const auto expires_alike = [&](View original) {
      return SameEntries(copy, original) && ExpiryOf(copy) == ExpiryOf(original);
    };
    if (rules.only_add && ExpiryOf(copy) && std::ranges::none_of(originals, expires_alike)) {
      steps.unequal.emplace(NameOf(copy));
    }
    if (!rules.only_add &&
        std::ranges::none_of(originals, [&](View original) { return stays(copy, original); })) {
      steps.drop.emplace_back(NameOf(copy));
    }
  }
  for (const View original : originals) {
    if (const auto expiry = ExpiryOf(original); expiry && rules.hold_expiry) {
      bson::Builder index;
      index.Add("name", NameOf(original)).Add("expireAfterSeconds", static_cast<int32_t>(*expiry));
      steps.held_expiry.push_back(index.Finish());
    }
    const auto copy = std::ranges::find(copies, NameOf(original), NameOf);
    const bool exists = copy != copies.end();
    const auto is_same_by_another_name = [&](View other) {
      return SameEntries(other, original) &&
             std::ranges::count(originals, NameOf(other), NameOf) == 0;
    };
    const bool is_targets_own =
        exists ? !CanBecome(*copy, original) || ExpiryOf(*copy) != ExpiryOf(original)
               : std::ranges::any_of(copies, is_same_by_another_name);
    if (rules.shared || (rules.only_add && is_targets_own)) {
      PlanShared(original, copies, steps);
    } else if (exists && stays(*copy, original)) {
      AddModifications(original, *copy, rules, steps.modify);
    } else if (!has_twin(original) || rules.enforce) {
      steps.create.push_back(ToCreateAs(original, has_twin(original), rules));
    }
  }
  if (rules.only_expiry) {
    std::erase_if(steps.create, [](View index) { return !ExpiryOf(index); });
    return {.create = std::move(steps.create)};
  }
  if (!rules.only_unique) return steps;
  std::erase_if(steps.modify, [](View change) {
    return change["unique"].missing() && change["prepareUnique"].missing();
  });
  return {.modify = std::move(steps.modify)};
}

}  // namespace underway::mirror
