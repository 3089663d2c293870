#include "store/indexes/unique_keys.h"

#include "engine/key_filters.h"
#include "store/rocks.h"

namespace underway::store {

// A table that is passed over may hold a tombstone, so an entry that is found proves nothing.
bool MayHoldKey(const Snapshot& snapshot, const IndexView& index, std::string_view index_key) {
  const std::string prefix = PrefixBytes(index.prefix);
  const auto admits = [&](const rocksdb::TableProperties& table) {
    return engine::MayHoldKey(table, prefix, index_key);
  };
  return Cursor(snapshot, index.prefix.family, prefix + static_cast<char>(Section::kData),
                KeyRange::Within(index_key), Direction::kForward, Access::kCached, admits)
      .Valid();
}

}  // namespace underway::store
