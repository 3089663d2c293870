// The arguments of $merge, and the writes of one that is atomic.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "command/request.h"
#include "query/find.h"
#include "write/statements/merge_rule.h"

namespace underway::command {

// The namespace that $out, or the `into` of $merge, names.
std::string OutputNamespace(const bson::Element& field, std::string_view database);
std::string MergeTarget(const bson::Element& stage, std::string_view database);

// Fills in all that the stage itself says.
void ParseMerge(const bson::Element& stage, write::MergeDefinition& definition);

struct MergeWrites {
  size_t results = 0;  // How many these are for.
  // New versions, in the order of their results: one may free a unique key for the next.
  std::vector<bson::Document> updates;
  std::vector<bson::Document> inserts;
};

// Each result sees what the earlier ones have done. It stops after one that changes what later ones
// match, or when it holds much. The rest then need a snapshot that has these writes.
MergeWrites PlanMerge(const write::MergeRule& rule, std::span<const bson::Document> results,
                      const std::shared_ptr<const store::Snapshot>& snapshot, Operation& op);

}  // namespace underway::command
