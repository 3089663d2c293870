#include "write/selection.h"

#include <algorithm>
#include <ranges>

#include "base/coding.h"
#include "base/on_ticks.h"
#include "base/pages.h"
#include "bson/fields.h"
#include "bson/key.h"
#include "expr/text_score.h"

namespace underway::write {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kFirstSortLimit = 8;
// Past this, edits go without their old fields.
constexpr size_t kMaxOldFieldsBytes = 32 << 20;
// The most documents of another's entry that are looked at while other writers wait, and that a
// short statement looks at rather than start again once the entry is applied.
constexpr size_t kMaxJudgedDocuments = 256;
constexpr size_t kMaxCaughtUpDocuments = 4096;
constexpr size_t kMaxRememberedChanges = 1 << 16;
constexpr size_t kRecordedWeight = 128 << 10;  // Of the changes that are recorded together.
constexpr size_t kPurgedWeight = 64 << 20;
// Other writers wait while the feed holds more work than this.
constexpr auto kLongestCatchUp = 50ms;
constexpr auto kPollInterval = 1ms;
// What a statement takes until it is applied, as measured. The largest leaves room in the budget.
constexpr size_t kHeldCopies = 3;
// An update logs its document, a description of the change, and perhaps the document before it.
constexpr size_t kEffectsPerDocument = 3;
constexpr size_t kHeldPerMatchBytes = 600;
constexpr size_t kMostHeldBytes = size_t{1} << 30;
constexpr size_t kHeldStepBytes = 1 << 20;

uint16_t ShortHash(std::string_view id_key) { return static_cast<uint16_t>(Checksum(id_key)); }

std::unique_ptr<const query::TextMatch> TextMatchOf(const Action& action, const Basis& basis) {
  if (!action.filter().has_text()) return nullptr;
  return std::make_unique<const query::TextMatch>(action.filter(),
                                                  basis.snapshot->catalog().Find(basis.ns));
}

}  // namespace

Selection::Selection(const Action& action, const Basis& basis, Services& services,
                     Operation& operation, Permit& permit, size_t most_documents)
    : action_(action),
      ns_(basis.ns),
      rules_(basis.rules),
      services_(services),
      operation_(operation),
      multi_(action.statement().multi),
      sorted_(!action.statement().sort.empty()),
      most_documents_(
          std::min<size_t>(multi_ ? most_documents : SIZE_MAX, services.options.atomic_documents)),
      permit_(permit),
      planned_at_(basis.snapshot),
      text_(TextMatchOf(action, basis)),
      checked_at_(basis.snapshot),
      feed_(services.sequencer, basis, [this](const Batch& batch) { return Disturbs(batch); }),
      following_(operation.deadline()) {
  following_.set_time(operation.known_time());
  if (sorted_) {
    const bson::Document order = expr::ResolveScoreOrder(action.statement().sort, text_ != nullptr);
    const bson::View sort = order;
    if (sort.front().name != "$natural" || sort.Count() != 1) {
      plan_sort_.emplace(sort, action.collator());
      feed_sort_.emplace(sort, action.collator());
    }
    plan_limit_ = kFirstSortLimit;
  }
  OpenPlan();
}

Selection::~Selection() {
  following_.Kill();
  follower_ = {};
  if (totals_.weight < kPurgedWeight) return;
  feed_.Close();
  matches_.clear();
  // The next may run on another thread, whose allocations would not reuse these pages.
  ReturnFreedPages();
}

void Selection::OpenPlan() {
  const Statement& statement = action_.statement();
  plan_ = query::Open(planned_at_, ns_,
                      {.filter = &action_.filter(),
                       .sort = statement.sort,
                       .hint = statement.hint,
                       .limit = plan_limit_,
                       .sort_options = {.spill_directory = services_.options.spill_directory},
                       .any_order = true,
                       .strict_hint = true,
                       .collator = action_.collator(),
                       .with_departed = true});
  plan_returned_ = 0;
}

