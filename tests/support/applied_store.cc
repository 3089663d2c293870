#include "support/applied_store.h"

#include <algorithm>

#include "base/set_version.h"
#include "bson/json.h"
#include "bson/key.h"
#include "store/validate.h"

namespace underway::test {

namespace {

// So that jobs take all their steps over a few documents, and cursors meet every tombstone.
store::Options WithoutShortcuts(store::Options options) {
  options.fills_small_collections = false;
  options.finds_gaps = false;
  if (options.set_version == 0) options.set_version = kNewestSetVersion;
  return options;
}

}  // namespace

catalog::IndexSpec Spec(std::string name, std::string_view key_json, bool unique) {
  return {.name = std::move(name),
          .key = bson::FromJson(key_json),
          .unique = unique,
          .keeps_marks = true};
}

AppliedStore::AppliedStore(const std::filesystem::path& directory, rocksdb::Env* env)
    : AppliedStore({.directory = directory, .cache_bytes = 16 << 20, .threads = 2, .env = env}, 3) {
}

AppliedStore::AppliedStore(const store::Options& options, int apply_threads)
    : store_(WithoutShortcuts(options)), applier_(store_, apply_threads, /*least_share=*/24) {}

void AppliedStore::Apply(const std::vector<std::string>& payloads) {
  Position position = Current()->position();
  std::vector<Committed> entries;
  entries.reserve(payloads.size());
  for (const std::string& payload : payloads) entries.push_back({++position, payload});
  applier_.Apply(entries);
}

void AppliedStore::Change(const catalog::Change& change) {
  Apply({effect::Encode({.body = change})});
}

catalog::IndexId AppliedStore::CommitIndex(const std::string& ns, const catalog::IndexSpec& spec) {
  Change(catalog::StartBuild{ns, {spec}});
  const catalog::Index index = *Current()->catalog().Find(ns)->FindIndex(spec.name);
  if (spec.unique) Change(catalog::Enforce{index.job});
  Change(catalog::CommitJob{index.job});
  return index.id;
}

void AppliedStore::Write(std::string_view ns, const std::vector<bson::Document>& documents,
                         bool remove) {
  const auto snapshot = Current();
  const store::CollectionView& collection = *snapshot->Find(ns);
  effect::Writes writes{.collection = collection.definition().id};
  store::Record old;
  for (const bson::Document& document : documents) {
    effect::Write& write = writes.writes.emplace_back(effect::Write{.document = document});
    if (collection.FindById(bson::Key(write.id()), old)) {
      write.kind = remove ? effect::Kind::kDelete : effect::Kind::kUpdate;
      write.old_bytes = old.bytes().size();
    }
    CHECK(remove == (write.kind == effect::Kind::kDelete));
  }
  Apply({effect::Encode({.body = writes})});
}

void AppliedStore::Put(std::string_view ns, const std::vector<bson::Document>& documents) {
  Write(ns, documents, false);
}

void AppliedStore::Put(std::string_view ns, std::string_view json) {
  Write(ns, {bson::FromJson(json)}, false);
}

void AppliedStore::Delete(std::string_view ns, std::string_view id_json) {
  Write(ns, {bson::FromJson(fmt::format(R"({{"_id": {}}})", id_json))}, true);
}

std::vector<std::string> AppliedStore::Documents(std::string_view ns) const {
  const auto snapshot = Current();
  std::vector<std::string> documents;
  for (auto cursor = snapshot->Find(ns)->ScanDocuments(); cursor.Valid(); cursor.Next()) {
    documents.emplace_back(cursor.value());
  }
  std::ranges::sort(documents);
  return documents;
}

std::map<std::string, std::string> AppliedStore::Sessions() const {
  const auto snapshot = Current();
  std::map<std::string, std::string> sessions;
  for (auto cursor = snapshot->ScanSessionRecords(); cursor.Valid(); cursor.Next()) {
    sessions.emplace(cursor.key(), cursor.value());
  }
  return sessions;
}

std::vector<std::string> AppliedStore::Errors(std::string_view ns) const {
  const auto snapshot = Current();
  return store::Validate(*snapshot->Find(ns)).errors;
}

}  // namespace underway::test
