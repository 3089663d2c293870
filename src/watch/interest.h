// A quick test that rules most entries out for a stream, so that a thousand filtered streams need
// not each look at every event. No I/O.
//
// Under a topic, each event has one hash. Streams of one topic share the work of computing those.
//
// Invariant: the hash of an event that a stream would show, or would end at, is in its interest.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "event/document.h"
#include "filter/filter.h"

namespace underway::watch {

// A collection, a database, or with neither the whole set.
struct Scope {
  bool Holds(const event::Event& event) const;
  bool EndsAt(const event::Event& event) const;

  std::string database;
  std::string collection;
};

// What an event's hash covers.
struct Topic {
  // Nothing if no stream of this topic wants the event. `document` is its `fullDocument`.
  std::optional<uint64_t> HashOf(const event::Event& event,
                                 std::optional<bson::View> document) const;
  // For an event of which only the namespace is known.
  uint64_t HashOf(std::string_view ns) const;

  bool operator==(const Topic&) const = default;

  bool by_database = false;
  bool by_collection = false;
  bool looks_up = false;  // Whether an update's `fullDocument` is the current document.
  std::string path;       // In an event. Empty for none.
};

struct Interest {
  static constexpr uint64_t kEveryStream = 0;  // A hash that all have.

  // `filters` are those that see the event unchanged.
  static Interest Of(const Scope& scope, const event::Form& form,
                     std::span<const filter::Filter> filters);

  Topic topic;
  std::vector<uint64_t> hashes;
};

}  // namespace underway::watch
