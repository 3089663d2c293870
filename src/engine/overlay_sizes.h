// What the overlays of a table take, as one of its properties.
#pragma once

#include <rocksdb/table_properties.h>

#include <cstdint>
#include <memory>

namespace underway::engine {

struct OverlaySizes {
  // All zero for a table without overlays.
  static OverlaySizes Of(const rocksdb::TableProperties& table);

  uint64_t count = 0;
  uint64_t value_bytes = 0;
  // As stored, of the blocks that hold any. A lookup that passes an overlay needs its whole block.
  uint64_t block_bytes = 0;
};

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewOverlaySizeCollectors();

}  // namespace underway::engine
