// Lists the keys of a table that may be damaged, going on past every block that does not read.
#pragma once

#include <functional>
#include <string>
#include <string_view>

namespace rocksdb {
class FileSystem;
struct SstFileMetaData;
}  // namespace rocksdb

namespace underway::engine {

// Of the keys from `begin` up to but not including `end`, `on_key` gets those that read and are no
// tombstones, and `on_hole` gets ranges of the same form that hold all which do not read.
void ListReadableKeys(rocksdb::FileSystem& files, const rocksdb::SstFileMetaData& table,
                      std::string_view begin, std::string_view end,
                      const std::function<void(std::string_view)>& on_key,
                      const std::function<void(std::string, std::string)>& on_hole);

}  // namespace underway::engine
