#include "mirror/definer.h"

#include <algorithm>

#include "mirror/late_changes.h"
#include "mirror/users.h"

namespace underway::mirror {
namespace {

// Views and users change with no event.
constexpr auto kListingInterval = std::chrono::seconds(2);

}  // namespace

// The result of a $out is copied as it grows, so that its rename leaves little to do. The pause
// fails that $out. One firm's block does not, and such a move follows no rename, so it waits.
Listing Definer::ListOriginals(bool in_pause) {
  LeadersTerm term(source_);
  Listing originals = List(source_, control_.SourceScope());
  if (originals != committed_) term.Confirm();
  committed_ = originals;
  if (in_pause) source_.CheckNothingUndone();
  if (!control_.scope.where.empty()) {
    awaits_output_ = EraseUnfinishedOutputs(originals);
  } else if (in_pause) {
    EraseUnfinishedOutputs(originals);
  }
  return originals;
}

// What an earlier process had asked MongoDB to create may still appear, even if no record says so:
// release 0.6.0 kept none.
std::set<std::string> Definer::NamesInDoubt() {
  if (target_.set().is_underway) return {};
  std::set<std::string> names = contents_.names;
  for (const auto& [ns, copy] : List(target_, control_.scope)) names.erase(ns);
  return names;
}

bool Definer::RulesOutLateChanges() {
  const LateChanges late = SweepLateChanges(target_);
  late_change_ = late.pending;
  if (late.ended) {
    Invalidate();
    indexer_.Invalidate();
  }
  return !late.ended && !late.pending;
}

// Once other firms have written to a collection that the move has made, it can gain no TTL index.
// A failure is the indexer's to report.
void Definer::AddExpiry(const std::vector<Pair>& pairs) {
  for (const Pair& pair : pairs) {
    if (pair.shared || pair.found || copier_.collections().contains(pair.source_uuid)) continue;
    try {
      MatchIndexes(
          source_, target_, Namespace::Parse(pair.ns), pair.target_uuid,
          {.only_add = true, .only_expiry = true, .expirable = control_.scope.WhereIn(pair.ns)});
    } catch (const Error& error) {
      if (client::MayRetry(error) || error.code() == Code::kInterrupted) throw;
    }
  }
}

void Definer::Match(bool in_pause) {
  const Clock::time_point began = Clock::now();
  if (!in_pause) target_.CheckNothingUndone();  // A force breaks no connection.
  if (!in_doubt_) in_doubt_ = NamesInDoubt();
  if (!in_pause) RulesOutLateChanges();
  const auto save = [this] { SaveContents(); };
  const auto on_move = [this](const std::string& ns) {
    indexer_.NoteMove(ns);
    may_have_strays_ |= indexer_.running();
  };
  const auto on_adopt = [this](const std::string& ns, const Listed& copy) {
    if (control_.returns) return;
    Adopted adopted{ns, copy.options};
    if (!copy.is_view)
      adopted.indexes = ListIndexes(target_, Namespace::Parse(ns), Finished::kOnTheLeader);
    SaveOwnRecord(target_, control_, adopted, ns);
  };
  const Listing originals = ListOriginals(in_pause);
  const Matched matched = MatchCollections(originals, target_, control_, copier_.Pairs(),
                                           contents_.names, {on_move, save, on_adopt});
  postponed_ = matched.postponed;
  if (!control_.scope.where.empty()) AddExpiry(matched.pairs);
  copier_.SetPairs(matched.pairs);
  may_have_strays_ &= indexer_.running();
  const auto is_free = [&](const std::string& ns) {
    return !may_have_strays_ && !late_change_ && !in_pause && !originals.contains(ns) &&
           !in_doubt_->contains(ns);
  };
  if (std::erase_if(contents_.names, is_free) != 0 ||
      !std::ranges::equal(contents_.pairs, copier_.Pairs(), {}, &Pair::target_uuid,
                          &Pair::target_uuid)) {
    SaveContents();
  }
  if (users_ && control_.scope.where.empty()) {
    for (const std::string& id : MatchUsers(source_, target_, control_, contents_, save)) {
      display_.say(fmt::format("The user {} was changed in the target, and stays as it is.", id));
    }
  }
  match_at_ =
      Clock::now() + std::max<Clock::duration>(kListingInterval, 10 * (Clock::now() - began));
}

void Definer::SavePairs() {
  if (contents_.pairs != copier_.Pairs()) SaveContents();
}

void Definer::SaveContents() {
  Contents next = contents_;
  next.pairs = copier_.Pairs();
  SaveOwnRecord(target_, control_, next);
  contents_.pairs = std::move(next.pairs);
}

}  // namespace underway::mirror
