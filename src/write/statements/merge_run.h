// The work of a $merge that runs as a job, within one term. It first saves the pipeline's results
// in the log, and then merges them in their order. Only that second phase changes the target, so a
// later leader either runs the pipeline afresh or goes on with the very same results.
//
// Invariant: each entry holds the progress that its chunks and documents make.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "write/draft.h"
#include "write/statements/merge_rule.h"
#include "write/statements/pipeline_reader.h"
#include "write/statements/statement_record.h"

namespace underway::write {

struct Services;

class MergeRun {
 public:
  // Borrows both.
  MergeRun(Services& services, const StatementDefinition& definition)
      : services_(services), definition_(definition) {}

  // Throws Wait unless the next entry has its results, and room on the disks.
  void Prepare(const StatementProgress& progress);
  // Forgets an earlier run, saves a chunk, or merges results up to a count and a weight. If it
  // throws, `next` still agrees with `draft`.
  void Stage(Draft& draft, StatementProgress& next, size_t count, size_t weight);
  // The draft of the last Stage was accepted.
  void NoteLogged(size_t bytes, Position position);
  // Frees its snapshot. A pipeline that has not ended must then run afresh.
  void Drop() { saving_.reset(); }

 private:
  struct Saving {
    Saving(Services& services, const StatementDefinition& definition)
        : reader(services, definition) {}

    PipelineReader reader;
    std::optional<PipelineReader::Chunk> chunk;  // The next one.
    uint64_t saved_bytes = 0;
  };

  void AwaitRoom();
  void Save(Draft& draft, StatementProgress& next) const;
  void Merge(Draft& draft, StatementProgress& next, size_t count, size_t weight);
  StatementResult MergeOne(Draft& draft, const Rule* unique, bson::View result) const;

  Services& services_;
  const StatementDefinition& definition_;
  std::optional<MergeRule> rule_;
  std::optional<Saving> saving_;
  Position cleared_at_ = 0;       // The pipeline's snapshot must not be older.
  std::optional<uint32_t> held_;  // The number of `chunk_`.
  std::string chunk_;
  uint64_t recent_bytes_ = 0;  // Logged in the second that ends at `recent_until_`.
  Deadline recent_until_;
  Deadline fails_at_ = kNoDeadline;   // If it finds no room to save its results until then.
  Deadline merges_at_ = kNoDeadline;  // Though it lacks its margin.
};

}  // namespace underway::write
