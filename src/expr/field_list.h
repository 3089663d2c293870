// Collects fields by name. A later value replaces an earlier one and takes its place.
#pragma once

#include <string_view>
#include <unordered_map>
#include <vector>

#include "bson/value.h"
#include "expr/arena.h"

namespace underway::expr {

// Borrows names and values.
class FieldList {
 public:
  explicit FieldList(Arena& arena) : arena_(arena), reservation_(arena) {}

  // A missing value removes the field.
  void Set(std::string_view name, bson::Value value) {
    constexpr size_t kBytesPerField = 96;
    arena_.Work(1);
    reservation_.Set(fields_.size() * kBytesPerField);
    const auto [place, added] = places_.try_emplace(name, fields_.size());
    if (added) fields_.emplace_back();
    fields_[place->second] = {name, value};
  }

  void SetAll(bson::View document) {
    for (const auto& [name, value] : document) Set(name, value);
  }

  bson::Value Finish() const {
    Writer document(arena_);
    for (const auto& [name, value] : fields_) document.Add(name, value);
    return document.FinishDocument();
  }

 private:
  Arena& arena_;
  Arena::Reservation reservation_;
  std::vector<bson::Element> fields_;
  std::unordered_map<std::string_view, size_t> places_;
};

}  // namespace underway::expr
