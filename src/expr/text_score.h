// The score of a $text match travels with its document, in a field that expressions see only as
// {$meta: "textScore"}. Whoever asks a plan for scores removes the field from the results.
#pragma once

#include <string>
#include <string_view>

#include "bson/value.h"
#include "expr/variables.h"

namespace underway::expr {

// Unicode keeps U+FFFF for programs' internal use.
inline constexpr std::string_view kScoreField = "\uFFFFtextScore";

// Says whether the documents that expressions will meet may have the field.
Variables WithScores(const Variables& variables, bool scored);
bool HasScores(const Variables& variables);
[[noreturn]] void FailWithoutScores();

// Whether `spec` is {$meta: "textScore"}. Throws for any other $meta.
bool IsScore(bson::Value spec);
// False only if no part of `spec` is.
inline bool MayReadScore(bson::View spec) {
  return spec.bytes().find("$meta") != std::string::npos;
}
// The same sort order, with the field in place of $meta. The best score comes first.
bson::Document ResolveScoreOrder(bson::View order, bool scored = true);

// Each result may point into `buffer`, which `document` must not. AddScore throws if the
// document has a field of that name.
bson::View AddScore(bson::View document, double score, std::string& buffer);  // 0 is none.
bson::View DropScore(bson::View document, std::string& buffer);

}  // namespace underway::expr
