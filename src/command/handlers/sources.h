// Documents that describe the member, for the pipeline stages and commands that show them.
#pragma once

#include <string_view>
#include <vector>

#include "catalog/catalog.h"
#include "command/call.h"
#include "write/writer.h"

namespace underway::command {

// $currentOp: the calls that wait or run long, and this member's unfinished jobs.
std::vector<bson::Document> CurrentOperations(Call& call, bool all_users);

// collStats and $collStats. Sizes are divided by `scale`.
void AddStorageStatistics(bson::Builder& out, const store::CollectionView& collection,
                          int64_t scale);
int64_t ScaleOf(const Arguments& arguments);

// Estimates of what a collection takes on this member's disk.
struct Footprint {
  int64_t total() const { return documents + indexes; }

  int64_t documents = 0;
  int64_t indexes = 0;
};
Footprint StoredBytes(const store::CollectionView& collection);

// Whether queries on this member may use `index`.
bool IsReady(const store::CollectionView& collection, const catalog::Index& index);
// An index that has committed and is not ready, or null.
const catalog::Index* FirstLacking(const store::CollectionView& collection);

// An index that a request gives by its name or its key.
struct ChosenIndex {
  std::string name;
  // Set if only the unfinished index that is to take the name over has that key.
  const catalog::Index* successor = nullptr;
  // For a key: refuses a change that comes after the key has left that name.
  write::Precondition precondition;
};
ChosenIndex ChooseIndex(const catalog::Collection& collection, const bson::Element& which);

// $indexStats.
std::vector<bson::Document> IndexStatistics(Call& call, const store::CollectionView& collection);

// The `_id` index as listIndexes shows it.
bson::View IdIndexDefinition();

// replSetGetConfig and local.system.replset.
bson::Document SetConfiguration(Call& call);

}  // namespace underway::command
