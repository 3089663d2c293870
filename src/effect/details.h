// What a write says of itself, beyond its effect on the store. Only readers of the log use this.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "bson/value.h"

namespace underway::effect {

struct Details {
  enum class Verb : uint8_t { kInsert = 1, kUpdate = 2, kDelete = 3, kReplace = 4 };

  // The result borrows `bytes`.
  static Details Decode(std::string_view bytes);
  std::string Encode() const;

  Verb verb = Verb::kInsert;
  std::optional<bson::View> old_document;  // Where the collection keeps images.
  std::string_view description;            // Of an update. See update/description.h.
  bool described_by_overlay = false;       // The write's overlay gives the description instead.
};

}  // namespace underway::effect
