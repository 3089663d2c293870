#include "write/selection.h"

#include <algorithm>

#include "bson/key.h"

namespace underway::write {
namespace {

constexpr int64_t kFirstSortLimit = 8;
constexpr size_t kMaxMatches = 1 << 20;  // Unchanged ones add no effect, but take memory.
// Past this, edits go without their old fields, which then fit in one entry with them.
constexpr size_t kMaxOldFieldsBytes = 32 << 20;
// The most documents of another's entry that are looked at while other writers wait, and that a
// short statement looks at rather than start again once the entry is applied.
constexpr size_t kMaxJudgedDocuments = 256;
constexpr size_t kMaxCaughtUpDocuments = 4096;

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
    std::vector<std::string> id_keys;
    for (const auto& [id_key, match] : matches_) id_keys.push_back(id_key);
    for (const std::string& id_key : id_keys) Reconsider(id_key, basis);
  }
  for (const auto& batch : *batches) CatchUpWith(*batch, basis);
  Pull(basis);
  judging_.SetInline(true);
  return !TooLarge();
}

void Selection::CatchUpWith(const Batch& batch, const Basis& basis) {
  if (operation_.is_inline() && batch.shipped_items() > kMaxCaughtUpDocuments) {
    throw Wait{batch.position, "a large write is committing"};
  }
  batch.AnyDocument([&](std::string_view key, std::optional<bson::View> document) {
    const std::string id_key(key);
    // By then a multi statement's plan has ended, so only a document new to it is passed over.
    if (too_costly_ && multi_ && !matches_.contains(id_key)) return false;
    if (!plan_ended_) superseded_.insert(id_key);
    Consider(id_key, document, basis);
    return false;
  });
}

std::optional<std::pair<std::string, bson::View>> Selection::NextPlanned() {
  while (!plan_ended_) {
    const auto document = plan_->Next(operation_);
    if (document) {
      ++plan_returned_;
      std::string id_key = bson::Key(document->front().value);
      if (!superseded_.contains(id_key)) return std::pair(std::move(id_key), *document);
    } else if (plan_limit_ > 0 && plan_returned_ == plan_limit_) {
      plan_limit_ *= 8;
      OpenPlan();
    } else {
      plan_ended_ = true;
    }
  }
  return std::nullopt;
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
    if (std::optional<Edit>& edit = proposal->edit) {
      if (totals_.old_fields_bytes > kMaxOldFieldsBytes) edit->old_fields.reset();
      if (unshipped_) unshipped_->insert(id_key);
    }
    totals_.Add(*proposal, 1);
    matches_[id_key] = {.proposal = std::move(*proposal)};
  } else if (action_.filter().Matches(*document)) {
    matches_[id_key] = {.old = bson::Document(*document),
                        .sort_key = std::string(sort_key_ ? sort_key_->Of(*document) : "")};
  }
}

void Selection::Forget(Matches::iterator match) {
  const Proposal& proposal = match->second.proposal;
  totals_.Add(proposal, -1);
  if (proposal.edit && proposal.edit->shipped) {
    shipped_weight_ -= proposal.edit->weight();
    stale_.push_back(match->first);
  }
  if (unshipped_) unshipped_->erase(match->first);
  matches_.erase(match);
}

void Selection::Totals::Add(const Proposal& proposal, int64_t times) {
  const std::optional<Edit>& edit = proposal.edit;
  if (!edit) return;
  effect_bytes += times * edit->bytes();
  entry_bytes += times * edit->entry_bytes;
  old_fields_bytes += edit->old_fields ? times * edit->old_fields->bytes().size() : 0;
  weight += times * edit->weight();
  claims += times * edit->claims.size();
  modified += times * proposal.result.modified;
}

bool Selection::TooLarge() const {
  return multi_ && matches_.size() > 1 &&
         (totals_.effect_bytes > kMaxAtomicBytes || totals_.entry_bytes > kMaxAtomicEntryBytes ||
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
  if (batch.shipped_items() > kMaxJudgedDocuments) return true;
  return batch.AnyDocument([&](std::string_view key, std::optional<bson::View> document) {
    const std::string id_key(key);
    if (any_match_will_do) return id_key == Choice()->first;
    return matches_.contains(id_key) || (!too_costly_ && MayMatch(document));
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

StatementResult Selection::StageIn(Draft& draft, Shipment* shipment) {
  if (matches_.empty()) return RunUnmatched(draft, action_);
  if (!multi_) {
    auto proposal = action_.Evaluate(Choice()->second.old, *draft.basis().rules);
    return proposal ? Stage(draft, std::move(*proposal)) : StatementResult{};  // As with $rand.
  }
  std::vector<Edit> edits;
  // Claims are judged against all of the edits.
  if (unshipped_ && totals_.claims == 0) {
    for (const std::string& id_key : *unshipped_)
      edits.push_back(*matches_.at(id_key).proposal.edit);
  } else {
    for (const auto& [id_key, match] : matches_) {
      if (match.proposal.edit) edits.push_back(*match.proposal.edit);
    }
  }
  draft.Stage(edits);
  if (shipped_weight_ != 0) {
    WithdrawStale(*shipment);
    draft.Conclude(*shipment);
  }
  return {.matched = std::ssize(matches_), .modified = totals_.modified};
}

bool Selection::ShipSome(Shipment& shipment) {
  if (!unshipped_) {
    unshipped_.emplace();
    for (const auto& [id_key, match] : matches_) {
      if (match.proposal.edit) unshipped_->insert(unshipped_->end(), id_key);
    }
  }
  auto next = unshipped_->upper_bound(shipped_through_);
  if (next == unshipped_->end()) {
    shipped_through_.clear();
    return false;
  }
  WithdrawStale(shipment);
  for (; next != unshipped_->end() && !shipment.Full(); next = unshipped_->erase(next)) {
    Edit& edit = *matches_.at(*next).proposal.edit;
    shipment.Add(edit);
    edit.shipped = true;
    shipped_weight_ += edit.weight();
    shipped_through_ = *next;
  }
  shipment.Send();
  return true;
}

void Selection::WithdrawStale(Shipment& shipment) {
  for (const std::string& id_key : std::exchange(stale_, {})) shipment.Withdraw(id_key);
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
