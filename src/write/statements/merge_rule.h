// What a $merge makes of one result, and of the document that this matches. It reads no state.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/catalog.h"
#include "expr/expression.h"

namespace underway::write {

// A pipeline that ends in $merge, but for its target.
struct MergeDefinition {
  std::string from;       // A namespace.
  bson::Document stages;  // Those before the $merge.
  // Of a job: all that its stages read and that existed at its start. A view has the id 0.
  std::map<std::string, catalog::CollectionId> sources;
  bool may_spill = true;
  std::set<std::string> on;
  bool names_on = false;
  std::string when_matched;  // Empty with a pipeline.
  std::string when_not_matched;
  bson::Document pipeline;
  bson::Document let;  // Of that pipeline.
};

// Immutable.
class MergeRule {
 public:
  // Borrows the definition. Throws if its pipeline is malformed.
  MergeRule(const MergeDefinition& definition, std::string ns, expr::Variables variables);

  const std::string& ns() const { return ns_; }
  const expr::Variables& variables() const { return variables_; }
  bool replaces() const { return definition_.when_matched == "replace"; }

  // The unique index by which a result matches one document at most, or null if that is _id's.
  // Throws if there is none. `target` is null if it does not exist.
  const catalog::Index* UniqueIndex(const catalog::Collection* target) const;
  const collation::Collator* MatchingCollator(const catalog::Collection* target) const;

  // Gives the result an _id, if it must match by one and has none.
  bson::Document Completed(bson::View result) const;
  // The rest take a completed result. This one throws unless it can match.
  bson::Document FilterFor(bson::View result) const;
  // The document's next version.
  bson::Document Matched(bson::View old, bson::View result) const;
  // The document to insert, if any.
  std::optional<bson::Document> Unmatched(bson::View result) const;
  // Whether the same results match both documents.
  bool MatchesAlike(bson::View a, bson::View b) const;

 private:
  bool IsOnId() const { return definition_.on.size() == 1 && definition_.on.contains("_id"); }

  const MergeDefinition& definition_;
  const std::string ns_;
  const expr::Variables variables_;
  std::vector<std::pair<std::string_view, expr::Expression>> let_;
};

// The stages of an update that stores `document`. Unlike a replacement, its event lists what
// changed.
bson::Document PipelineThatGives(bson::View document);

}  // namespace underway::write
