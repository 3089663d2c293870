#include "store/documents/cold_fetch.h"

#include "base/operation.h"
#include "store/database.h"
#include "store/rocks.h"
#include "store/target.h"

namespace underway::store {

ColdFetch::ColdFetch(std::shared_ptr<const Snapshot> snapshot, const CollectionView& collection,
                     std::string id_key)
    : snapshot_(std::move(snapshot)), collection_(collection), id_key_(std::move(id_key)) {
  const Copy& live = collection.layout().live;
  Begin(live.targets[live.format.version == 1 ? 0 : 1].prefix, {});
  std::string cluster_key;
  if (family_ == Family::kIds &&
      snapshot_->database_->values().Peek(key_, snapshot_->epoch_, cluster_key)) {
    Begin(live.documents().prefix, cluster_key);
  }
}

bool ColdFetch::Advance() noexcept try {
  Operation operation;
  operation.AvoidDisk();
  const Operation::Scope scope(operation);
  const Snapshot& snapshot = *snapshot_;
  for (rocksdb::PinnableSlice value;; value.Reset()) {
    // The cache must not get what a layer hides.
    if (snapshot.layer_ && snapshot.layer_->Find(family_, key_, snapshot.epoch_)) return true;
    const engine::Outcome outcome =
        moved_ ? moved_->Advance(value)
               : snapshot.database_->Find(family_, *search_, snapshot.epoch_, value);
    if (moved_ && outcome == engine::Outcome::kFound) {
      snapshot.database_->values().Offer(key_, snapshot.epoch_, value.ToStringView());
    }
    if (outcome != engine::Outcome::kFound || family_ != Family::kIds) {
      return outcome != engine::Outcome::kRefused;
    }
    Begin(collection_.layout().live.documents().prefix, value.ToStringView());
  }
} catch (const std::exception&) {
  return true;
}

void ColdFetch::Begin(Prefix prefix, std::string_view cluster_key) {
  family_ = prefix.family;
  key_ = PrefixBytes(prefix) + static_cast<char>(Section::kData);
  key_.append(cluster_key).append(id_key_);
  search_.emplace(engine::Sought{key_, snapshot_->version_->GetSequenceNumber()});
  if (const MovedDocuments* moved = MovedDocuments::Holding(*snapshot_, family_, key_)) {
    moved_.emplace(*moved, *snapshot_, key_, Access::kCached);
  }
}

}  // namespace underway::store
