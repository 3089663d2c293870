// What one update operator does to the value at one path.
#pragma once

#include <functional>
#include <string_view>

#include "bson/value.h"
#include "expr/arena.h"
#include "expr/variables.h"

namespace underway::update {

// The place that a modifier is applied to.
struct Site {
  bson::Value old;      // missing if there is nothing there yet
  bson::Value operand;  // see Modifier
  std::string_view path;
  bson::View root;  // before the update
  bool inserting;
  bool in_array;
  expr::Arena& arena;
};

struct Modifier {
  // Returns the new value. A missing one removes the field, or leaves it absent.
  std::function<bson::Value(const Site&)> apply;
  // Whether a path that leads through a scalar is an error even if nothing would be written.
  bool needs_viable_path = true;
  // Whether a description names the elements that it adds at the end, and not the whole array.
  bool appends = false;
  // A plain operator takes its argument from the Site, so that updates which differ only in those
  // share their modifiers. It is the update's operand with this number, or else `operand`.
  uint32_t number = 0;
  bson::Value operand;
};

// `field` is a path and the operator's argument for it, and is borrowed.
using ModifierParser = Modifier (*)(const bson::Element& field, const expr::Variables& variables);

// Throws for an unknown operator. For $rename, gives the modifier of the new path.
ModifierParser FindModifier(std::string_view name);

// For a plain operator, an argument that parses as the given one does. Otherwise missing.
bson::Value PlaceholderFor(std::string_view name, bson::Value argument);

Modifier ParseSet(const bson::Element& field, const expr::Variables& variables);
Modifier ParseUnset(const bson::Element& field, const expr::Variables& variables);

Modifier ParsePush(const bson::Element& field, const expr::Variables& variables);
Modifier ParseAddToSet(const bson::Element& field, const expr::Variables& variables);
Modifier ParsePop(const bson::Element& field, const expr::Variables& variables);
Modifier ParsePull(const bson::Element& field, const expr::Variables& variables);
Modifier ParsePullAll(const bson::Element& field, const expr::Variables& variables);

// `value` is borrowed.
Modifier SetTo(bson::Value value);

// The modifier of the path that $rename moves a value away from.
Modifier RenameSource();

}  // namespace underway::update
