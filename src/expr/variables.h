// The variables that a command gives its expressions: those of `let`, and $$NOW. Its collation
// goes with them, since it reaches the same places.
//
// They are constants, substituted when an expression is parsed. Copies are cheap.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/types.h"
#include "bson/value.h"
#include "collation/fwd.h"

namespace underway::expr {

class Variables {
 public:
  // Only $$NOW, which is the date of the Operation that parses it.
  Variables() = default;

  // Evaluates a command's `let`, which may be empty. `now_millis` fixes $$NOW.
  static Variables FromLet(bson::View let, const collation::Collator* collator = nullptr,
                           std::optional<int64_t> now_millis = std::nullopt);

  // The same, with $$NOW fixed.
  Variables At(int64_t now_millis) const;
  // The same for a cursor, whose later requests may parse more: the first use fixes $$NOW.
  Variables Lasting() const;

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

  // Throws as Operation::Time does.
  int64_t NowMillis() const;

 private:
  struct Frame;

  std::shared_ptr<const Frame> frame_;
  std::shared_ptr<std::atomic<int64_t>> now_millis_;  // Null unless it is fixed, or will be.
  const collation::Collator* collator_ = nullptr;
};

// Throws unless users may define a variable of this name.
void CheckVariableName(std::string_view name);

}  // namespace underway::expr
