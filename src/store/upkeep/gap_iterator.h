// An iterator that jumps over known gaps, and reports those that it finds and other clutter.
#pragma once

#include <rocksdb/iterator.h>
#include <rocksdb/options.h>

#include <absl/functional/function_ref.h>

#include <memory>

#include "store/upkeep/gaps.h"

namespace underway::store {

using OpenIterator =
    absl::FunctionRef<std::unique_ptr<rocksdb::Iterator>(const rocksdb::ReadOptions&)>;

// Over what `open` makes, which must show the store at `snapshot`. The bounds of `options` lie
// within one section, and may change before a seek. It keeps one direction between seeks, and
// reports runs of at least `least_tombstones`.
std::unique_ptr<rocksdb::Iterator> OverGaps(OpenIterator open, Gaps& gaps, Family family,
                                            Epoch snapshot, const rocksdb::ReadOptions& options,
                                            uint64_t least_tombstones);

}  // namespace underway::store
