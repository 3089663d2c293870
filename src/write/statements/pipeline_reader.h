// Runs the pipeline of a $merge job on threads of its own, a little ahead of the job. A $group may
// give nothing for hours, and must neither hold a thread of the writes nor keep the job from its
// controls.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "write/statements/statement_record.h"

namespace underway::write {

struct Services;

// The pipeline may run long after the job's start, and again. It then fails if one of these names
// has passed to another collection or to none, whose results the client did not ask for.
void NoteSources(StatementDefinition& definition, const catalog::Catalog& catalog);

// One thread at a time.
class PipelineReader {
 public:
  struct Chunk {
    std::string results;  // One after another.
    int64_t count = 0;
    bool is_last = false;
  };

  // The pipeline takes its snapshot when it gets a thread.
  PipelineReader(Services& services, const StatementDefinition& definition);
  // Ends the pipeline, and does not wait for it.
  ~PipelineReader();
  PipelineReader(const PipelineReader&) = delete;
  PipelineReader& operator=(const PipelineReader&) = delete;

  // Nothing if the next is not ready within a moment. Throws the pipeline's error, or that its
  // snapshot has kept a nearly full disk from being freed.
  std::optional<Chunk> Take();

 private:
  struct State;

  const std::shared_ptr<State> state_;
};

}  // namespace underway::write
