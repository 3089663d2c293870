#include "write/draft.h"

#include <absl/container/fixed_array.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "bson/builder.h"
#include "bson/key.h"
#include "collation/collator.h"
#include "store/indexes/unique_keys.h"
#include "write/statements/piece_writer.h"
#include "write/transactions/events_ahead.h"

namespace underway::write {

using effect::Kind;

// Index entries take apply's memory, but none of the log, so more of them fit in a batch.
constexpr size_t kEntryDiscount = 16;
constexpr size_t kEntrySlackBytes = 1 << 10;  // For what the sequencer adds.

namespace {

Wait LacksIndex() { return {0, "this leader is still building a unique index"}; }

}  // namespace

Draft::Draft(Sequencer& sequencer, Term term, std::string_view ns, const Caller* caller)
    : sequencer_(sequencer), own_basis_(sequencer.Open(term, ns)), caller_(caller) {
  try {
    collection_ = basis_.snapshot->Find(ns);
  } catch (const Error&) {
    sequencer_.Close(basis_);  // No destructor runs.
    throw;
  }
}

Draft::Draft(Draft& lender, const Caller* caller)
    : sequencer_(lender.sequencer_),
      basis_(lender.basis_),
      caller_(caller),
      collection_(lender.collection_),
      record_(lender.record_) {}

void Draft::Renew() {
  CHECK(!borrows());
  Basis renewed = sequencer_.Open(basis_.term, basis_.ns);
  record_ = {};
  feed_.reset();
  sequencer_.Close(std::exchange(own_basis_, std::move(renewed)));
  collection_ = basis_.snapshot->Find(basis_.ns);
}

void Draft::Follow() {
  if (!feed_) feed_ = std::make_unique<Feed>(sequencer_, basis_, nullptr);
}

// Moves a sealed draft that follows to the newest snapshot, with the reads that still hold there.
// What takes long comes before the move, or it could be outrun again.
Verdict Draft::CatchUp() {
  if (!feed_) return Verdict::kAccepted;
  const Basis old = basis_;
  const Position since = old.snapshot->position();
  absl::flat_hash_map<std::string_view, Position> first_read;
  for (const Read& read : reads_) first_read.try_emplace(read.slot, read.position);
  const std::unique_ptr<Feed> feed = std::move(feed_);
  Renew();
  if (basis_.collection() != old.collection() || basis_.set_version != old.set_version ||
      (old.rules && &old.rules->collection() != &basis_.rules->collection())) {
    return Verdict::kRedefined;
  }
  for (const auto& batch : feed->Take()) {
    const auto stale = [&](std::string_view slot) {
      const auto read = first_read.find(slot);
      return read != first_read.end() && read->second < batch->position;
    };
    if (batch->AnySlot(stale)) return Verdict::kConflict;
  }
  const store::Snapshot& now = *basis_.snapshot;
  for (Read& read : reads_) {
    // A feed lacks the session records of other collections' entries, so those are compared.
    const auto key = SessionKeyOf(read.slot);
    const bool holds =
        key ? read.position == since && now.SessionRecord(*key) == old.snapshot->SessionRecord(*key)
            : read.position >= since;
    if (holds) read.position = std::max(read.position, now.position());
  }
  return Verdict::kAccepted;
}

void Draft::Prefetch(std::span<const std::string> id_keys,
                     std::span<const std::string> session_keys) const {
  using Views = absl::FixedArray<std::string_view>;
  for (const std::string& key : id_keys)
    sequencer_.Prefetch(DocumentSlot(basis_.collection(), key));
  for (const std::string& key : session_keys) sequencer_.Prefetch(SessionSlot(key));
  basis_.snapshot->PrefetchSessionRecords(Views(session_keys.begin(), session_keys.end()));
  // In the other format, a document's key is not known until its _id has been looked up.
  if (collection_->format().version == 1)
    collection_->Prefetch(Views(id_keys.begin(), id_keys.end()));
}

Latest Draft::Lookup(std::string slot) {
  Latest latest = sequencer_.Find(basis_, slot);
  reads_.push_back(
      {std::move(slot), latest.batch ? latest.batch->position : basis_.snapshot->position()});
  return latest;
}

Edit* Draft::FindEdit(std::string_view id_key) {
  if (edits_.empty()) return nullptr;
  if (edits_.front().id_key == id_key) return &edits_.front();
  const auto found = edited_.find(absl::string_view(id_key.data(), id_key.size()));
  return found != edited_.end() ? &edits_[found->second] : nullptr;
}

std::optional<bson::View> Draft::Get(std::string_view id_key) {
  if (collection_ == nullptr) return std::nullopt;
  if (const Edit* own = FindEdit(id_key)) {
    return own->kind == Kind::kDelete ? std::nullopt : std::optional(own->document.view());
  }
  latest_ = Lookup(DocumentSlot(collection_->definition().id, id_key));
  if (latest_.batch) {
    return latest_.value.empty() ? std::nullopt : std::optional(bson::View(latest_.value));
  }
  return collection_->FindById(id_key, record_) ? std::optional(record_.document()) : std::nullopt;
}

std::optional<std::string> Draft::GetSession(std::string_view key) {
  const Latest latest = Lookup(SessionSlot(key));
  if (!latest.batch) return basis_.snapshot->SessionRecord(key);
  return latest.value.empty() ? std::nullopt : std::optional<std::string>(latest.value);
}

bool Draft::FindsIdsBy(const collation::Collator* collator) const {
  const Rule* rule = collection_ != nullptr ? basis_.rules->IdRule() : nullptr;
  return rule != nullptr && rule->generator.collator() == collator && HasComplete(*rule->index);
}

// A rival that adds an equal _id claims its key, and so conflicts with what Holder reads.
std::optional<std::string> Draft::FindId(bson::Value id) {
  if (std::string as_spelt = bson::Key(id); Get(as_spelt)) return as_spelt;
  const Rule* rule = basis_.rules->IdRule();
  return FindHolder({rule, collation::Key(id, rule->generator.collator())});
}

std::optional<std::string> Draft::FindHolder(const Claim& claim) {
  const Claim* const asked = &claim;
  return Holder(claim, "", {}, Borrow({&asked, 1}));
}

void Draft::Stage(std::span<Edit> edits) {
  for (const Edit& edit : edits) {
    if (edit.adds_long_key) sequencer_.long_keys().AwaitRoom(*basis_.snapshot);
    if (edit.kind == Kind::kInsert && Get(edit.id_key)) {
      FailDuplicateId(basis_.ns, edit.document);
    }
  }
  if (std::ranges::any_of(edits, [](const Edit& edit) { return !edit.claims.empty(); })) {
    CheckUnique(edits);
  }
  for (Edit& edit : edits) Merge(std::move(edit));
}

// Judges the state after all the edits, so their order does not matter.
void Draft::CheckUnique(std::span<const Edit> edits) {
  Incoming incoming;
  absl::InlinedVector<const Claim*, 4> claims;
  for (const Edit& edit : edits) {
    for (const Claim& claim : edit.claims) claims.push_back(&claim);
    incoming[edit.id_key] =
        edit.kind == Kind::kDelete ? std::nullopt : std::optional(edit.document.view());
  }
  const IndexLenders::Answers lent = Borrow(claims);
  absl::flat_hash_set<std::pair<const Rule*, std::string_view>> claimed;
  for (const Edit& edit : edits) {
    for (const Claim& claim : edit.claims) {
      if (claimed.emplace(claim.rule, claim.key).second &&
          !Holder(claim, edit.id_key, incoming, lent))
        continue;
      const catalog::IndexSpec& spec = claim.rule->index->spec;
      FailDuplicate(basis_.ns, spec.name, spec.key,
                    claim.rule->generator.KeyValues(edit.document, claim.key));
    }
  }
}

IndexLenders::Answers Draft::Borrow(std::span<const Claim* const> claims) {
  std::optional<IndexLenders::Answers> lent = sequencer_.lenders().Ask(*collection_, claims);
  if (!lent) throw LacksIndex();
  return std::move(*lent);
}

// Whoever has the key now either had it in the snapshot or was the last to claim it since. Each
// such document is looked at afresh, so giving a key up needs no record.
std::optional<std::string> Draft::Holder(const Claim& claim, std::string_view claimant,
                                         const Incoming& incoming,
                                         const IndexLenders::Answers& lent) {
  const auto holds = [&](std::string_view id_key) {
    if (id_key == claimant) return false;
    const auto changing = incoming.find(id_key);
    const auto document = changing != incoming.end() ? changing->second : Get(id_key);
    return document && claim.rule->Holds(*document, claim.key);
  };

  std::string slot = ClaimSlot(claim.rule->index->id, claim.key);
  if (const auto own = claims_.find(slot); own != claims_.end() && holds(own->second))
    return own->second;
  if (const Latest last = Lookup(std::move(slot)); last.batch && holds(last.value))
    return std::string(last.value);
  if (const store::IndexView* index = collection_->CompleteIndex(claim.rule->index->id)) {
    return StoredHolder(claim, *index, claimant.empty(), holds);
  }
  const auto& [id_keys, has_more] = lent.at(&claim);
  if (const auto found = std::ranges::find_if(id_keys, holds); found != id_keys.end())
    return *found;
  if (has_more) throw LacksIndex();
  return std::nullopt;
}

std::optional<std::string> Draft::StoredHolder(
    const Claim& claim, const store::IndexView& index, bool is_lookup,
    absl::FunctionRef<bool(std::string_view)> holds) const {
  if (!is_lookup || !store::CanFindByUniqueKey(*collection_, index)) {
    return FirstHolder(*collection_, index, claim.key, holds);
  }
  store::Record record;
  std::string doc_key;
  if (!store::MayHoldKey(*basis_.snapshot, index, claim.key) ||
      !store::FindByUniqueKey(*collection_, index, claim.key, record, doc_key))
    return std::nullopt;
  std::string id_key = bson::Key(record.document().front().value);
  return holds(id_key) ? std::optional(std::move(id_key)) : std::nullopt;
}

void Draft::Merge(Edit&& edit) {
  for (const Claim& claim : edit.claims) {
    claims_[ClaimSlot(claim.rule->index->id, claim.key)] = edit.id_key;
  }
  if (edit.sent) return;
  if (basis_.set_version < kSetVersion9) edit.as_overlay.reset();
  if (edit.order == 0) edit.order = static_cast<uint32_t>(edits_.size() + superseded_.size() + 1);
  bytes_ += std::max<size_t>({edit.bytes(), edit.old_bytes, edit.entry_bytes / kEntryDiscount});
  entry_bytes_ += edit.entry_bytes;
  Edit* const earlier = FindEdit(edit.id_key);
  staged_.push_back(earlier != nullptr ? earlier - edits_.data() : edits_.size());
  if (earlier == nullptr) {
    if (!edits_.empty()) edited_.emplace(edit.id_key, edits_.size());
    edits_.push_back(std::move(edit));
    return;
  }
  // A request has one verb, so only an update can meet a document twice.
  CHECK(edit.kind == Kind::kUpdate);
  Edit& both = *earlier;
  StageSuperseded(Superseded(both.document, both.details, both.order));
  both.order = edit.order;
  both.document = std::move(edit.document);
  both.as_overlay.reset();
  both.details = std::move(edit.details);
}

void Draft::StageSuperseded(Edit edit) { superseded_.push_back(std::move(edit)); }

std::vector<const Edit*> Draft::EditsInOrder() const {
  std::vector<const Edit*> all;
  all.reserve(superseded_.size() + edits_.size());
  for (const Edit& edit : superseded_) all.push_back(&edit);
  for (const Edit& edit : edits_) all.push_back(&edit);
  std::ranges::sort(all, {}, &Edit::order);
  return all;
}

void Draft::StageSession(std::string key, std::string value) {
  sessions_.emplace_back(std::move(key), std::move(value));
}

size_t Draft::LoggedBytes() const {
  size_t bytes = 0;
  for (const Edit& edit : edits_) bytes += edit.bytes() - edit.spared_bytes();
  for (const Edit& edit : superseded_) bytes += edit.bytes();
  for (const auto& [key, value] : sessions_) bytes += value.size();
  return bytes;
}

size_t Draft::OverlaidBytes() const {
  size_t bytes = 0;
  for (const Edit& edit : edits_) bytes += edit.spared_bytes() == 0 ? 0 : edit.bytes();
  return bytes;
}

Footprint Draft::footprint(bool in_pieces) const {
  if (edits_.empty() || piece_writer_ != nullptr) return {};
  const uint64_t times = in_pieces ? 2 : 1;
  Footprint sum{.bytes = times * LoggedBytes(), .documents = edits_.size()};
  for (const Edit& edit : edits_) {
    sum.entry_bytes += edit.entry_bytes;
    sum += {edit.document.bytes().size() + edit.entry_bytes,
            basis_.rules->collection().keeps_images ? times * edit.details.size() : 0,
            edit.kind != Kind::kDelete};
  }
  for (const auto& [key, value] : sessions_) sum += {value.size(), (times + 1) * value.size()};
  return basis_.rules->migrates() ? BesideMigration(sum) : sum;
}

void Draft::SendAhead(PieceWriter& piece_writer) {
  for (const Edit* edit : EditsInOrder()) piece_writer.Add(*edit);
  for (const auto& [key, value] : sessions_) piece_writer.AddSession(key, value);
  piece_writer.Send();
  edits_.clear();
  superseded_.clear();
  sessions_.clear();
  Conclude(piece_writer);
}

// Borrows the edits.
effect::Writes Draft::Describe() const {
  effect::Writes writes;
  writes.writes.reserve(edits_.size());
  DescribeIn(writes);
  return writes;
}

void Draft::DescribeIn(effect::Writes& writes) const {
  if (!edits_.empty()) writes.collection = collection_->definition().id;
  writes.ns = basis_.ns;
  if (superseded_.empty()) {
    for (const Edit& edit : edits_) writes.writes.push_back(edit.AsWrite());
  } else {
    for (const Edit* edit : EditsInOrder()) writes.writes.push_back(edit->AsWrite());
  }
  for (const auto& [key, value] : sessions_) writes.sessions.push_back({key, value});
}

// One part for each run of writes to a collection.
std::vector<effect::Writes> Draft::DescribeInOrder(const std::deque<Draft>& drafts) {
  std::vector<effect::Writes> parts(1);
  std::vector<std::pair<const Edit*, const Basis*>> edits;
  for (const Draft& draft : drafts) {
    for (const auto& [key, value] : draft.sessions_) parts[0].sessions.push_back({key, value});
    for (const Edit* edit : draft.EditsInOrder()) edits.emplace_back(edit, &draft.basis_);
  }
  std::ranges::sort(edits, {}, [](const auto& each) { return each.first->order; });
  for (const auto& [edit, basis] : edits) {
    if (parts.back().collection != basis->collection()) {
      parts.push_back({.collection = basis->collection(), .ns = basis->ns});
    }
    parts.back().writes.push_back(edit->AsWrite());
  }
  return parts;
}

void Draft::MoveInto(Batch& batch) {
  if (!edits_.empty()) batch.collection = collection_->definition().id;
  batch.bytes += LoggedBytes() + OverlaidBytes();
  batch.items.reserve(edits_.size() + claims_.size() + sessions_.size());
  for (Edit& edit : edits_) {
    batch.items.push_back({DocumentSlot(batch.collection, edit.id_key),
                           edit.kind == Kind::kDelete ? "" : std::move(edit.document).Release()});
  }
  for (auto& [slot, id_key] : claims_) batch.items.push_back({slot, std::move(id_key)});
  for (auto& [key, value] : sessions_) batch.items.push_back({SessionSlot(key), std::move(value)});
  batch.bytes += batch.items.size() * kItemOverheadBytes;
}

Submission Draft::Seal() {
  effect::Writes writes = Describe();
  auto batch = std::make_shared<Batch>();
  if (piece_writer_ != nullptr) piece_writer_->Conclude(writes, *batch);
  std::string payload = effect::Encode({.body = std::move(writes)});
  MoveInto(*batch);
  return {.payload = std::move(payload), .batch = std::move(batch)};
}

Sequenced Draft::SubmitTogether(std::deque<Draft>& drafts, std::string_view session,
                                int64_t txn_number, const EventsAhead& events) {
  effect::Transaction transaction{DescribeInOrder(drafts),
                                  session,
                                  txn_number,
                                  events.positions(),
                                  {events.namespaces().begin(), events.namespaces().end()}};
  effect::Entry entry{.body = std::move(transaction)};
  std::string payload = effect::Encode(entry);
  // Old fields only save apply a read, and the limits of a transaction bound all the rest.
  if (payload.size() > replica::kMaxPayloadBytes - kEntrySlackBytes) {
    for (effect::Writes& part : std::get<effect::Transaction>(entry.body).parts) {
      for (effect::Write& write : part.writes) write.old_fields.reset();
    }
    payload = effect::Encode(entry);
  }
  // The tail keeps an entry's items alive through any one of its batches.
  const auto batches = std::make_shared<std::vector<Batch>>(drafts.size());
  std::vector<Sequencer::Part> parts;
  for (Draft& draft : drafts) {
    Batch& batch = (*batches)[parts.size()];
    draft.MoveInto(batch);
    if (const Verdict verdict = draft.CatchUp(); verdict != Verdict::kAccepted) return {verdict};
    parts.push_back({&draft.basis_,
                     {.reads = draft.reads_, .batch = {batches, &batch}, .caller = draft.caller_}});
  }
  parts.front().submission.payload = std::move(payload);
  return drafts.front().sequencer_.Submit(parts);
}

Sequenced Draft::Submit(const Feed* feed) {
  Submission submission = has_effects() ? Seal() : Submission{};
  Sequenced sequenced{CatchUp()};
  submission.reads = reads_;
  submission.feed = feed;
  submission.caller = caller_;
  if (sequenced.verdict == Verdict::kAccepted) {
    sequenced = sequencer_.Submit(basis_, std::move(submission));
  }
  PieceWriter* const piece_writer = std::exchange(piece_writer_, nullptr);
  if (piece_writer != nullptr && sequenced.verdict == Verdict::kAccepted)
    piece_writer->Committed(sequenced.position);
  reads_.clear();
  staged_.clear();
  edits_.clear();
  superseded_.clear();
  edited_.clear();
  claims_.clear();
  sessions_.clear();
  bytes_ = entry_bytes_ = 0;
  return sequenced;
}

// A draft reads each slot that it writes, so those that read nothing in common are independent.
Position Draft::SubmitBorrowers(std::span<Draft*> drafts) {
  absl::flat_hash_map<std::string_view, const Draft*> readers;
  if (drafts.size() > 1) {
    readers.reserve(2 * drafts.size());
    for (Draft*& draft : drafts) {
      const auto is_first = [&](const Read& read) {
        return readers.try_emplace(read.slot, draft).first->second == draft;
      };
      if (!std::ranges::all_of(draft->reads_, is_first)) draft = nullptr;
    }
  }
  const auto encode = [&] {
    effect::Writes writes;
    writes.writes.reserve(drafts.size());
    writes.sessions.reserve(drafts.size());
    for (const Draft* draft : drafts) {
      if (draft != nullptr) draft->DescribeIn(writes);
    }
    return effect::Encode({.body = std::move(writes)});
  };
  // Usually all pass, so the entry is made before the lock is taken.
  Submission entry{.payload = encode(), .batch = std::make_shared<Batch>()};
  entry.batch->items.reserve(2 * drafts.size());
  const auto position = sequencer_.SubmitPassing(basis_, [&](Sequencer::Test passes) {
    bool all = true;
    for (Draft*& draft : drafts) {
      if (draft == nullptr || passes(draft->reads_, draft->caller_)) continue;
      draft = nullptr;
      all = false;
    }
    if (!all) entry.payload = encode();
    for (Draft* draft : drafts) {
      if (draft != nullptr) draft->MoveInto(*entry.batch);
    }
    return entry.batch->items.empty() ? Submission{} : std::move(entry);
  });
  if (!position) std::ranges::fill(drafts, nullptr);
  return position.value_or(Position(0));
}

}  // namespace underway::write
