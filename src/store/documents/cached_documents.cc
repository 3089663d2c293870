#include "store/documents/cached_documents.h"

#include "store/database.h"
#include "store/layers/layer.h"
#include "store/rocks.h"

namespace underway::store {

CachedDocuments::CachedDocuments(const CollectionView& collection)
    : collection_(collection),
      snapshot_(collection.snapshot()),
      prefix_(collection.layout().live.documents().prefix) {
  key_.assign(PrefixBytes(prefix_) + static_cast<char>(Section::kData));
}

int64_t CachedDocuments::Count() {
  return static_cast<int64_t>(snapshot_.database_->values().Count(StoredKey({})));
}

void CachedDocuments::Prefetch(std::string_view doc_key) {
  snapshot_.database_->values().Prefetch(StoredKey(doc_key));
}

bool CachedDocuments::Has(std::string_view doc_key) {
  return snapshot_.database_->values().MayHold(StoredKey(doc_key));
}

bool CachedDocuments::HasId(std::string_view id_key) {
  if (collection_.format().version == 1) return Has(id_key);
  const Prefix ids = collection_.layout().live.targets[1].prefix;
  const std::string key = (PrefixBytes(ids) + static_cast<char>(Section::kData)).append(id_key);
  return snapshot_.database_->values().Peek(key, snapshot_.epoch_, value_) &&
         Has(value_.append(id_key));
}

size_t CachedDocuments::Read(std::span<const std::string> doc_keys,
                             absl::FunctionRef<void(size_t, std::string_view)> visit) {
  engine::ValueCache& cache = snapshot_.database_->values();
  for (const std::string& doc_key : doc_keys) Prefetch(doc_key);
  for (const std::string& doc_key : doc_keys) cache.PrefetchValue(StoredKey(doc_key));
  size_t uncached = 0;
  for (size_t number = 0; number < doc_keys.size(); ++number) {
    const std::string_view key = StoredKey(doc_keys[number]);
    const Layer* layer = snapshot_.layer_.get();
    const bool layered =
        layer != nullptr && layer->Find(prefix_.family, key, snapshot_.epoch_) != nullptr;
    if (!layered && cache.Peek(key, snapshot_.epoch_, value_)) {
      visit(number, value_);
      continue;
    }
    ++uncached;
    if (collection_.Fetch(doc_keys[number], record_, Access::kBulk)) visit(number, record_.bytes());
  }
  return uncached;
}

std::string_view CachedDocuments::StoredKey(std::string_view doc_key) {
  key_.resize(kPrefixBytes + sizeof(Section));
  key_.append(doc_key);
  return key_.view();
}

}  // namespace underway::store
