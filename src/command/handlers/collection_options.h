// The options that `create` and `collMod` share.
#pragma once

#include <optional>
#include <string_view>

#include "collation/fwd.h"
#include "command/call.h"

namespace underway::command {

// For a validator or a view's pipeline, which every member will keep and list.
void CheckDefinition(const bson::Element& definition);

// Of the command's `validator`, if any. It may be long: see Call::CheckThen.
void CheckValidator(Call& call);
// Those of `validator`, `validationLevel` and `validationAction` that the command has, if any.
std::optional<bson::Document> ParseValidation(const Call& call);

// `tenantField`. It is empty for none.
std::optional<std::string> ParseTenantField(const Call& call);
bool IsTenantField(std::string_view path);

// `changeStreamPreAndPostImages`.
std::optional<bool> ParseKeepsImages(const Call& call);

// The `collation` of `create`.
const collation::Collator* ParseCollation(const Call& call);

}  // namespace underway::command
