#include "write/rules/restore_hold.h"

#include <algorithm>

#include "base/coding.h"
#include "store/batch.h"
#include "store/step.h"
#include "write/archive_mark.h"
#include "write/sessions/sessions.h"
#include "write/statements/statement_record.h"

namespace underway::write {
namespace {

// Among the session records, whose own keys are longer.
constexpr std::string_view kKey = "\xff\xffheld";

bool Expires(const catalog::Index& index) { return index.spec.expire_after_seconds.has_value(); }

}  // namespace

bool HoldRestoredStore(store::Store& store) {
  bool holds = false;
  store.Run([&](store::Step& step) {
    std::string ids;
    for (const auto& [ns, collection] : step.before().catalog().collections) {
      if (std::ranges::any_of(collection->indexes, Expires)) PutFixed(ids, collection->id);
    }
    holds = !ids.empty();
    if (holds) step.batch().SetSessionRecord(kKey, MakeRecord(kNeverExpires, ids));
    step.batch().SetSessionRecord(kArchiveMarkKey, "");  // The new set has no archive yet.
    for (StatementProgress& progress : ListStatements(step.before())) {
      if (progress.finished_ms) continue;
      holds = progress.paused = progress.restored = true;
      const auto [key, value] = ProgressRecord(progress);
      step.batch().SetSessionRecord(key, value);
    }
  });
  store.Barrier();
  return holds;
}

std::vector<catalog::CollectionId> HeldCollectionIds(const store::Snapshot& snapshot) {
  std::vector<catalog::CollectionId> ids;
  if (const auto record = snapshot.SessionRecord(kKey)) {
    for (Reader in(BodyOfRecord(*record)); !in.done();)
      ids.push_back(in.Fixed<catalog::CollectionId>());
  }
  std::ranges::sort(ids);
  return ids;
}

std::vector<std::string> HeldCollections(const store::Snapshot& snapshot) {
  std::vector<std::string> names;
  if (snapshot.catalog().expiring.empty()) return names;
  const std::vector<catalog::CollectionId> ids = HeldCollectionIds(snapshot);
  for (const auto& [ns, collection] : snapshot.catalog().expiring) {
    if (std::ranges::binary_search(ids, collection->id)) names.push_back(collection->ns);
  }
  return names;
}

void StageExpiryResume(Draft& draft) { draft.StageSession(std::string(kKey), ""); }

}  // namespace underway::write
