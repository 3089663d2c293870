// What the log says of a statement that is too large to be atomic: what it does, and how far it
// has come. Both are stored among the session records, so they change with an entry's documents,
// and travel with a copy of the store.
//
// Invariant: a running statement has a definition. It has visited every document that it picked up
// to `range.through`, once, and none after it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "effect/id_walk.h"
#include "write/draft.h"
#include "write/request.h"
#include "write/statements/merge_rule.h"

namespace underway::write {

// Their ids begin here, far above those of the catalog's jobs.
inline constexpr int64_t kFirstStatementJob = 1'000'000'000;
// A client learns from the list whether its statement ran, so time alone removes none.
inline constexpr size_t kKeptStatements = 1000;

// A multi statement or a $merge that owns its bytes, and means the same on any member at any time.
struct StatementDefinition {
  StatementDefinition() = default;
  StatementDefinition(Verb verb, const Statement& statement, bson::View let,
                      const expr::Variables& variables);
  // Borrows the definition.
  Statement ToStatement() const;
  expr::Variables Variables() const { return expr::Variables::FromLet(let, collator, now_millis); }
  // About the size of its record.
  size_t bytes() const;

  Verb verb = Verb::kUpdate;
  bson::Document filter;
  bson::Document update;  // {u: operators or a pipeline}
  bson::Document array_filters;
  bson::Document hint;  // {hint: a name or a key}, or empty.
  bson::Document let;   // Evaluated, since it may hold $rand.
  int64_t now_millis = 0;
  bool bypasses_validator = false;
  const collation::Collator* collator = nullptr;
  MergeDefinition merge;  // Of a $merge, which has no filter and no update.
};

// A $merge keeps its results in numbered chunks, which are session records too.
struct MergeProgress {
  bool IsDone() const { return is_saved && first_chunk == end_chunk; }

  bool is_saved = false;  // The chunks have all results that are yet to be merged.
  uint32_t first_chunk = 0;
  uint32_t end_chunk = 0;
  size_t offset = 0;  // Of the next result, in the first chunk.
};

struct StatementProgress {
  int64_t id = 0;
  Verb verb = Verb::kUpdate;
  std::string ns;
  catalog::CollectionId collection = 0;
  uint64_t digest = 0;  // See StatementDigest.
  effect::IdRange range;
  std::optional<MergeProgress> merge;  // In place of `range`.
  int64_t total = 0;  // The documents that matched at the start, or the results of a $merge.
  int64_t visited = 0;
  int64_t matched = 0;
  int64_t modified = 0;
  int64_t resumes = 0;
  int64_t resumes_in_vain = 0;  // Since a document was last visited.
  int64_t started_ms = 0;
  std::optional<int64_t> finished_ms;
  std::optional<Error> error;      // Why it stopped early.
  bool follows_forgotten = false;  // Statements that began before it are no longer kept.
  bool atomic = false;             // It asked for a job, and was small enough to need none.
  bool paused = false;
  bool restored = false;        // It is paused because its set was restored from a backup.
  int64_t docs_per_second = 0;  // 0 is unlimited.

  bool IsSaving() const { return merge && !merge->is_saved; }
  int64_t changed() const { return verb == Verb::kDelete ? matched : modified; }
};

// Throws unless a job's first entry can hold the definition, and `more` bytes.
void CheckSize(const StatementDefinition& definition, size_t more = 0);

// Equal for a statement that is sent again.
uint64_t StatementDigest(const Statement& statement, bson::View let);

// Gives `progress` an unused id, and stages both. Forgets ended statements past the last `kept`.
void StageStart(Draft& draft, const StatementDefinition& definition, StatementProgress& progress,
                size_t kept = kKeptStatements);
// The same for a statement that ends in `draft`. These are kept apart, so that they displace no
// job.
void StageAtomic(Draft& draft, StatementProgress progress, size_t kept = kKeptStatements);
// A finished statement loses its definition, its range and its chunks.
void StageProgress(Draft& draft, StatementProgress progress);
// The key and the value that StageProgress stores.
std::pair<std::string, std::string> ProgressRecord(const StatementProgress& progress);

// These change `progress` to match, and leave staging it to the caller.
void StageChunk(Draft& draft, StatementProgress& progress, std::string_view results);
void ForgetChunks(Draft& draft, StatementProgress& progress, uint32_t before);
std::string ReadFirstChunk(Draft& draft, const StatementProgress& progress);

// Of a statement that is known to be running.
// Nothing if a salvage has lost it.
std::optional<StatementDefinition> ReadDefinition(const store::Snapshot& snapshot, int64_t id);

// The running statements, and the ended ones that are kept, oldest first. A running one has its
// collection's present name, which its record may lack.
std::vector<StatementProgress> ListStatements(const store::Snapshot& snapshot);

// An entry of listJobs. `note` says why it stands still, if it does.
bson::Document DescribeStatement(const StatementProgress& progress, std::string_view note = {});

}  // namespace underway::write
