// The definition of a text index, as clients write it.
#pragma once

#include <string_view>

#include "bson/value.h"
#include "catalog/catalog.h"

namespace underway::index {

// In a stored key, these two stand together for all the text fields, as on MongoDB.
inline constexpr std::string_view kTermField = "_fts";
inline constexpr std::string_view kScoreField = "_ftsx";

bool IsTextKey(bson::View key);
bool IsTextOption(std::string_view name);

// Sets `text` from the definition's options, and puts `key` in its stored form.
void ParseTextOptions(bson::View definition, catalog::IndexSpec& spec);

}  // namespace underway::index