bool Selection::Refresh(bool lock) {
  const auto update = [this] {
    CatchUp(operation_);
    Pull();
    return !too_large_;
  };
  StopFollowing();
  // A short statement would rather be told by the sequencer, and start again.
  while (update() && (lock ? !feed_.TryLock() : !operation_.is_inline() && feed_.HeldBack())) {
    if (operation_.is_inline()) throw HeldBack();
    operation_.Check();
    std::this_thread::sleep_for(kPollInterval);
  }
  if (lock) {
    runtime::Turn::Hurry();
    update();
  }
  ThrowReachedFailure();
  judging_.SetInline(true);
  return !too_large_;
}

void Selection::FollowInBackground() {
  if (follower_.joinable()) return;
  if (!listing_) listing_.emplace(services_.searches, planned_at_, [this] { operation_.Kill(); });
  follower_ = std::jthread([this](const std::stop_token& stop) {
    NameThread("write-follow");
    const Operation::Scope scope(following_);
    try {
      while (Sleep(stop, kPollInterval)) CatchUp(following_);
    } catch (...) {
      feed_.Close();
      const std::lock_guard lock(mutex_);
      follower_error_ = std::current_exception();
    }
  });
}

void Selection::StopFollowing() {
  follower_ = {};
  if (follower_error_) std::rethrow_exception(follower_error_);
}

// Goes from the newest entry back, so that a hot document is evaluated once.
void Selection::CatchUp(Operation& operation) {
  // Taken first, so that it shows no entry that is still to come.
  std::shared_ptr<const store::Snapshot> snapshot = services_.store.Current();
  const Batches batches = feed_.Take();
  if (batches.empty()) return;
  const auto began = Clock::now() - catch_up_time_;
  absl::flat_hash_set<std::string_view> seen;
  std::vector<Change> changes;
  size_t weight = 0;
  for (const auto& batch : std::views::reverse(batches)) {
    if (operation.is_inline() && batch->piece_item_count() > kMaxCaughtUpDocuments) {
      throw Wait{batch->position, "a large write is committing"};
    }
    const bool ended = batch->AnyDocument([&](std::string_view id_key, auto document) {
      ++caught_up_;
      if (!seen.insert(id_key).second) return false;
      const auto& match =
          changes.emplace_back(id_key, batch->position, Evaluate(document, feed_sort_)).match;
      if (multi_) gained_ += int{match.has_value()} - int{Matched(id_key)};
      weight += match && match->proposal.edit ? match->proposal.edit->weight() : Weight(0, 1);
      if (weight < kRecordedWeight) return false;
      weight = 0;
      return !RecordChanges(changes);
    });
    if (ended) return;
    catch_up_time_ = Clock::now() - began;
    if (catch_up_time_ > kLongestCatchUp) {
      feed_.SetCapacity(caught_up_ * kLongestCatchUp / catch_up_time_);
    }
  }
  if (RecordChanges(changes)) ForgetOldChanges(std::move(snapshot));
}

// False once the statement is too large.
bool Selection::RecordChanges(std::vector<Change>& changes) {
  const std::lock_guard lock(mutex_);
  for (Change& change : changes) {
    if (too_large_) break;
    const std::string id_key(change.id_key);
    if (multi_ || !plan_ended_) changed_[id_key] = {change.position, change.match.has_value()};
    Record(id_key, std::move(change.match));
  }
  changes.clear();
  return !too_large_;
}

// A newer snapshot can speak for them, so a long scan's memory does not grow with others' writes.
void Selection::ForgetOldChanges(std::shared_ptr<const store::Snapshot> snapshot) {
  const std::lock_guard lock(mutex_);
  if (changed_.size() < kMaxRememberedChanges + 2 * matches_.size()) return;
  checked_at_ = std::move(snapshot);
  absl::erase_if(changed_, [this](const auto& change) {
    return change.second.position <= checked_at_->position() && !matches_.contains(change.first);
  });
}

std::optional<bson::View> Selection::CheckedVersion(std::string_view id_key,
                                                    store::Record& record) const {
  const store::CollectionView* collection = checked_at_->FindCollection(rules_->collection().id);
  if (collection == nullptr || !collection->FindById(id_key, record)) return std::nullopt;
  return record.document();
}

