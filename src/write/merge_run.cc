#include "write/merge_run.h"

#include "aggregate/pipeline.h"
#include "base/coding.h"
#include "bson/key.h"
#include "write/action.h"
#include "write/services.h"

namespace underway::write {
namespace {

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

void MergeRun::Prepare(const StatementProgress& progress, Operation& operation) {
  if (!rule_ || rule_->ns() != progress.ns) {
    rule_.emplace(
        definition_.merge, progress.ns,
        expr::Variables::FromLet(definition_.let, definition_.now_millis, definition_.collator));
  }
  if (progress.merge->is_saved) return;
  if (!saving_) {
    aggregate::Options options{rule_->variables(), definition_.hint["hint"]};
    if (definition_.merge.may_spill)
      options.sort_options.spill_directory = services_.options.spill_directory;
    saving_ = Saving{aggregate::Open(services_.store.Current(), definition_.merge.from,
                                     definition_.merge.stages, options)};
  }
  while (saving_->results && saving_->chunk.size() < Pacer::kShortEntry) {
    if (const std::optional<bson::View> result = saving_->results->Next(operation)) {
      saving_->chunk += result->bytes();
      ++saving_->count;
    } else {
      saving_->results.reset();
    }
  }
}

void MergeRun::Stage(Draft& draft, StatementProgress& next, size_t count, size_t weight) {
  next.merge->is_saved ? Merge(draft, next, count, weight) : Save(draft, next);
}

void MergeRun::NoteLogged() {
  if (!saving_) return;
  if (!saving_->results) return saving_.reset();
  *saving_ = {.results = std::move(saving_->results), .is_first = false};
}

void MergeRun::Save(Draft& draft, StatementProgress& next) const {
  std::optional<Error> refusal = services_.RefusalOf(Verb::kInsert);
  if (!refusal) refusal = services_.Admit({.bytes = 2 * saving_->chunk.size(), .grows = true});
  if (refusal) throw Error(*refusal);
  MergeProgress& merge = *next.merge;
  if (saving_->is_first) {  // An earlier run of the pipeline read another snapshot.
    ForgetChunks(draft, next, merge.end_chunk);
    next.total = 0;
  }
  if (saving_->count != 0) StageChunk(draft, next, saving_->chunk);
  next.total += saving_->count;
  merge.is_saved = !saving_->results;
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
