#include "store/documents/warmer.h"

#include "store/database.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

constexpr size_t kBucketsPerPart = 16;
constexpr uint64_t kUnpackedPerStored = 2;  // Of ids.

std::string BaseOf(const Target& target) {
  return PrefixBytes(target.prefix) + static_cast<char>(Section::kData);
}

}  // namespace

Warmer::Warmer(std::shared_ptr<const Snapshot> snapshot, const CollectionView& collection,
               size_t share, size_t shares)
    : snapshot_(std::move(snapshot)), collection_(collection) {
  for (const Target& target : collection_.layout().next->targets) {
    cursors_.push_back(snapshot_->Scan(target.prefix, {}, Access::kCached));
  }
  engine::ValueCache& cache = snapshot_->database_->values();
  bucket_ = cache.bucket_count() * share / shares;
  end_bucket_ = cache.bucket_count() * (share + 1) / shares;
  room_for_ids_ = cache.Count({}) < cache.most_items() / 2;
}

void Warmer::LoadTables(const std::function<bool()>& go_on) {
  using Blocks = engine::TableLookup::Blocks;
  const Database& database = *snapshot_->database_;
  auto room = static_cast<int64_t>(database.block_cache_bytes() / 2);
  const auto load = [&](Prefix target, Blocks blocks) {
    return database.lookup(target.family).Preload(PrefixBytes(target), blocks, [&](size_t bytes) {
      room -= static_cast<int64_t>(bytes);
      return room > 0 && go_on();
    });
  };
  const Copy& next = *collection_.layout().next;
  if (!load(next.documents().prefix, Blocks::kFilterAndIndex) || next.format.version != 2) return;
  const Prefix ids = next.targets[1].prefix;
  if (load(ids, Blocks::kFilterAndIndex) &&
      std::cmp_less(kUnpackedPerStored * snapshot_->StoredBytes(ids), room)) {
    load(ids, Blocks::kData);
  }
}

// Any document may be fetched, but only those that are read often tell where queries seek.
bool Warmer::Rehearse() {
  if (bucket_ == end_bucket_) return false;
  const std::string base = BaseOf(collection_.layout().live.documents());
  Record record;
  const auto look_up = [&](std::string_view value, bool read) {
    const bson::View document(value);
    key_.Assign(*collection_.layout().next, document);
    ++rehearsed_;
    auto cursor = cursors_.begin();
    for (const BoundTarget& bound : collection_.targets()) {
      if (bound.live) continue;
      Cursor& own = *cursor++;
      const bool index = bound.target.kind == TargetKind::kIndex;
      if ((index && !read) || bound.function->IsTooCostly(document)) continue;
      bound.function->Generate(document, key_, entries_);
      if (entries_.size() == 0) continue;
      const std::string_view key = entries_[0].key;
      index ? own.Seek(key) : void(snapshot_->Get(bound.target.prefix, key, record));
    }
  };
  // A part ends with its first documents, each of which may wait for the disk.
  const size_t end = std::min(bucket_ + kBucketsPerPart, end_bucket_);
  for (const uint64_t before = rehearsed_; bucket_ < end && rehearsed_ == before;) {
    snapshot_->database_->values().VisitItems(bucket_++, base, look_up);
  }
  return true;
}

bool Warmer::CopyHot() { return Next(Renaming::kCopyRead); }
bool Warmer::MoveAll() { return Next(Renaming::kMoveAll); }

bool Warmer::Next(Renaming renaming) {
  // While a layer settles, the cache may hold a change under one copy's key and not the other's.
  if (snapshot_->layer_) return false;
  engine::ValueCache& cache = snapshot_->database_->values();
  const Copy& next = *collection_.layout().next;
  const std::string old_base = BaseOf(collection_.layout().live.documents());
  const std::string ids_base = next.format.version == 2 ? BaseOf(next.targets[1]) : "";
  const std::string new_base = BaseOf(next.documents());
  const Epoch epoch = snapshot_->epoch_;
  const size_t first = std::exchange(bucket_, std::min(bucket_ + kBucketsPerPart, end_bucket_));
  // These wait for the end of the part, so that misses of the processor's cache overlap.
  struct Id {
    std::string key, cluster_key;
    bool read;
  };
  std::vector<Id> ids;
  std::string new_key;
  cache.RenameItems(
      first, bucket_, old_base, epoch, renaming, [&](std::string_view value, bool read) {
        const bson::View document(value);
        key_.Assign(next, document);
        if (!ids_base.empty() && (read || room_for_ids_)) {
          ids.push_back(
              {std::string(ids_base).append(key_.id()), std::string(key_.cluster()), read});
          cache.Prefetch(ids.back().key);
        }
        return std::string_view(new_key.assign(new_base).append(key_.bytes()));
      });
  for (const Id& id : ids) cache.Offer(id.key, epoch, id.cluster_key, id.read);
  return bucket_ < end_bucket_;
}

}  // namespace underway::store
