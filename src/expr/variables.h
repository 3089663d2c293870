// The variables that a command gives its expressions: those of `let`, and $$NOW. Its collation
// goes with them, since it reaches the same places.
//
// They are constants, substituted when an expression is parsed. Copies are cheap.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/set_time.h"
#include "base/types.h"
#include "bson/value.h"
#include "collation/fwd.h"

namespace underway::expr {

class Variables {
 public:
  // Only $$NOW, which is fixed here, so all parts of a command must be parsed with copies of one.
  Variables() = default;

  // Evaluates a command's `let`, which may be empty.
  static Variables FromLet(bson::View let, int64_t now_millis = SetMillis(),
                           const collation::Collator* collator = nullptr);

  // These variables, shadowed by `values`. A value may be missing.
  Variables With(std::span<const bson::Element> values) const;

  Variables Collated(const collation::Collator* collator) const {
    Variables result = *this;
    result.collator_ = collator;
    return result;
  }
  const collation::Collator* collator() const { return collator_; }

  // The value lives as long as this object.
  std::optional<bson::Value> Find(std::string_view name) const;

  int64_t NowMillis() const { return now_millis_; }

 private:
  struct Frame;

  explicit Variables(int64_t now_millis) : now_millis_(now_millis) {}

  std::shared_ptr<const Frame> frame_;
  int64_t now_millis_ = SetMillis();
  const collation::Collator* collator_ = nullptr;
};

// Throws unless users may define a variable of this name.
void CheckVariableName(std::string_view name);

}  // namespace underway::expr
