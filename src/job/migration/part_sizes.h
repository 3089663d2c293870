// How large the parts of a migration are, and how much room it needs for them.
#pragma once

#include <cstdint>
#include <string>

#include "base/ranges.h"
#include "store/snapshot.h"

namespace underway::job {

// In bytes on the disk. No I/O.
struct PartSizes {
  // `growth` is as CopySizes gives it.
  static PartSizes Of(const store::CollectionView& collection, uint64_t growth);

  // The most room that the whole migration takes at any time.
  uint64_t RoomToBegin() const;
  uint64_t RoomForLeastPart() const;
  // The next part, or 0 if none fits. `spare` is the share of `room` that no column file has.
  uint64_t Next(uint64_t room, uint64_t spare) const;

  uint64_t documents = 0;
  uint64_t unmoved = 0;  // Of those.
  uint64_t growth = 0;   // Of the whole collection.
  uint64_t locator = 0;  // Unless it is the new table of ids.
  uint64_t indexes = 0;
  uint64_t largest_index = 0;
};

// Of the live copy's documents, wherever they are.
uint64_t DocumentBytes(const store::CollectionView& collection, const Range& keys);

// Where the next part ends if it is to have about `bytes`: if possible, with a table.
std::string PartEnd(const store::CollectionView& collection, uint64_t bytes);

// Of the next copy, while its documents are in buffer mode.
uint64_t BufferedBytes(const store::CollectionView& collection);

}  // namespace underway::job
