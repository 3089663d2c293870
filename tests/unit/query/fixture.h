// A real store with one collection, whose index builds the test steps through by hand.
#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>
#include <vector>

#include "bson/value.h"
#include "query/find.h"
#include "support/applied_store.h"
#include "support/temp_dir.h"

namespace underway::query {

inline const std::string kNs = "db.c";

class TestCollection {
 public:
  explicit TestCollection(const catalog::Format& format = {});

  test::AppliedStore& db() { return db_; }
  std::shared_ptr<const store::Snapshot> Current() const { return db_.Current(); }
  // What the collection should hold, by the key of _id.
  const std::map<std::string, bson::Document>& model() const { return model_; }

  void Put(const std::vector<bson::Document>& documents);
  void Delete(bson::Value id);

  // The steps of a build, in order. After BeginIndex the index holds about half of its entries.
  // CommitIndex may come at any time after it.
  void BeginIndex(const catalog::IndexSpec& spec);
  void CompleteIndex(const std::string& name);
  void CommitIndex(const std::string& name);
  // All three, from a definition such as {"key": {"a": 1}}.
  void AddIndex(std::string_view definition_json);

 private:
  struct Build {
    store::Prefix prefix;
    std::optional<std::string> drain_from;
  };

  test::TempDir directory_;
  test::AppliedStore db_;
  std::map<std::string, bson::Document> model_;
  std::map<std::string, Build> builds_;
};

std::vector<bson::Document> ReadAll(Stream& stream, size_t park_every = 3);

}  // namespace underway::query
