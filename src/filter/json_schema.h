// $jsonSchema: MongoDB's dialect of JSON Schema's draft 4.
//
// A schema is immutable and may be shared between threads. It borrows the bytes of its definition.
#pragma once

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "base/memory_account.h"
#include "bson/compare.h"
#include "filter/explanation.h"

namespace underway::filter {

class JsonSchema {
 public:
  // What one keyword demands.
  struct Rule {
    std::string_view keyword;
    std::optional<bson::Rank> only_of;  // Other values pass.
    std::function<bool(bson::Value)> holds;
    std::function<void(bson::Value, Explanation&)> explain;  // Why it does not.
  };

  // Throws if it is malformed.
  JsonSchema(const bson::Element& definition, MemoryCharge& memory);

  // Throws only if a regular expression or the current Operation reaches a limit.
  bool Accepts(bson::Value value) const;
  // Adds its title and description, if it has them.
  void Describe(Explanation& out) const;
  // Adds an array of the rules that `value` breaks.
  void Explain(bson::Value value, Explanation& out, std::string_view name = "details") const;

 private:
  bson::View definition_;
  std::vector<Rule> rules_;
};

}  // namespace underway::filter
