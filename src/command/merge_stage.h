// What $merge makes of its results and of the documents that they match. Immutable.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "command/request.h"
#include "expr/expression.h"
#include "query/find.h"

namespace underway::command {

// The namespace that $out, or the `into` of $merge, names.
std::string OutputNamespace(const bson::Element& field, std::string_view database);

class MergeStage {
 public:
  struct Writes {
    size_t results = 0;  // How many these are for.
    // New versions, in the order of their results: one may free a unique key for the next.
    std::vector<bson::Document> updates;
    std::vector<bson::Document> inserts;
  };

  static std::string Into(const bson::Element& stage, std::string_view database);
  // Borrows the stage.
  MergeStage(const bson::Element& stage, std::string ns, expr::Variables variables);

  // Throws unless a unique index lets a result match one document at most.
  void CheckIndex(const store::Snapshot& snapshot) const;
  bool replaces() const { return when_matched_ == "replace"; }
  // Each result sees what the earlier ones have done. It stops after one that changes what later
  // ones match, or when it holds much. The rest then need a snapshot that has these writes.
  Writes Merge(std::span<const bson::Document> results,
               const std::shared_ptr<const store::Snapshot>& snapshot, Operation& op) const;

 private:
  bool IsOnId() const { return on_.size() == 1 && on_.contains("_id"); }
  // That of the unique index.
  const collation::Collator* MatchingCollator(const store::Snapshot& snapshot) const;
  bson::Document FilterFor(bson::View result) const;
  bool MatchesAlike(bson::View a, bson::View b) const;
  bson::Document Matched(bson::View old, bson::View result) const;

  const std::string ns_;
  const expr::Variables variables_;
  std::set<std::string_view> on_;
  bool names_on_;
  std::string_view when_matched_ = "merge";  // Empty with a pipeline.
  std::string_view when_not_matched_;
  bson::Value pipeline_;
  std::vector<std::pair<std::string_view, expr::Expression>> let_;
};

}  // namespace underway::command
