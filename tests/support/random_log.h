// A seeded log of writes to one collection, and a model of what it comes to.
//
// The documents hold every BSON type. Their fields `firm`, `status` and `tags` change often, and
// may be missing or hold arrays, though `status` never does. Ids are few, so one batch often
// inserts, updates, deletes and inserts the same one; some are prefixes of others.
#pragma once

#include <map>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "bson/value.h"
#include "catalog/catalog.h"

namespace underway::test {

class RandomLog {
 public:
  RandomLog(uint64_t seed, catalog::CollectionId collection, int ids);

  // The payloads of the next entries.
  std::vector<std::string> Next(size_t entries);

 private:
  std::string NextEntry();
  bson::Document NewVersion(bson::Value id, const bson::Document* old);

  std::mt19937_64 random_;
  catalog::CollectionId collection_;
  int ids_;
  std::map<int, bson::Document> documents_;
};

struct Model {
  // Replays entries of any kind, looking only at their writes.
  explicit Model(std::span<const std::string> payloads);

  std::vector<std::string> documents;  // Sorted bytes.
  std::map<std::string, std::string> sessions;
};

}  // namespace underway::test
