// An event as the document that MongoDB's change streams give. No I/O.
#pragma once

#include "bson/builder.h"
#include "event/event.h"

namespace underway::event {

// What a stream asks for as `fullDocument` or `fullDocumentBeforeChange`.
enum class Image { kNone, kLookup, kWhenAvailable, kRequired };

struct Form {
  Image after = Image::kNone;
  Image before = Image::kNone;
  bool expanded = false;  // showExpandedEvents
  uint64_t set_hash = 0;  // See CollectionUuid.
};

std::string_view TypeName(const Event& event);

// Whether only a stream with expanded events shows it.
bool IsExpanded(const Event& event);

inline constexpr Code kNoMatchingDocument{47};

// Adds every field but `_id`. `current` is the result of an update's lookup. Throws
// kNoMatchingDocument if a required image was not kept.
void AddFields(bson::Builder& out, const Event& event, const Form& form,
               std::optional<bson::View> current = std::nullopt);

// `set_hash` is the checksum of the set's id.
std::string CollectionUuid(uint64_t set_hash, catalog::CollectionId collection);

}  // namespace underway::event
