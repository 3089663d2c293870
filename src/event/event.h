// One committed change, as a change stream reports it. It borrows from the Decoder that gave it.
#pragma once

#include <optional>
#include <string_view>

#include "effect/details.h"
#include "effect/entry.h"

namespace underway::event {

struct Event {
  std::string_view database() const { return ns.substr(0, ns.find('.')); }
  // Empty for the drop of a database.
  std::string_view collection_name() const {
    return ns.substr(std::min(ns.size(), database().size() + 1));
  }
  bool Is(effect::Details::Verb verb) const { return notice == nullptr && details.verb == verb; }
  bool Is(effect::Notice::Kind kind) const { return notice != nullptr && notice->kind == kind; }

  uint32_t number = 0;  // Among the events of its entry, from 1.
  uint64_t cluster_time = 0;
  int64_t wall_ms = 0;
  std::string_view ns;
  catalog::CollectionId collection = 0;

  // Of a change to the catalog. Otherwise a document has changed, and the rest apply.
  const effect::Notice* notice = nullptr;

  bson::Value id;
  effect::Details details;
  // None for a delete, or for an update whose entry holds only what changed.
  std::optional<bson::View> document;
  std::string_view session;  // See effect::Transaction. Empty outside one.
  int64_t txn_number = 0;
};

}  // namespace underway::event