// Whether the version before the change in hand counts, or will once the plan reaches it.
bool Selection::Matched(std::string_view id_key) const {
  const auto change = changed_.find(absl::string_view(id_key.data(), id_key.size()));
  if (change != changed_.end()) return change->second.matches;
  if (plan_ended_ && !MayBeMatch(id_key)) return false;
  store::Record record;
  const auto document = CheckedVersion(id_key, record);
  bool matched = false;
  // If the filter fails on it, the plan passes it by or fails too.
  if (document) StatementErrorOf([&] { matched = filter().Matches(*document); });
  return matched;
}

bool Selection::MayBeMatch(std::string_view id_key) const {
  return matches_.contains(absl::string_view(id_key.data(), id_key.size())) ||
         unedited_.contains(ShortHash(id_key));
}

std::optional<bson::View> Selection::NextPlanned() {
  while (!plan_ended_) {
    if (const auto document = plan_->Next(operation_)) {
      ++plan_returned_;
      return document;
    }
    if (plan_limit_ > 0 && plan_returned_ == plan_limit_) {
      plan_limit_ *= 8;
      OpenPlan();
    } else {
      plan_ended_ = true;
    }
  }
  return std::nullopt;
}

// The follower may undo what satisfied it, so that is asked again once the follower has stopped.
void Selection::Pull() {
  while (!plan_ended_ && !Satisfied()) {
    // A thread costs more than a short search.
    const OnTicks if_long([this, due = Clock::now() + kPollInterval] {
      if (Clock::now() >= due) FollowInBackground();
    });
    while (const auto document = NextPlanned()) {
      std::unique_lock lock(mutex_);
      ConsiderPlanned(*document);
      if (follower_error_ || Satisfied()) break;
      if (memory_.bytes() <= MemoryHold::kAssuredBytes) continue;
      lock.unlock();
      AwaitMemory();
    }
    StopFollowing();
  }
}

