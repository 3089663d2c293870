// What a log entry asks of the store: one atomic change, free of any storage format.
//
// Applying an entry again gives the same documents, so replay may begin before a torn flush. Counts
// and sizes come from the entry, never from what the store held.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "bson/value.h"
#include "catalog/change.h"

namespace underway::effect {

// The newest version that this binary reads. An entry has the oldest that can express it.
inline constexpr uint8_t kVersion = 2;
inline constexpr uint8_t kOldFieldsVersion = 2;

enum class Kind : uint8_t { kInsert = 1, kUpdate = 2, kDelete = 3 };

struct Write {
  Kind kind = Kind::kInsert;
  // The whole new document. For a delete, only {_id}. Either way `_id` is the first field.
  bson::View document;
  uint32_t old_bytes = 0;  // The size of the document that it replaces or deletes.
  // Optional: that document's _id, and every top-level field that an index or the desired format
  // names at this position. They give its keys, so that applying the entry need not read it.
  std::optional<bson::View> old_fields;

  bson::Value id() const { return document.front().value; }
};

// Opaque to the store: the results that make a retried write run once. An empty value deletes.
struct SessionRecord {
  std::string_view key;
  std::string_view value;
};

// Each _id and each session key occurs at most once. Either list may be empty; without writes,
// `collection` is 0. Otherwise it exists at this position.
struct Writes {
  catalog::CollectionId collection = 0;
  std::vector<Write> writes;
  std::vector<SessionRecord> sessions;
};

// Every member keeps its snapshot at exactly this position for a while, to compare them.
struct Pin {};

struct Entry {
  int64_t wall_ms = 0;
  std::variant<Writes, catalog::Change, Pin> body;
};

std::string Encode(const Entry& entry);

// The result borrows `payload`. Throws kUnsupportedFormat for an entry from a newer release, and
// kDataCorruptionDetected for a damaged one.
Entry Decode(std::string_view payload);

}  // namespace underway::effect
