// Brief BSON literals and outcomes, for tables of cases.
#pragma once

#include <algorithm>
#include <string>

#include "base/error.h"
#include "bson/json.h"

namespace underway::test {

// Extended JSON for a document or an array, in which ' stands for ".
inline bson::Document Doc(std::string json) {
  std::ranges::replace(json, '\'', '"');
  return bson::FromJson(json);
}

// The same for any value.
inline bson::OwnedValue Val(const std::string& json) {
  return bson::OwnedValue(Doc("{'v': " + json + "}")["v"]);
}

// Spells out types and field order, so that equal text means identical documents.
std::string Exactly(bson::View document);

// The code of the Error that `action` throws, or 0.
template <class Action>
int ThrownCode(Action action) {
  try {
    action();
    return 0;
  } catch (const Error& error) {
    return static_cast<int>(error.code());
  }
}

}  // namespace underway::test
