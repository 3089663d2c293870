#include "write/action.h"

#include "collation/spec.h"
#include "expr/utf8.h"
#include "query/find.h"
#include "query/text_match.h"
#include "update/stored.h"
#include "update/timestamps.h"

namespace underway::write {

namespace {

// A message may quote a whole document, and a retryable request logs every one.
constexpr size_t kMaxErrorMessageBytes = 4 << 10;

filter::MatchDetails DetailsOf(const filter::Filter& filter, bson::View match) {
  filter::MatchDetails details;
  if (filter.Matches(match, &details)) return details;
  for (const filter::Node& part : filter.root().conjuncts()) filter::Matches(part, match, &details);
  return details;
}

}  // namespace

Action::Action(Verb verb, const Statement& statement, const expr::Variables& variables)
    : verb_(verb), statement_(statement), collator_(variables.collator()) {
  if (verb == Verb::kInsert) return;
  filter_ = filter::Filter::ParseGuarded(statement.guard, statement.filter, variables);
  if (verb == Verb::kUpdate) {
    update_ = update::Update::Parse(statement.update, statement.array_filters, variables);
    if (statement.multi && update_->IsReplacement()) {
      Fail(Code::kFailedToParse, "multi update is not supported for replacement-style update");
    }
  }
  // A hint or a sort goes through the planner, which checks it.
  if (!statement.hint.missing() || !statement.sort.empty()) return;
  id_key_ = query::IdKeyOf(filter_);
  if (!id_key_) collated_id_ = query::CollatedIdOf(filter_);
}

void Action::CheckBlocks(const Rules* rules, const catalog::Catalog& catalog,
                         std::string_view ns) const {
  const auto check = [this](const Blocks& blocks) {
    blocks.CheckStatement(filter_, statement_.pass);
    // A guard names the one document that is meant, as expiry does beside a partial filter.
    if (statement_.pass.empty() && statement_.guard.empty()) blocks.RefuseDeparted(filter_);
  };
  rules != nullptr ? check(rules->blocks()) : check(Blocks(catalog, ns));
}

std::optional<Proposal> Action::Evaluate(bson::View old, const Rules& rules) const {
  filter::MatchDetails details;
  const bool needs_details = update_ && update_->NeedsMatchDetails();
  if (filter_.has_text()) {
    if (!query::TextMatch(filter_, &rules.collection()).filter().Matches(old)) return {};
    return EvaluateMatch(old, rules);
  }
  if (!filter_.Matches(old, needs_details ? &details : nullptr)) return {};
  return Propose(old, details, rules);
}

Proposal Action::EvaluateMatch(bson::View old, const Rules& rules) const {
  filter::MatchDetails details;
  if (update_ && update_->NeedsMatchDetails()) {
    details = filter_.has_text() ? DetailsOf(filter_.WithText({}), old) : DetailsOf(filter_, old);
  }
  return Propose(old, details, rules);
}

Proposal Action::Propose(bson::View old, const filter::MatchDetails& details,
                         const Rules& rules) const {
  rules.blocks().CheckDocument(old, statement_.pass);
  Proposal proposal{.result = {.matched = 1}};
  std::optional<bson::Document> document;
  if (update_) document = update_->Apply(old, details);
  if (document && FillsTimestamps()) update::FillEmptyTimestamps(*document);
  if (statement_.image != Image::kNone) {
    const bool after = document && statement_.image == Image::kAfter;
    proposal.result.image = after ? *document : bson::Document(old);
  }
  if (document) {
    if (document->bytes() == old.bytes()) return proposal;
    rules.blocks().CheckDocument(document->view(), statement_.pass);
    if (!statement_.bypasses_validator) rules.validator().Check(old, *document);
    proposal.result.modified = 1;
  }
  proposal.edit = MakeEdit(old, std::move(document), rules, update_ ? &*update_ : nullptr);
  return proposal;
}

bool Action::FillsTimestamps() const {
  return !statement_.keeps_empty_timestamps && (!update_ || update_->IsReplacement());
}

Proposal Action::Create(const Rules& rules) const {
  bson::Document document =
      update_ ? update_->Upsert(filter_) : update::ForInsert(statement_.document);
  if (FillsTimestamps()) update::FillEmptyTimestamps(document);
  rules.blocks().CheckDocument(document.view(), statement_.pass);
  Edit edit = MakeEdit(std::nullopt, std::move(document), rules);
  if (!statement_.bypasses_validator) rules.validator().Check(std::nullopt, edit.document);
  StatementResult result{.matched = update_ ? 0 : 1};
  if (update_) result.upserted_id = bson::OwnedValue(edit.document.view().front().value);
  if (statement_.image == Image::kAfter) result.image = edit.document;
  return {std::move(edit), std::move(result)};
}

void SetVariables(std::optional<expr::Variables>& variables, const Request& request,
                  const Statement& statement, const collation::Collator* inherited) {
  const collation::Collator* const collator = collation::Parse(statement.collation, inherited);
  if (variables && variables->collator() == collator) return;
  variables = expr::Variables::FromLet(request.let, collator);
}

int64_t TicksToParse(const Statement& statement) {
  const int64_t parsed_bytes = std::ssize(statement.filter.bytes()) +
                               std::ssize(statement.update.bytes()) +
                               std::ssize(statement.array_filters.bytes());
  return 4 + std::ssize(statement.document.bytes()) / 1024 + parsed_bytes / 64;
}

bool EndsRequest(Code code) {
  return IsRetryable(code) || code == Code::kInterrupted || code == Code::kMaxTimeMSExpired ||
         code == Code::kTransactionTooOld || code == Code::kDataCorruptionDetected ||
         code == Code::kFileStreamFailed || code == Code::kOutOfDiskSpace ||
         code == Code::kUnauthorized;
}

std::optional<Error> StatementErrorOf(absl::FunctionRef<void()> work) {
  try {
    work();
    return std::nullopt;
  } catch (const Error& error) {
    if (EndsRequest(error.code())) throw;
    const std::string_view message = error.what();
    return Error(error.code(), std::string(expr::Utf8Prefix(message, kMaxErrorMessageBytes)),
                 error.details());
  }
}

StatementResult Stage(Draft& draft, Proposal proposal) {
  if (proposal.edit) draft.Stage({&*proposal.edit, 1});
  return std::move(proposal.result);
}

std::optional<StatementResult> RunOn(Draft& draft, const Action& action, std::string_view id_key,
                                     absl::FunctionRef<bool(bson::View)> has_matched) {
  const auto old = draft.Get(id_key);
  if (!old) return std::nullopt;
  Operation::Current()->Tick(std::ssize(old->bytes()) / 1024);
  const Rules& rules = *draft.basis().rules;
  // A filter that is only its _id has no children.
  const bool only_by_id = action.id_key() == id_key && action.filter().root().children.empty();
  auto proposal = only_by_id || has_matched(*old) ? action.EvaluateMatch(*old, rules)
                                                  : action.Evaluate(*old, rules);
  if (!proposal) return std::nullopt;
  return Stage(draft, std::move(*proposal));
}

StatementResult RunUnmatched(Draft& draft, const Action& action) {
  return action.Creates() ? Stage(draft, action.Create(*draft.basis().rules)) : StatementResult{};
}

}  // namespace underway::write
