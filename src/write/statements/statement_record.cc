#include "write/statements/statement_record.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "base/coding.h"
#include "base/set_time.h"
#include "bson/record.h"
#include "collation/spec.h"
#include "replica/replica.h"
#include "write/sessions/sessions.h"

namespace underway::write {

void Fields(StatementDefinition& d, auto&& field) {
  field("verb", d.verb);
  field("filter", d.filter);
  field("update", d.update);
  field("arrayFilters", d.array_filters);
  field("hint", d.hint);
  field("let", d.let);
  field("now", d.now_millis);
  field("bypassesValidator", d.bypasses_validator);
  collation::RecordField(d.collator, field);
  // Flat, so that a pipeline lies no deeper here than in its command.
  field("from", d.merge.from);
  field("stages", d.merge.stages);
  field("sources", d.merge.sources);
  field("maySpill", d.merge.may_spill);
  field("on", d.merge.on);
  field("namesOn", d.merge.names_on);
  field("whenMatched", d.merge.when_matched);
  field("whenNotMatched", d.merge.when_not_matched);
  field("pipeline", d.merge.pipeline);
  field("pipelineLet", d.merge.let);
}

void Fields(MergeProgress& p, auto&& field) {
  field("isSaved", p.is_saved);
  field("firstChunk", p.first_chunk);
  field("endChunk", p.end_chunk);
  field("offset", p.offset);
}

void Fields(StatementProgress& p, auto&& field) {
  field("id", p.id);
  field("verb", p.verb);
  field("ns", p.ns);
  field("collection", p.collection);
  field("digest", p.digest);
  field("through", p.range.through);
  field("last", p.range.last);
  field("merge", p.merge);
  field("total", p.total);
  field("visited", p.visited);
  field("matched", p.matched);
  field("modified", p.modified);
  field("resumes", p.resumes);
  field("resumesInVain", p.resumes_in_vain);
  field("started", p.started_ms);
  field("finished", p.finished_ms);
  field("error", p.error);
  field("followsForgotten", p.follows_forgotten);
  field("atomic", p.atomic);
  field("paused", p.paused);
  field("restored", p.restored);
  field("docsPerSecond", p.docs_per_second);
}

namespace {

constexpr int32_t kVersion = 1;
// Of an unfinished merge's progress. Release 0.6.0 would take that for an update's.
constexpr int32_t kMergeVersion = 2;
constexpr std::string_view kDefinitionTag = "\xff\xffsd";
constexpr std::string_view kProgressTag = "\xff\xffsp";
constexpr std::string_view kChunkTag = "\xff\xffsr";
// A session's key is longer: it begins with a UUID, which may begin with anything.
constexpr size_t kKeyBytes = kProgressTag.size() + sizeof(int64_t);

std::string KeyOf(std::string_view tag, int64_t id) {
  std::string key(tag);
  PutFixed(key, id);
  return key;
}

// This too is shorter than a session's key.
std::string ChunkKey(int64_t id, uint32_t chunk) {
  std::string key = KeyOf(kChunkTag, id);
  PutFixed(key, __builtin_bswap32(chunk));
  return key;
}

template <class T>
T Decode(std::string_view record) {
  return bson::DecodeRecord<T>(BodyOfRecord(record), kMergeVersion, "a large statement's record");
}

// A record that the snapshot lacks was logged by this process. So the id needs no read, at which
// small statements could starve a large one.
int64_t UnusedId(const Draft& draft, const std::vector<StatementProgress>& listed) {
  static std::mutex mutex;
  static int64_t last = 0;
  const auto position = static_cast<int64_t>(draft.basis().snapshot->position().number());
  const std::lock_guard lock(mutex);
  if (!listed.empty()) last = std::max(last, listed.back().id);
  return last = std::max(last + 1, kFirstStatementJob + position);
}

// The oldest one that it keeps says so, and no running one is touched: its job writes its record.
void ForgetOldest(Draft& draft, std::vector<StatementProgress> ended, bool atomic, size_t kept) {
  std::erase_if(ended,
                [&](const auto& each) { return !each.finished_ms || each.atomic != atomic; });
  if (ended.size() <= kept) return;
  const size_t oldest = ended.size() - kept;
  // The snapshot of a slow statement is old, and must not bring back what was forgotten since.
  if (!draft.GetSession(KeyOf(kProgressTag, ended[oldest].id))) return;
  for (size_t i = 0; i < oldest; ++i) draft.StageSession(KeyOf(kProgressTag, ended[i].id), "");
  ended[oldest].follows_forgotten = true;
  StageProgress(draft, ended[oldest]);
}

void StageNew(Draft& draft, StatementProgress& progress, size_t kept) {
  std::vector<StatementProgress> listed;
  // The scan passes every deleted record, so most atomic statements do without. A term's first
  // needs it for UnusedId.
  static std::atomic<Term> listed_in;
  static std::atomic<size_t> staged = 0;
  if (!progress.atomic || listed_in.load() != draft.basis().term ||
      ++staged % (kept / 4 + 1) == 0) {
    listed = ListStatements(*draft.basis().snapshot);
  }
  progress.id = UnusedId(draft, listed);
  listed_in = draft.basis().term;
  ForgetOldest(draft, std::move(listed), progress.atomic, kept);
  StageProgress(draft, progress);
}

}  // namespace

StatementDefinition::StatementDefinition(Verb verb, const Statement& statement, bson::View let,
                                         const expr::Variables& variables)
    : verb(verb),
      filter(statement.filter),
      update(bson::Builder().Add("u", statement.update).Finish()),
      array_filters(statement.array_filters),
      hint(bson::Builder().Add("hint", statement.hint).Finish()),
      now_millis(variables.NowMillis()),
      bypasses_validator(statement.bypasses_validator),
      collator(variables.collator()) {
  bson::Builder values;
  for (const bson::Element& variable : let) {
    const bson::Value value = variables.Find(variable.name).value_or(bson::Value());
    value.missing() ? values.Add(variable.name, "$$REMOVE")
                    : values.Open(variable.name).Add("$literal", value).Close();
  }
  this->let = values.Finish();
}

Statement StatementDefinition::ToStatement() const {
  return {.filter = filter,
          .update = update["u"],
          .array_filters = array_filters,
          .hint = hint["hint"],
          .multi = true,
          .bypasses_validator = bypasses_validator};
}

size_t StatementDefinition::bytes() const {
  return filter.bytes().size() + update.bytes().size() + array_filters.bytes().size() +
         hint.bytes().size() + let.bytes().size() + merge.stages.bytes().size() +
         merge.pipeline.bytes().size() + merge.let.bytes().size();
}

void CheckSize(const StatementDefinition& definition, size_t more) {
  constexpr size_t kMaxBytes = replica::kMaxPayloadBytes - (1 << 20);  // Less a few small fields.
  if (definition.bytes() + more <= kMaxBytes) return;
  Fail(Code::kBSONObjectTooLarge,
       "a statement that runs as a job may take {} MiB, with the values of its variables",
       kMaxBytes >> 20);
}

uint64_t StatementDigest(const Statement& statement, bson::View let) {
  uint64_t digest = 0;
  for (const std::string_view part : {statement.filter.bytes(), statement.update.bytes(),
                                      statement.array_filters.bytes(), let.bytes()}) {
    digest = Checksum(part, digest);
  }
  return statement.collation.empty() ? digest : Checksum(statement.collation.bytes(), digest);
}

void StageStart(Draft& draft, const StatementDefinition& definition, StatementProgress& progress,
                size_t kept) {
  StageNew(draft, progress, kept);
  draft.StageSession(KeyOf(kDefinitionTag, progress.id),
                     MakeRecord(kNeverExpires, bson::EncodeRecord(definition, kVersion).bytes()));
}

void StageAtomic(Draft& draft, StatementProgress progress, size_t kept) {
  progress.atomic = true;
  progress.finished_ms = SetMillis();
  StageNew(draft, progress, kept);
}

void StageProgress(Draft& draft, StatementProgress progress) {
  if (progress.finished_ms) {
    draft.StageSession(KeyOf(kDefinitionTag, progress.id), "");
    progress.range = {};
    if (progress.merge) ForgetChunks(draft, progress, progress.merge->end_chunk);
  }
  auto [key, value] = ProgressRecord(progress);
  draft.StageSession(std::move(key), std::move(value));
}

std::pair<std::string, std::string> ProgressRecord(const StatementProgress& progress) {
  const int32_t version = progress.merge && !progress.finished_ms ? kMergeVersion : kVersion;
  return {KeyOf(kProgressTag, progress.id),
          MakeRecord(kNeverExpires, bson::EncodeRecord(progress, version).bytes())};
}

void StageChunk(Draft& draft, StatementProgress& progress, std::string_view results) {
  draft.StageSession(ChunkKey(progress.id, progress.merge->end_chunk++),
                     MakeRecord(kNeverExpires, results));
}

void ForgetChunks(Draft& draft, StatementProgress& progress, uint32_t before) {
  MergeProgress& merge = *progress.merge;
  while (merge.first_chunk < before)
    draft.StageSession(ChunkKey(progress.id, merge.first_chunk++), "");
  merge.offset = 0;
}

std::string ReadFirstChunk(Draft& draft, const StatementProgress& progress) {
  const auto record = draft.GetSession(ChunkKey(progress.id, progress.merge->first_chunk));
  if (!record) Fail(Code::kDataCorruptionDetected, "job {} has lost its results", progress.id);
  return std::string(BodyOfRecord(*record));
}

std::optional<StatementDefinition> ReadDefinition(const store::Snapshot& snapshot, int64_t id) {
  const auto record = snapshot.SessionRecord(KeyOf(kDefinitionTag, id));
  if (!record) return std::nullopt;
  return Decode<StatementDefinition>(*record);
}

std::vector<StatementProgress> ListStatements(const store::Snapshot& snapshot) {
  std::vector<StatementProgress> statements;
  for (auto cursor = snapshot.ScanSessionRecords(store::KeyRange::Within(kProgressTag));
       cursor.Valid(); cursor.Next()) {
    if (cursor.key().size() != kKeyBytes) continue;
    StatementProgress& progress =
        statements.emplace_back(Decode<StatementProgress>(cursor.value()));
    const store::CollectionView* collection =
        progress.finished_ms ? nullptr : snapshot.FindCollection(progress.collection);
    if (collection != nullptr) progress.ns = collection->definition().ns;
  }
  std::ranges::sort(statements, {}, &StatementProgress::id);
  return statements;
}

bson::Document DescribeStatement(const StatementProgress& progress, std::string_view note) {
  const bool done = progress.finished_ms && !progress.error;
  const int64_t total = done ? progress.visited : std::max(progress.total, progress.visited);
  const double share = static_cast<double>(progress.visited) / std::max<double>(total, 1);
  bson::Builder out;
  out.Add("id", progress.id);
  out.Add("kind", progress.merge ? "merge" : progress.verb == Verb::kDelete ? "delete" : "update");
  out.Add("ns", progress.ns).Add("started", bson::Date{progress.started_ms});
  out.Add("phase", done                  ? "done"
                   : progress.error      ? "aborted"
                   : progress.IsSaving() ? "scan"
                                         : "write");
  out.Add("docsDone", progress.visited).Add("docsTotal", total);
  out.Add("percent", done ? 100.0 : 100 * share);
  out.Add("docsMatched", progress.matched).Add("docsChanged", progress.changed());
  out.Add("docsRedone", int64_t{0}).Add("resumes", progress.resumes);
  if (progress.finished_ms) out.Add("finished", bson::Date{*progress.finished_ms});
  const bool paused = progress.paused && !progress.finished_ms;
  out.Add("paused", paused).Add("docsPerSecond", progress.docs_per_second);
  if (paused) note = progress.restored ? "held since the restore: resume or abort it" : "";
  if (!note.empty() && !progress.finished_ms) out.Add("note", note);
  out.Add("digest", static_cast<int64_t>(progress.digest));
  if (progress.atomic) out.Add("atomic", true);
  if (progress.follows_forgotten) out.Add("earlierJobsForgotten", true);
  if (progress.error) {
    out.Add("error", progress.error->what());
    out.Add("code", static_cast<int32_t>(progress.error->code()));
  }
  return out.Finish();
}

}  // namespace underway::write
