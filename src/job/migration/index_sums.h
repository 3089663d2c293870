// The sums by which a comparison finds that an index holds exactly the entries of its documents.
// One thread.
//
// An index's sum adds a hash of each entry, so it does not depend on their order. One side hashes
// what is stored. The other makes the entries again from the documents, as a build would: mostly
// from columns, which the comparison reads anyway.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "job/entry_maker.h"

namespace underway::job {

// `key` is without its section.
inline uint64_t EntryHash(std::string_view key, std::string_view value) {
  return Checksum(key, Checksum(value));
}

class IndexSums {
 public:
  struct Sum {
    uint64_t hashes = 0;
    uint32_t multikey = 0;
  };

  // As for an EntryMaker. The documents are in the indexes' own copy.
  IndexSums(const Targets& indexes, const column::Paths& paths, LargeKeys& large);

  // Returns the size of the document, if it had to look at that.
  size_t Add(store::DocumentScan& scan);
  // By slot.
  const std::vector<Sum>& sums() const { return sums_; }

 private:
  class Sink;

  EntryMaker maker_;
  std::vector<Sum> sums_;
  std::string entry_;
  std::vector<std::pair<uint8_t, uint64_t>> made_;  // Of one document: slots and hashes.
};

// Whether the index has the multikey entries of those fields.
bool HasMultikey(const store::Snapshot& snapshot, store::Prefix index, uint32_t fields);

}  // namespace underway::job
