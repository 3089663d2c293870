#include "write/transactions/transaction.h"

#include <algorithm>
#include <array>
#include <deque>

#include "bson/builder.h"
#include "bson/key.h"
#include "query/find.h"
#include "write/selection.h"
#include "write/services.h"
#include "write/sessions/sessions.h"

namespace underway::write {
namespace {

using Version = std::optional<bson::View>;

// Of versions in the branch that later ones have replaced. With more, it is made again.
constexpr size_t kMaxReplacedBytes = size_t{32} << 20;
// No catalog reaches it. Only a transaction that cannot commit uses such ids.
constexpr catalog::CollectionId kFirstUnusedId = catalog::CollectionId{1} << 62;

Version ViewOf(const std::optional<bson::Document>& document) {
  return document ? Version(document->view()) : std::nullopt;
}

bool Same(Version a, Version b) { return a && b ? a->bytes() == b->bytes() : !a && !b; }

Version Fetch(const store::CollectionView* collection, std::string_view id_key,
              store::Record& record) {
  return collection != nullptr && collection->FindById(id_key, record) ? Version(record.document())
                                                                       : std::nullopt;
}

[[noreturn]] void FailConflict(std::string_view why) {
  Fail(Code::kWriteConflict, "write conflict: {}. Run the transaction again", why);
}

// Its statements were authorized by the collection's name and judged by its validator, and noted
// images only if it kept them.
void CheckSameTerms(const catalog::Collection& then, const catalog::Collection& now) {
  if (&then == &now) return;
  if (then.ns != now.ns) FailConflict("a collection was renamed");
  if (then.validation != now.validation) FailConflict("a collection's validator was changed");
  if (!then.keeps_images && now.keeps_images) FailConflict("a collection has begun to keep images");
}

[[noreturn]] void FailTooLarge() {
  Fail(
      Code::kTransactionTooLarge,
      "a transaction may change {} documents, of {} MiB, and write {} MiB with their index entries",
      Transaction::kMaxDocuments, Transaction::kMaxBytes >> 20,
      Transaction::kMaxWrittenBytes >> 20);
}

void WriteTo(store::Branch& branch, catalog::CollectionId id, const auto& documents) {
  std::vector<store::Branch::Change> changes;
  for (const auto& [id_key, versions] : documents) {
    if (!versions.before && !versions.after) continue;
    changes.push_back({id_key, ViewOf(versions.before), ViewOf(versions.after)});
  }
  branch.Write(id, changes);
}

}  // namespace

void Transaction::Size::Add(const Versions& versions, int64_t times) {
  old_bytes += versions.before ? times * versions.before->bytes().size() : 0;
  new_bytes += versions.after ? times * versions.after->bytes().size() : 0;
  written_bytes += times * versions.written_bytes;
  documents += times;
  const Version either = versions.before ? ViewOf(versions.before) : ViewOf(versions.after);
  key_bytes += either ? times * either->front().value.bytes().size() : 0;
  if (std::max(old_bytes, new_bytes) > kMaxBytes || written_bytes > kMaxWrittenBytes ||
      documents > kMaxDocuments) {
    FailTooLarge();
  }
}

Transaction::Transaction(Services& services, Term term)
    : services_(services), term_(term), snapshot_(services.store.Current()) {}

std::shared_ptr<const store::Snapshot> Transaction::Read() {
  movable_ = false;
  return branch().view();
}

store::Branch& Transaction::branch() {
  if (branch_) return *branch_;
  store::Branch made(snapshot_);
  for (const auto& [id, newer] : newer_) made.AddCollection(*newer, id);
  for (const auto& [id, documents] : writes_) WriteTo(made, id, documents);
  branch_bytes_ = size_.written_bytes;
  return branch_.emplace(std::move(made));
}

const catalog::Collection& Transaction::DefinitionOf(catalog::CollectionId id) const {
  return (newer_.contains(id) ? newer_.at(id).get() : snapshot_->FindCollection(id))->definition();
}

// Null if there is none, which `create` rules out.
const store::CollectionView* Transaction::Find(std::string_view ns, bool create) {
  const store::CollectionView* collection = branch().view()->Find(ns);
  if (collection == nullptr) snapshot_->catalog().RefuseView(ns);
  if (collection != nullptr || !create) return collection;
  std::shared_ptr<const store::Snapshot> current = services_.store.Current();
  current->catalog().RefuseView(ns);
  const store::CollectionView* made = current->Find(ns);
  if (made == nullptr) throw MissingCollection{};
  catalog::CollectionId id = made->definition().id;
  if (branch_->view()->FindCollection(id) != nullptr) {
    if (!doomed()) FailConflict("a collection was renamed");
    // The snapshot has nothing under the new name, and the client may have no right to the old.
    id = kFirstUnusedId + newer_.size();
  }
  branch_->AddCollection(*made, id);
  newer_[id] = {std::move(current), made};
  return branch_->view()->Find(ns);
}

const collation::Collator* Transaction::DefaultCollator(std::string_view ns) {
  if (const auto* collection = branch().view()->Find(ns)) return collection->definition().collator;
  const std::shared_ptr<const store::Snapshot> current = services_.store.Current();
  const catalog::Collection* newer = current->catalog().Find(ns);
  return newer != nullptr ? newer->collator : nullptr;
}

StatementResult Transaction::Run(std::string_view ns, const Action& action, Operation& operation,
                                 Lock lock) {
  if (detail_bytes_ > kMaxDetailBytes) LogEventsAhead(operation);
  if (branch_bytes_ > size_.written_bytes + kMaxReplacedBytes) {
    operation.RequirePool();
    branch_.reset();
  }
  for (;;) {
    const store::CollectionView* collection = Find(ns, action.Creates());
    if (collection == nullptr) {
      action.CheckBlocks(nullptr, snapshot_->catalog(), ns);
      movable_ = false;
      return {};
    }
    const catalog::CollectionId id = collection->definition().id;
    // Rules are cached by the definition, so they must have the write blocks that go with that.
    const bool is_newer = id < kFirstUnusedId && newer_.contains(id);
    const auto rules = services_.sequencer.RulesFor(
        (is_newer ? newer_.at(id).get() : collection)->snapshot().catalog(), ns);
    action.CheckBlocks(rules.get(), snapshot_->catalog(), ns);
    Effects effects = Evaluate(ns, action, *rules, operation);
    if (!doomed()) {
      for (const auto& [id_key, versions] : effects.documents) lock(DocumentSlot(id, id_key));
      if (auto current = services_.store.Current(); !IsCurrent(*current, id, effects.documents)) {
        MoveTo(std::move(current));
        continue;
      }
    }
    // Such a reply depends on one document, which must still be the same if the snapshot moves.
    const bool names_its_write = !action.NeedsPlan() && !effects.documents.empty();
    Keep(id, effects);
    movable_ = movable_ && names_its_write;
    return std::move(effects.result);
  }
}

Transaction::Effects Transaction::Evaluate(std::string_view ns, const Action& action,
                                           const Rules& rules, Operation& operation) {
  const std::shared_ptr<const store::Snapshot>& view = branch().view();
  Effects effects;
  Size size;
  const auto add = [&](Version before, Proposal proposal) {
    proposal.result.matched += effects.result.matched;
    proposal.result.modified += effects.result.modified;
    effects.result = std::move(proposal.result);
    if (!proposal.edit) return;
    Edit& edit = *proposal.edit;
    for (Claim& claim : edit.claims) effects.claims.emplace_back(edit.id_key, std::move(claim));
    Versions& versions = effects.documents[edit.id_key];
    versions.details = std::exchange(edit.details, {});
    versions.written_bytes = edit.bytes() + edit.entry_bytes;
    if (before) versions.before.emplace(*before);
    if (edit.kind != effect::Kind::kDelete) versions.after = std::move(edit.document);
    size.Add(versions, 1);
  };
  const auto consider = [&](Version document) {
    if (!document) return;
    operation.Tick(1 + std::ssize(document->bytes()) / 1024);
    if (action.NeedsPlan()) return add(document, action.EvaluateMatch(*document, rules));
    if (auto proposal = action.Evaluate(*document, rules)) add(document, std::move(*proposal));
  };

  store::Record record;
  if (action.NeedsPlan()) {
    const Statement& statement = action.statement();
    const auto plan = query::Open(view, ns,
                                  {.filter = &action.filter(),
                                   .sort = statement.sort,
                                   .hint = statement.hint,
                                   .limit = statement.multi ? 0 : 1,
                                   .any_order = true,
                                   .strict_hint = true,
                                   .collator = action.collator(),
                                   .with_departed = true});
    while (const auto document = plan->Next(operation)) consider(document);
  } else if (action.id_key()) {
    consider(Fetch(view->Find(ns), *action.id_key(), record));
  }
  if (effects.result.matched == 0 && action.Creates()) {
    Proposal proposal = action.Create(rules);
    if (Fetch(view->Find(ns), proposal.edit->id_key, record)) {
      FailDuplicateId(ns, proposal.edit->document);
    }
    add(std::nullopt, std::move(proposal));
  }
  return effects;
}

// Whether `current` still holds the versions that the snapshot does. Own writes are passed over.
bool Transaction::IsCurrent(const store::Snapshot& current, catalog::CollectionId id,
                            const Documents& documents) const {
  if (&current == snapshot_.get()) return true;
  const store::CollectionView* collection = current.FindCollection(id);
  if (collection == nullptr) FailConflict("a collection was dropped");
  CheckSameTerms(DefinitionOf(id), collection->definition());
  const auto own = writes_.find(id);
  const bool passes_own = own != writes_.end() && &own->second != &documents;
  store::Record record;
  return std::ranges::all_of(documents, [&](const auto& item) {
    if (passes_own && own->second.contains(item.first)) return true;
    // No snapshot that it could move to has a write that is not applied. The commit finds that.
    const Position written = WrittenSince(id, item.first);
    return (written == 0 || written > current.position()) &&
           Same(Fetch(collection, item.first, record), ViewOf(item.second.before));
  });
}

// The position of another's last write to the document, or 0 if the snapshot has that.
Position Transaction::WrittenSince(catalog::CollectionId id, std::string_view id_key) const {
  return services_.sequencer.history().WrittenAfter(DocumentSlot(id, id_key),
                                                    snapshot_->position());
}

void Transaction::MoveTo(std::shared_ptr<const store::Snapshot> snapshot) {
  const auto unchanged = [&](const auto& item) {
    return IsCurrent(*snapshot, item.first, item.second);
  };
  if (!movable_ || !std::ranges::all_of(writes_, unchanged)) {
    FailConflict("another write has changed a document since the transaction began");
  }
  snapshot_ = std::move(snapshot);
  newer_.clear();
  branch_.reset();
}

// What no member can say now is left to the commit.
IndexLenders::Answers Transaction::Borrow(catalog::CollectionId id, const Effects& effects) {
  std::vector<const Claim*> lacking;
  for (const auto& [id_key, claim] : effects.claims) {
    if (branch().view()->FindCollection(id)->CompleteIndex(claim.rule->index->id) == nullptr) {
      lacking.push_back(&claim);
    }
  }
  if (lacking.empty()) return {};
  const std::shared_ptr<const store::Snapshot> current = services_.store.Current();
  const store::CollectionView* collection = current->FindCollection(id);
  if (collection == nullptr) return {};
  return services_.sequencer.lenders().Ask(*collection, lacking).value_or(IndexLenders::Answers());
}

// Whether another document of the branch has the key.
bool Transaction::HasRival(const store::CollectionView& collection, const std::string& id_key,
                           const Claim& claim, const IndexLenders::Answers& lent) {
  if (const store::IndexView* index = collection.CompleteIndex(claim.rule->index->id)) {
    int holders = 0;
    for (auto cursor = collection.ScanIndex(*index, store::KeyRange::Within(claim.key));
         cursor.Valid(); cursor.Next()) {
      if (++holders > 1) return true;
    }
    return false;
  }
  store::Record record;
  const auto holds = [&](const std::string& other) {
    const Version document = other != id_key ? Fetch(&collection, other, record) : std::nullopt;
    return document && claim.rule->Holds(*document, claim.key);
  };
  std::string& last = unindexed_claims_[ClaimSlot(claim.rule->index->id, claim.key)];
  if (!last.empty() && holds(last)) return true;
  last = id_key;
  return lent.contains(&claim) && std::ranges::any_of(lent.at(&claim).id_keys, holds);
}

void Transaction::Keep(catalog::CollectionId id, Effects& effects) {
  if (effects.documents.empty()) return;
  const IndexLenders::Answers lent = Borrow(id, effects);
  // Until the end, a throw leaves no branch, and so no part of the statement.
  store::Branch changed = std::move(branch());
  branch_.reset();
  WriteTo(changed, id, effects.documents);
  for (const auto& [id_key, claim] : effects.claims) {
    const store::CollectionView& collection = *changed.view()->FindCollection(id);
    if (!HasRival(collection, id_key, claim, lent)) continue;
    const catalog::IndexSpec& spec = claim.rule->index->spec;
    FailDuplicate(collection.definition().ns, spec.name, spec.key,
                  claim.rule->generator.KeyValues(*effects.documents[id_key].after, claim.key));
  }
  Documents& documents = writes_[id];
  Size size = size_;
  for (auto& [id_key, versions] : effects.documents) {
    if (const auto earlier = documents.find(id_key); earlier != documents.end()) {
      size.Add(earlier->second, -1);
      versions.before = earlier->second.before;
    }
    size.Add(versions, 1);
  }
  for (auto& [id_key, versions] : effects.documents) {
    branch_bytes_ += versions.written_bytes;
    Versions& kept = documents[id_key];
    KeepDetails(changed.view()->FindCollection(id)->definition(), kept, versions);
    kept = std::move(versions);
  }
  size_ = size;
  branch_.emplace(std::move(changed));
}

// A write is superseded by the next to its document, or at once if it undoes all before it.
void Transaction::KeepDetails(const catalog::Collection& collection, const Versions& earlier,
                              Versions& later) {
  later.order = ++last_order_;
  if (!keeps_details_) return std::string().swap(later.details);
  const auto supersede = [&](const Versions& write, const Versions& other) {
    const Edit& edit = superseded_[collection.id].emplace_back(
        Superseded(write.after ? *write.after : *other.after, write.details, write.order));
    detail_bytes_ += sizeof edit + edit.bytes() - write.details.size();
  };
  detail_bytes_ += collection.ns.size() + later.details.size();
  if (!earlier.details.empty()) supersede(earlier, later);
  if (Same(ViewOf(later.before), ViewOf(later.after))) {
    supersede(later, earlier);
    std::string().swap(later.details);
  }
}

void Transaction::ClearDetails() {
  detail_bytes_ = 0;
  superseded_.clear();
  for (auto& [id, documents] : writes_) {
    for (auto& [id_key, versions] : documents) std::string().swap(versions.details);
  }
}

void Transaction::LogEventsAhead(Operation& operation) {
  operation.RequirePool();
  keeps_details_ = !doomed();
  if (!keeps_details_) return ClearDetails();
  std::vector<EventsAhead::Event> events;
  for (const auto& [id, edits] : superseded_) {
    const catalog::Collection& collection = DefinitionOf(id);
    for (const Edit& edit : edits) events.push_back({edit.order, &collection, &edit});
  }
  for (const auto& [id, documents] : writes_) {
    const catalog::Collection& collection = DefinitionOf(id);
    for (const auto& [id_key, last] : documents) {
      if (last.details.empty()) continue;
      const bson::View document = last.after ? *last.after : last.before.value();
      events.push_back({last.order, &collection, nullptr, document, last.details});
    }
  }
  events_ahead_.Log(services_, term_, std::move(events));
  ClearDetails();
}

std::optional<Position> Transaction::Commit(const Retry& retry, const Caller* caller,
                                            Operation& operation) {
  if (conflict_) throw Error(*conflict_);
  if (detail_bytes_ > kMaxDetailBytes || !events_ahead_.positions().empty()) {
    LogEventsAhead(operation);
  }
  std::deque<std::string> names;
  std::deque<Draft> drafts;
  Draft& record = drafts.emplace_back(services_.sequencer, term_, "", caller);
  if (was_outrun_) record.Follow();
  if (Recall(record, retry, 0)) throw UsedNumberError(retry);
  Remember(record, retry, 0, std::array<StatementResult, 1>{});
  size_t entry_bytes = 0;
  std::vector<std::string> unchanged;
  for (const auto& [id, documents] : writes_) {
    const catalog::Collection& then = DefinitionOf(id);
    Draft& draft = drafts.emplace_back(services_.sequencer, term_, names.emplace_back(then.ns));
    if (draft.basis().collection() != id) FailConflict("a collection was dropped or renamed");
    CheckSameTerms(then, draft.basis().rules->collection());
    if (was_outrun_) draft.Follow();
    entry_bytes += StageIn(draft, documents, unchanged, operation);
    if (entry_bytes > kMaxAtomicEntryBytes) FailTooLarge();
  }
  Footprint footprint;
  for (const Draft& draft : drafts) footprint += draft.footprint();
  std::optional<Error> refusal = footprint.grows ? services_.replica.RefusalToGrow() : std::nullopt;
  DiskRoom::Hold room;
  if (!refusal) refusal = services_.disk_room.Admit(footprint, room);
  if (refusal) throw Error(*refusal);
  const Sequenced sequenced =
      Draft::SubmitTogether(drafts, retry.session, retry.txn_number, events_ahead_);
  was_outrun_ |= sequenced.verdict == Verdict::kOutrun;
  if (sequenced.verdict == Verdict::kHeldBack) throw HeldBack();
  if (sequenced.verdict != Verdict::kAccepted) return std::nullopt;
  // It still holds their locks, so no rival commits before this.
  services_.sequencer.history().Add(unchanged, sequenced.position);
  return sequenced.position;
}

// Judges the documents by the end of the log, and by the indexes in force there. Returns the size
// of their index entries. Those that it wrote and left as they were go to `unchanged`, as slots.
size_t Transaction::StageIn(Draft& draft, const Documents& documents,
                            std::vector<std::string>& unchanged, Operation& operation) const {
  const catalog::CollectionId id = draft.basis().collection();
  size_t entry_bytes = 0;
  const std::optional<Error> error = StatementErrorOf([&] {
    std::vector<Edit> edits;
    for (const auto& [id_key, versions] : documents) {
      const Version before = ViewOf(versions.before);
      const Version after = ViewOf(versions.after);
      operation.Tick(2 + std::ssize(after.value_or(bson::View()).bytes()) / 1024);
      // In this order: the sequencer finds any write after the draft's read.
      if (!Same(draft.Get(id_key), before) || WrittenSince(id, id_key) != 0) {
        Fail(Code::kWriteConflict,
             "another write has changed a document since the transaction began");
      }
      for (const Version version : {before, after}) {
        draft.basis().rules->blocks().CheckDocument(version, /*pass=*/"");
      }
      if (Same(before, after)) {
        unchanged.push_back(DocumentSlot(id, id_key));
        continue;
      }
      Edit& edit = edits.emplace_back(
          MakeNetEdit(before, versions.after, *draft.basis().rules, versions.details));
      edit.order = versions.order;
      entry_bytes += edit.entry_bytes;
    }
    draft.Stage(edits);
    if (const auto superseded = superseded_.find(id); superseded != superseded_.end()) {
      for (const Edit& edit : superseded->second) {
        operation.Tick(1 + static_cast<int64_t>(edit.bytes() / 1024));
        draft.StageSuperseded(edit);
      }
    }
  });
  // Its statements passed at its snapshot, so a duplicate key too comes of what happened since.
  if (error) FailConflict(error->what());
  return entry_bytes;
}

}  // namespace underway::write
