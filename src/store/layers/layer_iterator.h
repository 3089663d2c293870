// Private to the store: scans a snapshot that has a layer.
#pragma once

#include <rocksdb/iterator.h>
#include <rocksdb/options.h>

#include <memory>

#include "store/layers/layer.h"

namespace underway::store {

// `base` with the layer's items on top, or `base` itself if the layer has none in this family. It
// heeds the bounds and the limit on skipped keys in `options`, which must outlive it, and moves
// only in the direction of its last seek. Over a branch, it passes each run of deleted keys in full
// only once.
std::unique_ptr<rocksdb::Iterator> OverLayer(std::unique_ptr<rocksdb::Iterator> base,
                                             const Layer& layer, Family family, Epoch snapshot,
                                             const rocksdb::ReadOptions& options,
                                             bool of_branch = false);

}  // namespace underway::store
