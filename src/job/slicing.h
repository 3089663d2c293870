// Whether a migration is merged and drained in slices (store::Slice). Pure.
//
// All workers wait for each slice's flush and drain, so a whole merge is a third quicker. But its
// side buffers grow until it ends, and a member that is short of cores cannot catch up with them.
// What gathered during the scan shows how a member stands. See
// journal/design/migration-at-full-size.md.
#pragma once

#include <cstdint>

namespace underway::job {

struct SideBacklog {
  uint64_t records = 0;  // Since the store was opened.
  uint64_t bytes = 0;
};

inline bool NeedsSlices(int64_t collection_bytes, SideBacklog after_scan) {
  constexpr int64_t kLeastCollectionBytes = 256 << 20;
  constexpr SideBacklog kLarge{.records = 1'500'000, .bytes = 128 << 20};
  return collection_bytes >= kLeastCollectionBytes &&
         (after_scan.records >= kLarge.records || after_scan.bytes >= kLarge.bytes);
}

}  // namespace underway::job
