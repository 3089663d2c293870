// Lets RocksDB's flushes, compactions and iterators fold overlays (bson/overlay.h), which it holds
// as merge operands. Thread-safe.
//
// Invariant: an overlay has its document beneath it. One that has none, or another, fails the read
// or the compaction as damage. Only a prefix that is being freed is exempt, since that loses its
// oldest tables first.
#pragma once

#include <rocksdb/merge_operator.h>

#include "engine/prefix_remover.h"

namespace underway::engine {

class OverlayOperator : public rocksdb::MergeOperator {
 public:
  // Without a remover, no prefix is exempt.
  explicit OverlayOperator(const PrefixRemover* remover = nullptr) : remover_(remover) {}

  const char* Name() const override { return "underway.overlay"; }
  bool FullMergeV2(const MergeOperationInput& in, MergeOperationOutput* out) const override;
  bool PartialMergeMulti(const rocksdb::Slice& key, const std::deque<rocksdb::Slice>& overlays,
                         std::string* joined, rocksdb::Logger* log) const override;

 private:
  const PrefixRemover* const remover_;
};

}  // namespace underway::engine
