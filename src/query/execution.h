// A plan in general: the chosen source, then a sort if it lacks the order, then skip and limit.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "query/candidate.h"
#include "query/find.h"
#include "query/sort.h"
#include "query/source.h"
#include "query/tie_order.h"

namespace underway::query {

// How many results must be found, those skipped included, or 0 for all.
int64_t WantedBy(const Query& query);

class Execution : public Plan {
 public:
  Execution(std::shared_ptr<const store::Snapshot> snapshot, std::string_view ns,
            const Query& query, std::string_view distinct_path = {});

  std::optional<bson::View> Next(Operation& op) override;
  size_t Park() override;
  bson::Document Explain(Operation& op, Verbosity verbosity) override;
  int64_t Count(Operation& op) override;
  const Stats& stats() const override { return shared_.stats; }
  std::string Summary() const override;
  bool IsNaturalScan() const override;
  bool HasJoinIndex() const override;

  // Before it runs. Null if there is a choice.
  const Candidate* SoleCandidate() const {
    return candidates_.size() == 1 ? candidates_.data() : nullptr;
  }

  // See Source::SkipValue.
  void SkipValue() { source_->SkipValue(); }

 private:
  // What the sorter holds. Unless documents, only those that are returned are fetched.
  enum class Sorted { kDocuments, kIds, kDocumentKeys };

  int64_t wanted() const { return WantedBy(query_); }
  // The order of ties, unless a stable sort of what the candidate finds gives it.
  std::optional<TieOrder> TiesFor(const Candidate& candidate) const;
  void Pick(Operation& op, bool thorough);
  void Start(Operation& op);
  void OpenWinner();
  void Sort(const SortOptions& options, Operation& op);
  bool Reorder(Operation& op);
  void NoteFieldsRead(const Candidate& winner);
  void SortDocuments(Operation& op);
  void SortEntries(Operation& op);
  bson::View FetchSorted(Operation& op);
  bson::View Current(Operation& op);
  bool Passes() const;
  // Moves to the next result, without reading it if it need not.
  bool Advance(Operation& op);

  // First, so that all that reads it is destroyed before it.
  const std::shared_ptr<const store::Snapshot> snapshot_;
  const Query query_;
  std::string missing_ns_;  // if there is no such collection
  Goal goal_;
  Failures failures_;
  SharedState shared_;
  std::vector<Candidate> candidates_;
  size_t winner_ = 0;            // once picked
  std::optional<size_t> model_;  // see Choice
  bool picked_ = false;
  bool started_ = false;
  bool skips_values_ = false;  // for Query::first_of_each
  int64_t skipped_ = 0;
  std::unique_ptr<Source> source_;
  std::unique_ptr<Sorter> sorter_;
  bson::View sorted_;  // the sorter's current document
  Sorted sorted_as_ = Sorted::kDocuments;
  std::optional<store::Record> fetched_;
};

}  // namespace underway::query
