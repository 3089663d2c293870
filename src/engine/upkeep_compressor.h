// Lets RocksDB's flushes and compactions write dense blocks. See upkeep_compressor.cc.
#pragma once

#include <rocksdb/table_properties.h>

#include <functional>
#include <memory>

namespace underway::engine {

// Every family of a database needs these, if one does. `dense` is asked as each table begins, on
// the thread that writes it.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewCompressionChoices(
    std::function<bool()> dense);

}  // namespace underway::engine
