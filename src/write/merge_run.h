// The work of a $merge that runs as a job, within one term. It first saves the pipeline's results
// in the log, and then merges them in their order. Only that second phase changes the target, so a
// later leader either runs the pipeline afresh or goes on with the very same results.
//
// Invariant: each entry holds the progress that its chunks and documents make.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "query/stream.h"
#include "write/draft.h"
#include "write/merge_rule.h"
#include "write/statement_record.h"

namespace underway::write {

struct Services;

class MergeRun {
 public:
  // Borrows both.
  MergeRun(Services& services, const StatementDefinition& definition)
      : services_(services), definition_(definition) {}

  // Does the next entry's long work, which must come before its draft is opened.
  void Prepare(const StatementProgress& progress, Operation& operation);
  // Saves a chunk, or merges results up to a count and a weight. If it throws, `next` still agrees
  // with `draft`.
  void Stage(Draft& draft, StatementProgress& next, size_t count, size_t weight);
  // The draft of the last Stage was accepted.
  void NoteLogged();
  // Frees its snapshot. A pipeline that has not ended must then run afresh.
  void Drop() { saving_.reset(); }

 private:
  struct Saving {
    std::unique_ptr<query::Stream> results;  // Null after the last.
    std::string chunk;                       // The next one.
    int64_t count = 0;                       // Of its results.
    bool is_first = true;
  };

  void Save(Draft& draft, StatementProgress& next) const;
  void Merge(Draft& draft, StatementProgress& next, size_t count, size_t weight);
  StatementResult MergeOne(Draft& draft, const Rule* unique, bson::View result) const;

  Services& services_;
  const StatementDefinition& definition_;
  std::optional<MergeRule> rule_;
  std::optional<Saving> saving_;
  std::optional<uint32_t> held_;  // The number of `chunk_`.
  std::string chunk_;
};

}  // namespace underway::write
