// Fills the new targets of a small collection within one step.
//
// A job's flushes and ingests each cost time for every table of the store, and each small
// collection has tables of its own. Among thousands of them that would be nearly all of the work.
#include <bit>

#include "store/batch.h"
#include "store/step.h"
#include "store/step_edits.h"

namespace underway::store {
namespace {

// Apply waits meanwhile, about as long as for one large batch of writes.
constexpr int64_t kMaxDocuments = 1000;
constexpr int64_t kMaxDocumentBytes = 1 << 20;
constexpr uint64_t kMaxStoredBytes = 4 << 20;  // Deleted documents take time too.
constexpr size_t kMaxEntries = 8000;
constexpr size_t kMaxFilledBytes = 2 << 20;
constexpr size_t kMaxCollationWork = 1 << 20;

}  // namespace

bool Step::Fill(const catalog::Collection& definition, const Copy& copy,
                std::span<const Target> targets) try {
  const CollectionView* collection = before_->FindCollection(definition.id);
  if (!edits_->may_fill || collection->count() > kMaxDocuments ||
      collection->bytes() > kMaxDocumentBytes ||
      (!targets.empty() &&
       before_->StoredBytes(collection->layout().live.documents().prefix) > kMaxStoredBytes)) {
    return false;
  }
  std::vector<std::tuple<Prefix, std::string, std::string>> made;
  size_t bytes = 0;
  size_t work = 0;
  DocumentKey key;
  Entries entries;
  for (const Target& target : targets) {
    const catalog::Index* index = definition.FindIndex(target.index);
    const TargetFunction function(target.kind, index != nullptr ? &index->spec : nullptr);
    uint32_t multikey = 0;
    for (Cursor cursor = collection->ScanDocuments(); cursor.Valid(); cursor.Next()) {
      work += function.CollationWork(cursor.document());
      if (work > kMaxCollationWork) return false;
      key.Assign(copy, cursor.document());
      if (!function.Generate(cursor.document(), key, entries, kMaxFilledBytes)) return false;
      multikey |= entries.multikey();
      for (const Entry& entry : entries) {
        bytes += entry.key.size() + entry.value.size();
        if (made.size() >= kMaxEntries || bytes > kMaxFilledBytes) return false;
        made.emplace_back(target.prefix, entry.key, entry.value);
      }
    }
    for (; multikey != 0; multikey &= multikey - 1) {
      made.emplace_back(target.prefix, MultikeyKey(std::countr_zero(multikey)), "");
    }
  }
  for (const auto& [prefix, entry_key, value] : made) batch_->Set(prefix, entry_key, value);
  return true;
} catch (const Error& error) {
  if (error.code() != Code::kDataCorruptionDetected) throw;
  return false;  // The read has reported it. A job can wait for repair, and apply cannot.
}

}  // namespace underway::store
