// One parsed statement, and what it would do to a document. It reads no state.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>

#include "filter/filter.h"
#include "update/update.h"
#include "write/draft.h"
#include "write/request.h"

namespace underway::write {

struct Proposal {
  std::optional<Edit> edit;  // None if the document stays as it is.
  StatementResult result;
};

class Action {
 public:
  // Throws if the statement is malformed. Borrows it. The variables have its collation.
  Action(Verb verb, const Statement& statement, const expr::Variables& variables);

  const Statement& statement() const { return statement_; }
  const filter::Filter& filter() const { return filter_; }
  const collation::Collator* collator() const { return collator_; }
  // The only _id that the statement can match, if it needs no plan.
  const std::optional<std::string>& id_key() const { return id_key_; }
  bool NeedsPlan() const { return verb_ != Verb::kInsert && !id_key_; }
  // The _id that it names under its collation, if any. Draft::FindId can then stand in for a plan.
  bson::Value collated_id() const { return collated_id_; }
  // Whether it adds a document when none matches. An insert matches none.
  bool Creates() const { return verb_ == Verb::kInsert || statement_.upsert; }

  // Throws if a write block refuses it whatever it matches. Without a collection, `rules` is null.
  void CheckBlocks(const Rules* rules, const catalog::Catalog& catalog, std::string_view ns) const;

  // Nothing if the document does not match. These three throw the statement's error.
  std::optional<Proposal> Evaluate(bson::View old, const Rules& rules) const;
  // For a document that has passed the filter. With $rand, it might not pass again.
  Proposal EvaluateMatch(bson::View old, const Rules& rules) const;
  Proposal Create(const Rules& rules) const;

 private:
  Proposal Propose(bson::View old, const filter::MatchDetails& details, const Rules& rules) const;

  bool FillsTimestamps() const;

  Verb verb_;
  const Statement& statement_;
  const collation::Collator* collator_;
  filter::Filter filter_;
  std::optional<update::Update> update_;
  std::optional<std::string> id_key_;
  bson::Value collated_id_;
};

// Makes `variables` those of one statement. `inherited` is the collection's default collation.
void SetVariables(std::optional<expr::Variables>& variables, const Request& request,
                  const Statement& statement, const collation::Collator* inherited);

// What parsing it costs, for Operation::Tick.
int64_t TicksToParse(const Statement& statement);

// Whether the error says nothing about the statement itself, and so must not be its result.
bool EndsRequest(Code code);

// The statement's own error, if `work` throws one. Others pass.
std::optional<Error> StatementErrorOf(absl::FunctionRef<void()> work);

// Stages the proposal's edit, if any.
StatementResult Stage(Draft& draft, Proposal proposal);

// Runs the statement on the document with this _id, if there is one and it matches. A version for
// which `has_matched` holds is not tested again.
std::optional<StatementResult> RunOn(
    Draft& draft, const Action& action, std::string_view id_key,
    absl::FunctionRef<bool(bson::View)> has_matched = [](bson::View) { return false; });

// The statement's outcome when nothing matches.
StatementResult RunUnmatched(Draft& draft, const Action& action);

}  // namespace underway::write
