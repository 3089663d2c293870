// Brings one document into the cache of values, in steps that never wait for the disk. One thread.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "engine/family_lookup.h"
#include "store/documents/moved_documents.h"
#include "store/snapshot.h"

namespace underway::store {

class ColdFetch {
 public:
  // The collection is the snapshot's.
  ColdFetch(std::shared_ptr<const Snapshot> snapshot, const CollectionView& collection,
            std::string id_key);
  ColdFetch(const ColdFetch&) = delete;
  ColdFetch& operator=(const ColdFetch&) = delete;

  // Goes on until a read is refused, and returns whether it has ended instead. A failure ends it,
  // and is left for the next reader.
  bool Advance() noexcept;

 private:
  void Begin(Prefix prefix, std::string_view cluster_key);

  const std::shared_ptr<const Snapshot> snapshot_;
  const CollectionView& collection_;
  const std::string id_key_;
  Family family_ = Family::kDocuments;
  std::string key_;
  std::optional<engine::FamilyLookup::Search> search_;
  std::optional<MovedDocuments::Fetch> moved_;  // In its place.
};

}  // namespace underway::store
