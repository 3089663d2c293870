// A real store with an applier, fed log entries directly.
#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "apply/applier.h"
#include "catalog/change.h"
#include "effect/entry.h"
#include "store/store.h"

namespace underway::test {

catalog::IndexSpec Spec(std::string name, std::string_view key_json, bool unique = false);

class AppliedStore {
 public:
  explicit AppliedStore(const std::filesystem::path& directory, rocksdb::Env* env = nullptr);
  AppliedStore(const store::Options& options, int apply_threads);

  store::Store& store() { return store_; }
  apply::Applier& applier() { return applier_; }
  std::shared_ptr<const store::Snapshot> Current() const { return store_.Current(); }

  // As one batch, after the store's position.
  void Apply(const std::vector<std::string>& payloads);
  void Change(const catalog::Change& change);
  // Starts and commits an index. It is ready at once only if the collection is empty.
  catalog::IndexId CommitIndex(const std::string& ns, const catalog::IndexSpec& spec);

  // Each is one entry. `_id` must come first, and a document occur once.
  void Put(std::string_view ns, const std::vector<bson::Document>& documents);
  void Put(std::string_view ns, std::string_view json);
  void Delete(std::string_view ns, std::string_view id_json);

  // The bytes of every document, sorted.
  std::vector<std::string> Documents(std::string_view ns) const;
  std::map<std::string, std::string> Sessions() const;
  // What store::Validate finds wrong.
  std::vector<std::string> Errors(std::string_view ns) const;

 private:
  void Write(std::string_view ns, const std::vector<bson::Document>& documents, bool remove);

  store::Store store_;
  apply::Applier applier_;
};

}  // namespace underway::test
