// Private to the store: the two ways in which a TableWriter makes its file. One thread.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/last_key.h"
#include "store/layout.h"

namespace underway::store {

class Database;

class TableBuilder {
 public:
  virtual ~TableBuilder() = default;

  // Keys follow the target's prefix, and strictly ascend.
  virtual void Add(std::string_view key, std::string_view value) = 0;
  virtual void AddPadded(PaddedKey key, std::string_view value) { Add(key.bytes, value); }
  // Syncs and closes the file. It needs at least one entry.
  virtual void Finish() = 0;
  virtual uint64_t file_bytes() const = 0;
  virtual uint64_t held_bytes() const = 0;
};

// Writes the format itself, in a fraction of the time that RocksDB takes for small entries. The
// table has no filter, which only a family with point reads would miss.
std::unique_ptr<TableBuilder> NewIndexTable(Database& database, Prefix target,
                                            const std::string& path);

}  // namespace underway::store
