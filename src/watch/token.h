// A place in a set's history of events. It means the same on every member.
//
// Invariant: tokens, and their texts, sort in the order of their events.
#pragma once

#include <compare>
#include <cstdint>

#include "base/types.h"
#include "bson/builder.h"

namespace underway::watch {

struct Token {
  // As `number`. Both are past the entry at `position`, and the first is also just before `time`.
  static constexpr uint32_t kBeforeTime = 0;
  static constexpr uint32_t kAfterEntry = UINT32_MAX;
  // As `part`. The fragments of a split event count from 1, but for the last.
  static constexpr uint8_t kWhole = 0;
  static constexpr uint8_t kLastFragment = 253;
  static constexpr uint8_t kPassedOver = 254;
  static constexpr uint8_t kInvalidate = 255;

  // From {_data: TEXT}. Throws unless this project made it.
  static Token Parse(bson::View document);
  // The text begins as MongoDB's does, since consumers read the time from it.
  void AddTo(bson::Builder& out, std::string_view name) const;

  bool within_entry() const { return number != kBeforeTime && number != kAfterEntry; }
  bool within_event() const { return part != kWhole && part < kLastFragment; }
  friend auto operator<=>(const Token&, const Token&) = default;

  uint64_t time = 0;
  Position position = 0;
  uint32_t number = kAfterEntry;  // Of the event in its entry.
  uint8_t part = kWhole;
  uint64_t history_id = 0;  // Of that entry.
  // Within an event that has a looked-up document: the checksum of the fields still to come.
  uint64_t rest = 0;
};

}  // namespace underway::watch
