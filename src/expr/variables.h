// The variables that a command gives its expressions: those of `let`, and $$NOW.
//
// They are constants, substituted when an expression is parsed. Copies are cheap.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "bson/value.h"

namespace underway::expr {

class Variables {
 public:
  // No variables. $$NOW is the time at which an expression is parsed.
  Variables() = default;

  // Evaluates a command's `let`, which may be empty, and fixes $$NOW.
  static Variables FromLet(bson::View let);

  // These variables, shadowed by `values`, with $$NOW fixed. A value may be missing.
  Variables With(std::span<const bson::Element> values) const;

  // The value lives as long as this object.
  std::optional<bson::Value> Find(std::string_view name) const;

  int64_t NowMillis() const;

 private:
  struct Frame;
  std::shared_ptr<const Frame> frame_;
};

// Throws unless users may define a variable of this name.
void CheckVariableName(std::string_view name);

}  // namespace underway::expr
