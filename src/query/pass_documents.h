// Passes over documents by their keys alone, which column files hold apart from the documents.
#pragma once

#include <optional>
#include <string>

#include "query/find.h"
#include "store/snapshot.h"

namespace underway::query {

struct Passed {
  int64_t count = 0;
  // For Cursor::Seek, to go on after them. None if no document is left.
  std::optional<std::string> edge;
};

// Up to `most`, from the start of `range` or backward from its end. Not for a network thread.
Passed PassDocuments(const store::CollectionView& collection, store::KeyRange range,
                     store::Direction direction, int64_t most, Stats& stats, Operation& op);

}  // namespace underway::query
