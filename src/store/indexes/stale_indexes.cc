#include "store/indexes/stale_indexes.h"

#include <algorithm>

#include "base/logging.h"
#include "index/key_version.h"

namespace underway::store {
namespace {

// The builds of a collection may share their files, so all of them start again with any one.
void DropOtherKeyVersions(Store& store, const CollectionView& collection) {
  const catalog::Collection& definition = collection.definition();
  const std::vector<Target>& targets = collection.layout().live.targets;
  const auto differs = [&](const Target& target) {
    return target.kind == TargetKind::kIndex &&
           target.key_version != index::KeyVersion(definition.FindIndex(target.index)->spec);
  };
  const bool builds_differ = std::ranges::any_of(targets, [&](const Target& target) {
    return target.mode != Mode::kDirect && differs(target);
  });
  for (const Target& target : targets) {
    if (differs(target)) {
      const catalog::IndexSpec& spec = definition.FindIndex(target.index)->spec;
      LogWarning("the index {} of {} was made with {}, and this release has {}: it is built again",
                 spec.name, definition.ns, target.key_version, index::KeyVersion(spec));
    } else if (!builds_differ || target.mode == Mode::kDirect) {
      continue;
    }
    store.Run([&](Step& step) { step.AbandonIndex(target.prefix); });
  }
}

}  // namespace

bool IsStale(const CollectionView& collection, const BoundTarget& bound) {
  const index::KeyGenerator* generator = bound.function->generator();
  if (generator == nullptr) return false;
  const Snapshot& snapshot = collection.snapshot();
  const Copy& copy = bound.live ? collection.layout().live : *collection.layout().next;
  const std::string section(1, static_cast<char>(Section::kUnindexable));
  const std::string too_many(1, static_cast<char>(index::Unindexable::kTooManyKeys));
  Record record;
  index::Keys keys;
  for (Cursor cursor = snapshot.Scan(bound.target.prefix, KeyRange::Within(section));
       cursor.Valid(); cursor.Next()) {
    if (cursor.value() != too_many) continue;
    const std::string key = static_cast<char>(Section::kData) + std::string(cursor.key().substr(1));
    if (!snapshot.Get(copy.documents().prefix, key, record)) return true;
    generator->Generate(record.document(), keys);
    if (keys.unindexable() == index::Unindexable::kNo) return true;
  }
  return false;
}

void DropStaleIndexes(Store& store) {
  for (const auto opened = store.Current(); const CollectionView& each : opened->collections()) {
    DropOtherKeyVersions(store, each);
  }
  const std::shared_ptr<const Snapshot> snapshot = store.Current();
  for (const CollectionView& collection : snapshot->collections()) {
    for (const BoundTarget& bound : collection.targets()) {
      if (bound.target.mode != Mode::kDirect || !IsStale(collection, bound)) continue;
      const catalog::Collection& definition = collection.definition();
      LogWarning("an earlier release left a document out of the index {} of {}: it is built again",
                 definition.FindIndex(bound.target.index)->spec.name, definition.ns);
      store.Run([&](Step& step) {
        if (bound.live) step.AbandonIndex(bound.target.prefix);
        step.AbandonCopy(definition.id);
      });
    }
  }
}

}  // namespace underway::store
