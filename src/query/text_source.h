// Yields each document that matches a filter with $text once, with its score. See text_plan.h.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "query/execution.h"
#include "query/postings.h"
#include "query/text_match.h"

namespace underway::query {

class TextSource {
 public:
  // Borrows `query` and `stats`. Throws if the text index cannot have every match.
  TextSource(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
             const Query& query, Stats& stats);

  // From now on it also yields each document on which the filter fails, and `failure` tells so.
  void YieldFailures();
  // False at the end. It may pass over a document whose score `is_too_low`.
  bool Advance(Operation& op, absl::FunctionRef<bool(double)> is_too_low);
  // These four last until the next Advance.
  bson::View Current(Operation& op);
  double score() const { return score_; }  // 0 if only another branch of a $or matches
  const std::optional<Error>& failure() const { return failure_; }
  // Empty unless the document came from the index.
  std::string_view doc_key() const { return postings_ ? postings_->doc_key() : ""; }

  size_t Park();
  std::string Summary() const;
  // As a stage of an explanation.
  bson::Document Describe(Operation& op) const;

 private:
  void CheckIndexHasAllMatches() const;
  void BindPrefix();
  void PlaceConditions();
  bool Passes(Operation& op);
  bool IsYielded(absl::FunctionRef<bool()> matches);
  bool PassesBesideText();
  void OpenScan(const filter::Filter* filter);
  bool Scan(Operation& op);
  Query OtherBranches() const;

  const std::shared_ptr<const store::Snapshot> snapshot_;
  const store::CollectionView* const collection_;
  const Query& query_;
  Stats& stats_;
  const catalog::Index& index_;
  const store::IndexView* ready_ = nullptr;
  const filter::TextPlace place_;
  const TextMatch match_;
  // What is left of the filter for a document that does not match the text.
  const filter::Filter without_text_;

  std::vector<std::string> prefixes_;
  MemoryCharge memory_;
  std::vector<const filter::Node*> settled_;    // Of `place_`: those that the prefixes make true.
  std::vector<const filter::Node*> on_suffix_;  // Of `place_`: those that a suffix decides.
  bool needs_document_ = false;                 // to decide, even with a suffix

  std::optional<Postings> postings_;
  std::optional<Execution> scan_;
  bool yields_failures_ = false;  // Then `scan_` has no filter.
  std::optional<Error> failure_;
  bool past_text_ = false;
  std::optional<store::Record> record_;
  std::optional<bson::View> document_;
  double score_ = 0;
};

}  // namespace underway::query
