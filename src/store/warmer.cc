#include "store/warmer.h"

#include "store/database.h"
#include "store/rocks.h"

namespace underway::store {
namespace {

constexpr size_t kBucketsPerPart = 8;

}  // namespace

Warmer::Warmer(std::shared_ptr<const Snapshot> snapshot, const CollectionView& collection)
    : snapshot_(std::move(snapshot)), collection_(collection) {
  for (const Target& target : collection_.layout().next->targets) {
    cursors_.push_back(snapshot_->Scan(target.prefix, {}, Access::kCached));
  }
}

bool Warmer::CopyHot(bool read_blocks) {
  return Next(/*move=*/false, [&](bson::View document) {
    if (!read_blocks) return;
    auto cursor = cursors_.begin();
    for (const BoundTarget& bound : collection_.targets()) {
      if (bound.live) continue;
      bound.function->Generate(document, key_, entries_);
      if (entries_.size() > 0) cursor->Seek(entries_[0].key);
      ++cursor;
    }
  });
}

bool Warmer::MoveAll() {
  return Next(/*move=*/true, [](bson::View /*document*/) {});
}

bool Warmer::Next(bool move, const std::function<void(bson::View)>& visit) {
  // While a layer settles, the cache may hold a change under one copy's key and not the other's.
  if (snapshot_->layer_) return false;
  engine::ValueCache& cache = snapshot_->database_->values();
  const Copy& next = *collection_.layout().next;
  const auto base = [](const Target& target) {
    return PrefixBytes(target.prefix) + static_cast<char>(Section::kData);
  };
  const std::string old_base = base(collection_.layout().live.documents());
  const Epoch epoch = snapshot_->epoch_;
  const size_t end = std::min(bucket_ + kBucketsPerPart, cache.bucket_count());
  // Each offer waits until the rest of the part is taken, so that misses of the processor's cache
  // overlap.
  std::vector<std::pair<std::string, engine::ValueCache::Exported>> offers;
  const auto offer = [&](std::string key, engine::ValueCache::Exported exported) {
    cache.Prefetch(key);
    offers.emplace_back(std::move(key), std::move(exported));
  };
  for (; bucket_ < end; ++bucket_) {
    for (engine::ValueCache::Exported& exported : cache.Export(bucket_, old_base, epoch, move)) {
      const bson::View document(exported.value);
      key_.Assign(next, document);
      visit(document);
      if (next.format.version == 2) {
        offer(base(next.targets[1]).append(key_.id()),
              {std::string(key_.cluster()), exported.read});
      }
      offer(base(next.documents()).append(key_.bytes()), std::move(exported));
    }
  }
  for (const auto& [key, exported] : offers) cache.Offer(key, epoch, exported.value, exported.read);
  return bucket_ < cache.bucket_count();
}

}  // namespace underway::store