// It keeps what it has, so that others are refused meanwhile and it is not starved.
void Selection::AwaitMemory() {
  if (!MemoryHold::Overdrawn()) return;
  operation_.RequirePool();
  FollowInBackground();
  for (const Deadline give_up = Clock::now() + kLongestWait; MemoryHold::Overdrawn();) {
    operation_.Check();
    if (Clock::now() > give_up) {
      Fail(Code::kExceededMemoryLimit,
           "open cursors, transactions and other requests leave too little memory for so large a "
           "statement. It has changed nothing: send it again later, or split it");
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// A sorted statement needs the plan's best surviving document; an unsorted one, any match.
bool Selection::Satisfied() const {
  if (multi_) return too_large_;
  if (!sorted_) return !matches_.empty();
  return matches_.contains(planned_id_) && !changed_.contains(planned_id_);
}

void Selection::ConsiderPlanned(bson::View document) {
  planned_id_ = bson::Key(document.front().value);
  if (changed_.contains(planned_id_)) return;
  operation_.Tick();
  store::Record record;
  const bool moved_on = checked_at_ != planned_at_;
  const auto checked = moved_on ? CheckedVersion(planned_id_, record) : document;
  const bool same = !moved_on || (checked && checked->bytes() == document.bytes());
  Record(planned_id_, same ? EvaluateMatch(document, plan_sort_) : Evaluate(checked, plan_sort_));
}

std::optional<Selection::Match> Selection::Evaluate(std::optional<bson::View> document,
                                                    std::optional<query::SortKey>& sort) const {
  if (!document) return std::nullopt;
  Operation::Current()->Tick();
  try {
    if (!filter().Matches(*document)) return std::nullopt;
  } catch (const filter::Undecided& error) {
    if (multi_) throw;
    Match failed = EvaluateMatch(*document, sort);
    failed.proposal.result.error = error;
    return failed;
  }
  return EvaluateMatch(*document, sort);
}

Selection::Match Selection::EvaluateMatch(bson::View document,
                                          std::optional<query::SortKey>& sort) const {
  if (multi_) return {.proposal = action_.EvaluateMatch(document, *rules_)};
  return {.sort_key = sorted_ ? SortKeyOf(document, sort) : ""};
}

std::string Selection::SortKeyOf(bson::View document, std::optional<query::SortKey>& sort) const {
  std::string scored;
  if (text_ && expr::MayReadScore(action_.statement().sort)) {
    document = expr::AddScore(document, text_->Score(document), scored);
  }
  if (sort) return std::string(sort->Of(document));
  store::DocumentKey natural;
  natural.Assign(planned_at_->Find(ns_)->layout().live, document);
  return std::string(natural.bytes());
}

void Selection::Record(const std::string& id_key, std::optional<Match> match) {
  if (const auto known = matches_.find(id_key); known != matches_.end()) Forget(known);
  if (const auto known = failures_.extract(id_key)) failure_bytes_ -= known.mapped().bytes;
  if (!match) return;
  if (const std::optional<Error>& error = match->proposal.result.error; error && !multi_) {
    return KeepFailure(id_key, std::move(match->sort_key), *error);
  }
  if (std::optional<Edit>& edit = match->proposal.edit) {
    if (totals_.old_fields_bytes > kMaxOldFieldsBytes) edit->old_fields.reset();
    if (unsent_) unsent_->insert(id_key);
  } else if (multi_) {
    unedited_.insert(ShortHash(id_key));
    return;
  }
  totals_.Add(match->proposal, 1);
  matches_[id_key] = std::move(*match);
  const size_t held = totals_.effect_bytes * kHeldCopies + totals_.entry_bytes +
                      matches_.size() * kHeldPerMatchBytes;
  memory_.Set(std::min(held, kMostHeldBytes) / kHeldStepBytes * kHeldStepBytes);
  if (totals_.weight > kMaxSmallSelectionBytes && !permit_.TryTake()) throw NeedsPermit{};
  const bool past = totals_.stated_bytes > services_.options.atomic_bytes ||
                    totals_.effect_bytes > kEffectsPerDocument * services_.options.atomic_bytes ||
                    totals_.entry_bytes > kMaxAtomicEntryBytes || matches_.size() > most_documents_;
  if (!past || matches_.size() == 1) return;
  if (!multi_) Fail(Code::kExceededMemoryLimit, "too many documents began to match during a scan");
  too_large_ = true;
  feed_.Close();
}

void Selection::KeepFailure(const std::string& id_key, std::string sort_key, const Error& error) {
  const size_t bytes = sizeof(Failure) + id_key.size() + sort_key.size() +
                       std::string_view(error.what()).size() + error.details().size();
  if (failure_bytes_ + bytes > kMaxSmallSelectionBytes) throw Error(error);
  failure_bytes_ += bytes;
  failures_.emplace(id_key, Failure{std::move(sort_key), error, bytes});
}

// As in a plan, a failure past the chosen document does not count.
void Selection::ThrowReachedFailure() const {
  const auto first = std::ranges::min_element(failures_, [](const auto& a, const auto& b) {
    return a.second.sort_key < b.second.sort_key;
  });
  if (first == failures_.end()) return;
  if (matches_.empty() || first->second.sort_key < Choice()->second.sort_key) {
    throw Error(first->second.error);
  }
}

void Selection::Forget(Matches::iterator match) {
  const Proposal& proposal = match->second.proposal;
  totals_.Add(proposal, -1);
  if (proposal.edit && proposal.edit->sent) {
    sent_weight_ -= proposal.edit->weight();
    stale_.push_back(match->first);
  }
  if (unsent_) unsent_->erase(match->first);
  matches_.erase(match);
}

void Selection::Totals::Add(const Proposal& proposal, int64_t times) {
  const std::optional<Edit>& edit = proposal.edit;
  if (!edit) return;
  effect_bytes += times * edit->bytes();
  stated_bytes +=
      times * (edit->bytes() - (edit->kind == effect::Kind::kDelete ? 0 : edit->detail_bytes()));
  entry_bytes += times * edit->entry_bytes;
  old_fields_bytes += edit->old_fields ? times * edit->old_fields->bytes().size() : 0;
  weight += times * edit->weight();
  document_bytes += times * edit->document.bytes().size();
  detail_bytes += times * edit->detail_bytes();
  claims += times * edit->claims.size();
  modified += times * proposal.result.modified;
}

Footprint Selection::footprint(Verb verb) const {
  const uint64_t details = 2 * totals_.detail_bytes;
  const Footprint sum{
      3 * totals_.document_bytes + 2 * totals_.old_fields_bytes + totals_.entry_bytes + details,
      rules_->collection().keeps_images ? details : 0, verb != Verb::kDelete, matches_.size(),
      totals_.entry_bytes};
  return rules_->migrates() ? BesideMigration(sum) : sum;
}

Selection::Matches::const_iterator Selection::Choice() const {
  if (!sorted_) return matches_.begin();
  return std::min_element(matches_.begin(), matches_.end(), [](const auto& a, const auto& b) {
    return a.second.sort_key < b.second.sort_key;
  });
}

bool Selection::Disturbs(const Batch& batch) {
  const bool any_match_will_do = !multi_ && !sorted_ && !matches_.empty();
  if (batch.piece_item_count() > kMaxJudgedDocuments) return true;
  return batch.AnyDocument([&](std::string_view id_key, std::optional<bson::View> document) {
    if (any_match_will_do) return id_key == Choice()->first;
    return MayBeMatch(id_key) || MayMatch(document);
  });
}

// This runs with every other writer waiting, so it gets no more work than a network thread does.
bool Selection::MayMatch(std::optional<bson::View> document) {
  const Operation::Scope scope(judging_);
  try {
    return document && filter().Matches(*document);
  } catch (const TooLongForInline&) {
    return true;
  } catch (const Error&) {
    return true;  // Refresh meets it again, and makes it the statement's error.
  }
}

StatementResult Selection::StageIn(Draft& draft, PieceWriter* piece_writer) {
  int64_t matched = std::ssize(matches_);
  // With $rand, the count of a document that has changed meanwhile is a guess.
  if (!unedited_.empty()) matched = std::max(matched, plan_returned_ + gained_);
  if (matched == 0) return RunUnmatched(draft, action_);
  // If the choice is no longer the version that matched, the feed says so.
  const auto chosen = [](bson::View) { return true; };
  if (!multi_) return RunOn(draft, action_, Choice()->first, chosen).value_or(StatementResult{});
  std::vector<Edit> edits;
  // Claims are judged against all of the edits.
  if (unsent_ && totals_.claims == 0) {
    for (const std::string& id_key : *unsent_) edits.push_back(*matches_.at(id_key).proposal.edit);
  } else {
    for (const auto& [id_key, match] : matches_) edits.push_back(*match.proposal.edit);
  }
  draft.Stage(edits);
  if (sent_weight_ != 0) {
    WithdrawStale(*piece_writer);
    draft.Conclude(*piece_writer);
  }
  return {.matched = matched, .modified = totals_.modified};
}

bool Selection::SendSome(PieceWriter& piece_writer) {
  if (!unsent_) {
    unsent_.emplace();
    for (const auto& [id_key, match] : matches_) unsent_->insert(unsent_->end(), id_key);
  }
  auto next = unsent_->upper_bound(sent_through_);
  if (next == unsent_->end()) {
    sent_through_.clear();
    return false;
  }
  WithdrawStale(piece_writer);
  std::vector<Edit*> sent;
  for (; next != unsent_->end() && !piece_writer.Full(); next = unsent_->erase(next)) {
    Edit& edit = *matches_.at(*next).proposal.edit;
    if (edit.adds_long_key) services_.sequencer.long_keys().AwaitRoom(*planned_at_);
    piece_writer.Add(edit);
    edit.sent = true;
    sent.push_back(&edit);
    sent_weight_ += edit.weight();
    sent_through_ = *next;
  }
  piece_writer.Send();
  for (Edit* edit : sent) edit->DropDetails();
  return true;
}

void Selection::WithdrawStale(PieceWriter& piece_writer) {
  for (const std::string& id_key : std::exchange(stale_, {})) piece_writer.Withdraw(id_key);
}

}  // namespace underway::write
