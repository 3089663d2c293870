#include "write/selection.h"

#include <algorithm>

#include "bson/key.h"

namespace underway::write {
namespace {

constexpr int64_t kFirstSortLimit = 8;
constexpr size_t kMaxMatches = 1 << 20;  // Unchanged ones add no effect, but take memory.

std::optional<bson::View> DocumentOf(const Item& item) {
  return item.value.empty() ? std::nullopt : std::optional(bson::View(item.value));
}

}  // namespace

Selection::Selection(const Action& action, const Basis& basis, Operation& operation)
    : action_(action),
      ns_(basis.ns),
      operation_(operation),
      multi_(action.statement().multi),
      planned_at_(basis.snapshot),
      watch_{basis.snapshot->position(), [this](const Batch& batch) { return Disturbs(batch); }} {
  if (!action.statement().sort.empty()) {
    sort_key_.emplace(action.statement().sort);
    plan_limit_ = kFirstSortLimit;
  }
  OpenPlan();
}

void Selection::OpenPlan() {
  const Statement& statement = action_.statement();
  plan_ = query::Open(planned_at_, ns_,
                      {.filter = &action_.filter(),
                       .sort = statement.sort,
                       .hint = statement.hint,
                       .limit = plan_limit_});
  plan_returned_ = 0;
}

bool Selection::Refresh(Sequencer& sequencer, Draft& draft) {
  const Basis& basis = draft.basis();
  std::optional<Batches> batches;
  while (!(batches = sequencer.CatchUp(basis, watch_.position))) {
    draft.Renew();
    watch_.position = basis.snapshot->position();
    effect_bytes_ = entry_bytes_ = 0;
    for (const auto& [id_key, match] : std::exchange(matches_, {})) Reconsider(id_key, basis);
  }
  for (const auto& batch : *batches) {
    for (const Item& item : std::span(batch->items).first(batch->documents)) {
      const std::string id_key(IdKeyOfSlot(item.slot));
      // By then a multi statement's plan has ended, so only a document new to it is passed over.
      if (too_costly_ && multi_ && !matches_.contains(id_key)) continue;
      superseded_.insert(id_key);
      Consider(id_key, DocumentOf(item), basis);
    }
  }
  Pull(basis);
  judging_.SetInline(true);
  return !TooLarge();
}

std::optional<std::pair<std::string, bson::View>> Selection::NextPlanned() {
  for (;;) {
    const auto document = plan_->Next(operation_);
    if (document) {
      ++plan_returned_;
      std::string id_key = bson::Key(document->front().value);
      if (!superseded_.contains(id_key)) return std::pair(std::move(id_key), *document);
    } else if (plan_limit_ > 0 && plan_returned_ == plan_limit_) {
      plan_limit_ *= 8;
      OpenPlan();
    } else {
      return std::nullopt;
    }
  }
}

// A sorted statement needs the plan's best surviving document; an unsorted one, any match.
void Selection::Pull(const Basis& basis) {
  const auto satisfied = [&] {
    if (multi_) return TooLarge();
    if (!sort_key_) return !matches_.empty();
    return matches_.contains(planned_id_) && !superseded_.contains(planned_id_);
  };
  while (!satisfied()) {
    auto next = NextPlanned();
    if (!next) return;
    planned_id_ = std::move(next->first);
    if (basis.snapshot == planned_at_) {
      Consider(planned_id_, next->second, basis);
    } else {
      Reconsider(planned_id_, basis);
    }
  }
}

void Selection::Reconsider(const std::string& id_key, const Basis& basis) {
  const store::CollectionView* collection = basis.snapshot->Find(basis.ns);
  store::Record record;
  const bool found = collection != nullptr && collection->FindById(id_key, record);
  Consider(id_key, found ? std::optional(record.document()) : std::nullopt, basis);
}

void Selection::Consider(const std::string& id_key, std::optional<bson::View> document,
                         const Basis& basis) {
  if (const auto known = matches_.find(id_key); known != matches_.end()) Forget(known);
  if (!document) return;
  if (multi_) {
    operation_.Tick();
    auto proposal = action_.Evaluate(*document, *basis.rules);
    if (!proposal) return;
    Match& match = matches_[id_key] = {.proposal = std::move(*proposal)};
    if (const std::optional<Edit>& edit = match.proposal.edit) {
      const bool deletes = edit->kind == effect::Kind::kDelete;
      match.entry_bytes = basis.rules->EntryBytes(
          *document, deletes ? std::nullopt : std::optional(edit->document.view()));
      effect_bytes_ += edit->bytes();
      entry_bytes_ += match.entry_bytes;
    }
  } else if (action_.filter().Matches(*document)) {
    matches_[id_key] = {.old = bson::Document(*document),
                        .sort_key = std::string(sort_key_ ? sort_key_->Of(*document) : "")};
  }
}

void Selection::Forget(Matches::iterator match) {
  if (const auto& edit = match->second.proposal.edit) effect_bytes_ -= edit->bytes();
  entry_bytes_ -= match->second.entry_bytes;
  matches_.erase(match);
}

bool Selection::TooLarge() const {
  return multi_ && matches_.size() > 1 &&
         (effect_bytes_ > kMaxAtomicBytes || entry_bytes_ > kMaxAtomicEntryBytes ||
          matches_.size() > kMaxMatches);
}

Selection::Matches::const_iterator Selection::Choice() const {
  if (!sort_key_) return matches_.begin();
  return std::min_element(matches_.begin(), matches_.end(), [](const auto& a, const auto& b) {
    return a.second.sort_key < b.second.sort_key;
  });
}

bool Selection::Disturbs(const Batch& batch) {
  const bool any_match_will_do = !multi_ && !sort_key_ && !matches_.empty();
  return std::ranges::any_of(std::span(batch.items).first(batch.documents), [&](const Item& item) {
    const std::string id_key(IdKeyOfSlot(item.slot));
    if (any_match_will_do) return id_key == Choice()->first;
    return matches_.contains(id_key) || (!too_costly_ && MayMatch(DocumentOf(item)));
  });
}

// This runs with every other writer waiting, so it gets no more work than a network thread does.
bool Selection::MayMatch(std::optional<bson::View> document) {
  const Operation::Scope scope(judging_);
  try {
    return document && action_.filter().Matches(*document);
  } catch (const TooLongForInline&) {
    too_costly_ = true;
    return true;
  } catch (const Error&) {
    return true;  // Refresh meets it again, and makes it the statement's error.
  }
}

StatementResult Selection::StageIn(Draft& draft) const {
  if (matches_.empty()) return RunUnmatched(draft, action_);
  if (!multi_) {
    auto proposal = action_.Evaluate(Choice()->second.old, *draft.basis().rules);
    return proposal ? Stage(draft, std::move(*proposal)) : StatementResult{};  // As with $rand.
  }
  StatementResult total{.matched = std::ssize(matches_)};
  std::vector<Edit> edits;
  for (const auto& [id_key, match] : matches_) {
    total.modified += match.proposal.result.modified;
    if (match.proposal.edit) edits.push_back(*match.proposal.edit);
  }
  draft.Stage(edits);
  return total;
}

std::optional<std::string> Selection::NextId() {
  if (matches_.empty()) {
    auto next = NextPlanned();
    return next ? std::optional(std::move(next->first)) : std::nullopt;
  }
  std::string id_key = matches_.begin()->first;
  Forget(matches_.begin());
  return id_key;
}

}  // namespace underway::write
