#include "store/indexes/unique_keys.h"

#include "engine/key_filters.h"
#include "store/database.h"
#include "store/rocks.h"

namespace underway::store {

// A table that is passed over may hold a tombstone, so an entry that is found proves nothing.
bool MayHoldKey(const Snapshot& snapshot, const IndexView& index, std::string_view index_key) {
  const std::string prefix = PrefixBytes(index.prefix);
  const auto admits = [&](const rocksdb::TableProperties& table) {
    return engine::MayHoldKey(table, prefix, index_key);
  };
  const std::string base = prefix + static_cast<char>(Section::kData);
  // A cursor costs several times as much, even if it reads no table. But only it sees layers.
  if (index.prefix.family == Family::kIndexes && !snapshot.layer_ && !snapshot.changes_ &&
      !snapshot.database_->index_lookup().MayHold(base + std::string(index_key), admits)) {
    return false;
  }
  return Cursor(snapshot, index.prefix.family, base, KeyRange::Within(index_key),
                Direction::kForward, Access::kCached, admits)
      .Valid();
}

}  // namespace underway::store
