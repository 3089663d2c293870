// Duplicate keys with their documents' ids, as a verdict and a dry run report them.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "bson/builder.h"
#include "store/snapshot.h"
#include "store/step.h"

namespace underway::job {

inline constexpr size_t kMaxOffenders = 100;
inline constexpr size_t kMaxIdsPerOffender = 20;

struct Offender {
  std::string index_key;
  std::vector<std::string> document_keys;  // The first few.
};

// Adds `duplicates: [{key: {...}, ids: [...]}]`, with as many as fit in a few hundred KiB.
void AddOffenders(bson::Builder& out, const store::CollectionView& collection,
                  const catalog::IndexSpec& spec, const std::vector<Offender>& offenders);

// kDuplicateKey, with the list in its details and the first few in its message.
Error DuplicateKeyError(const store::CollectionView& collection, const catalog::IndexSpec& spec,
                        const std::vector<Offender>& offenders);

// For an entry of the index's section of unindexable documents.
Error UnindexableError(const store::CollectionView& collection, const catalog::IndexSpec& spec,
                       std::string_view doc_key, std::string_view reason);

// An error that names the first document that one of a complete job's indexes cannot hold.
std::optional<Error> FindUnindexable(const store::Snapshot& snapshot, const catalog::Job& job);

}  // namespace underway::job
