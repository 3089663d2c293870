// Where compactions end a table, besides at its full size.
//
// A table ends with its prefix, so that freeing a prefix unlinks tables. But every flush costs time
// for every table, so small prefixes share one. None spans a target that is being built, whose
// ingests must reach the last level.
//
// A table also ends once its index is large. That is built in memory, and keys that are long and
// alike fill it while they add little to the file.
#pragma once

#include <rocksdb/sst_partitioner.h>

#include <mutex>
#include <span>
#include <string>
#include <variant>

#include "base/persistent_map.h"

namespace underway::engine {

// Thread-safe.
class Partitioning final : public rocksdb::SstPartitionerFactory {
 public:
  using PrefixIds = PersistentMap<uint32_t, std::monostate>;

  // A later target has a greater prefix than any key of a compaction that has begun.
  void SetBuilding(PrefixIds building);
  PrefixIds building() const;

  // While one exists, this thread's compactions also end a table before each of these sorted keys,
  // if it has `least_bytes`.
  class Cuts {
   public:
    explicit Cuts(std::span<const std::string> keys, uint64_t least_bytes = 0);
    ~Cuts();
    Cuts(const Cuts&) = delete;
    Cuts& operator=(const Cuts&) = delete;
  };

  const char* Name() const override { return "underway.partitioning"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& context) const override;

 private:
  mutable std::mutex mutex_;
  PrefixIds building_;
};

}  // namespace underway::engine
