#include "write/statements/merge_run.h"

#include "base/coding.h"
#include "bson/key.h"
#include "replica/majority_room.h"
#include "replica/space.h"
#include "write/action.h"
#include "write/services.h"

namespace underway::write {
namespace {

// Above the line for inserts, as for large sorts.
constexpr uint64_t kSavingMarginBytes = 96 << 20;
// What a logged byte may take of the room before a member reports it: in the log, a flush and a
// compaction, in the reserves for those, and for the seconds that the report lags.
constexpr uint64_t kRoomPerByte = 16;
// It merges this much each second however little room there is.
constexpr uint64_t kLeastMergedBytes = 2 << 20;
// Below this much room it first waits for the chunks that it has deleted to be freed.
constexpr uint64_t kMergingMarginBytes = 48 << 20;
constexpr auto kLongestWaitToMerge = std::chrono::seconds(30);
constexpr auto kLongestWaitToSave = std::chrono::seconds(5);

// The key of the _id of the document that matches the result, if there is one.
std::optional<std::string> FindMatch(Draft& draft, const Rule* unique, bson::View result) {
  if (unique != nullptr) {
    index::Keys keys;
    unique->generator.Generate(result, keys, {.op = Operation::Current()});
    return keys.empty() ? std::nullopt : draft.FindHolder({unique, std::string(keys[0])});
  }
  if (draft.basis().rules->IdRule() != nullptr) return draft.FindId(result["_id"]);
  return bson::Key(result["_id"]);
}

}  // namespace

void MergeRun::Prepare(const StatementProgress& progress) {
  if (progress.merge->is_saved) {
    if (!rule_ || rule_->ns() != progress.ns)
      rule_.emplace(definition_.merge, progress.ns, definition_.Variables());
  } else {
    if (!saving_) {
      // An earlier run's chunks go first, or this run's snapshot would keep them on the disk.
      if (progress.merge->first_chunk != progress.merge->end_chunk) return;
      if (services_.store.Current()->position() < cleared_at_)
        throw Wait{0, "waiting for the results of its earlier run to go"};
      saving_.emplace(services_, definition_);
      fails_at_ = kNoDeadline;
    }
    if (!saving_->chunk) saving_->chunk = saving_->reader.Take();
    if (!saving_->chunk) throw Wait{0, "waiting for results of its pipeline"};
  }
  AwaitRoom();
}

// It slows down as the disks fill, and stops saving before other clients' writes must. Merging
// keeps its margin only for a while, since there may be nothing to free.
void MergeRun::AwaitRoom() {
  const Clock::time_point now = Clock::now();
  if (now >= recent_until_) {
    recent_bytes_ = 0;
    recent_until_ = now + std::chrono::seconds(1);
  }
  const uint64_t margin =
      saving_ ? std::min(kSavingMarginBytes, kRoomPerByte * saving_->saved_bytes) : 0;
  const uint64_t room = services_.replica.majority_room().reported().writes;
  merges_at_ = saving_ || room >= kMergingMarginBytes
                   ? kNoDeadline
                   : std::min(merges_at_, now + kLongestWaitToMerge);
  if (merges_at_ != kNoDeadline && now < merges_at_) throw Wait{0, "waiting for disk space"};
  if (room >= margin + kRoomPerByte * recent_bytes_ ||
      (!saving_ && recent_bytes_ < kLeastMergedBytes)) {
    fails_at_ = kNoDeadline;
    return;
  }
  fails_at_ = std::min(fails_at_, now + kLongestWaitToSave);
  if (saving_ && now > fails_at_) throw replica::NearlyFull("the $merge cannot save its results");
  throw Wait{0, "waiting for disk space"};
}

void MergeRun::Stage(Draft& draft, StatementProgress& next, size_t count, size_t weight) {
  if (next.merge->is_saved) return Merge(draft, next, count, weight);
  if (saving_) return Save(draft, next);
  ForgetChunks(draft, next, next.merge->end_chunk);
  next.total = 0;
}

void MergeRun::NoteLogged(size_t bytes, Position position) {
  recent_bytes_ += bytes;
  if (!saving_) {
    cleared_at_ = position;
    return;
  }
  if (!saving_->chunk || saving_->chunk->is_last) return saving_.reset();
  saving_->chunk.reset();
  saving_->saved_bytes += bytes;
}

void MergeRun::Save(Draft& draft, StatementProgress& next) const {
  const PipelineReader::Chunk& chunk = *saving_->chunk;
  std::optional<Error> refusal = services_.RefusalOf(Verb::kInsert);
  if (!refusal) refusal = services_.Admit({.bytes = 2 * chunk.results.size(), .grows = true});
  if (refusal) throw Error(*refusal);
  if (chunk.count != 0) StageChunk(draft, next, chunk.results);
  next.total += chunk.count;
  next.merge->is_saved = chunk.is_last;
}

void MergeRun::Merge(Draft& draft, StatementProgress& next, size_t count, size_t weight) {
  MergeProgress& merge = *next.merge;
  if (merge.IsDone()) return;
  if (held_ != merge.first_chunk) {
    chunk_ = ReadFirstChunk(draft, next);
    held_ = merge.first_chunk;
  }
  std::optional<Rule> unique;
  if (const catalog::Index* index = rule_->UniqueIndex(&draft.basis().rules->collection())) {
    unique.emplace(index, index::KeyGenerator(index->spec));
  }
  for (; count > 0 && draft.weight() < weight; --count) {
    const std::string_view rest = std::string_view(chunk_).substr(merge.offset);
    const bson::View result(rest.substr(0, Load<uint32_t>(rest.data())));
    Operation::Current()->Tick(1 + std::ssize(result.bytes()) / 1024);
    const StatementResult outcome =
        MergeOne(draft, unique ? &*unique : nullptr, rule_->Completed(result));
    ++next.visited;
    next.matched += outcome.matched;
    next.modified += outcome.modified;
    merge.offset += result.bytes().size();
    if (merge.offset == chunk_.size()) return ForgetChunks(draft, next, merge.first_chunk + 1);
  }
}

StatementResult MergeRun::MergeOne(Draft& draft, const Rule* unique, bson::View result) const {
  static const expr::Variables none;
  rule_->FilterFor(result);
  const Rules& rules = *draft.basis().rules;
  Statement statement{.keeps_empty_timestamps = true,
                      .bypasses_validator = definition_.bypasses_validator};
  const std::optional<std::string> id_key = FindMatch(draft, unique, result);
  const std::optional<bson::View> old = id_key ? draft.Get(*id_key) : std::nullopt;
  if (!old) {
    const std::optional<bson::Document> inserted = rule_->Unmatched(result);
    if (!inserted) return {};
    statement.document = *inserted;
    write::Stage(draft, Action(Verb::kInsert, statement, none).Create(rules));
    return {.modified = 1};
  }
  bson::Document update = rule_->Matched(*old, result);
  if (update.bytes() == old->bytes()) return {.matched = 1};
  if (!rule_->replaces()) update = PipelineThatGives(update);
  statement.update = rule_->replaces() ? update.view().AsDocument() : update.view().AsArray();
  return write::Stage(draft, Action(Verb::kUpdate, statement, none).EvaluateMatch(*old, rules));
}

}  // namespace underway::write
