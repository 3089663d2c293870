#include "apply/net_changes.h"

#include "bson/key.h"
#include "effect/patch.h"
#include "store/documents/deferred.h"

namespace underway::apply {
namespace {

// Otherwise the buffer would grow with the updates, and not with the documents.
void DeferAsOnePatch(store::DocumentChange change, store::Batch& batch) {
  std::string patch(change.patches.front());
  for (size_t i = 1; i < change.patches.size(); ++i) {
    patch = effect::ComposePatches(patch, change.patches[i]);
  }
  if (change.earlier_patches > 0) {
    store::Record last;
    const bool found = change.collection->snapshot().Get(
        change.collection->layout().deferral->buffer,
        store::DeferredChange::PatchKey(change.id_key, --change.earlier_patches), last);
    patch = effect::ComposePatches(found ? last.bytes() : "", patch);
  }
  change.patches = {patch};
  batch.Change(change);
}

// See Layout::partial.
bool IsAbsent(const store::CollectionView& collection, std::string_view id_key) {
  if (!collection.layout().partial) return false;
  store::Record stored;
  return !collection.FindById(id_key, stored);
}

}  // namespace

store::Totals TotalsOf(const effect::Write& write) {
  store::Totals change;
  if (write.kind != effect::Kind::kInsert) change = {-1, -int64_t{write.old_bytes}};
  if (write.kind != effect::Kind::kDelete) {
    ++change.count;
    change.bytes += std::ssize(write.document.bytes());
  }
  return change;
}

store::DocumentChange ChangeOf(const store::CollectionView& collection, std::string_view id_key,
                               const effect::Write& write) {
  const bool deletes = write.kind == effect::Kind::kDelete;
  return {.collection = &collection,
          .id_key = id_key,
          .existed = write.kind != effect::Kind::kInsert && !IsAbsent(collection, id_key),
          .document = deletes ? std::nullopt : std::optional(write.document),
          .old_fields = write.old_fields};
}

void NetChanges::Add(const effect::Writes& writes, store::Step& step) {
  for (const effect::SessionRecord& record : writes.sessions) {
    const auto [slot, fresh] = session_slots_.try_emplace(record.key, sessions_.size());
    (fresh ? sessions_.emplace_back() : sessions_[slot->second]) = record;
  }
  if (writes.writes.empty()) return;

  const store::CollectionView* collection = step.before().FindCollection(writes.collection);
  if (collection == nullptr) {
    Fail(Code::kDataCorruptionDetected, "the log writes to collection {}, which the store lacks",
         writes.collection);
  }
  store::Totals change;
  for (const effect::Write& write : writes.writes) {
    const store::Totals own = AddWrite(*collection, write);
    change.count += own.count;
    change.bytes += own.bytes;
  }
  step.AddTotals(writes.collection, change);
}

store::Totals NetChanges::AddWrite(const store::CollectionView& collection, effect::Write write) {
  std::string& id_key = id_keys_.emplace_back();
  bson::AppendKey(id_key, write.id());
  const auto [slot, fresh] = document_slots_.try_emplace({&collection, id_key}, documents_.size());
  if (fresh) documents_.push_back(ChangeOf(collection, id_key, write));
  store::DocumentChange& change = documents_[slot->second];
  if (!fresh && change.document && change.patches.empty())
    change.superseded.push_back(*change.document);
  if (!change.patches.empty() && write.old_fields) change.superseded.push_back(*write.old_fields);
  if (!write.patch.empty()) {
    const bool deferred = collection.layout().Defers(id_key);
    const bool absent = collection.layout().partial && (fresh ? !change.existed : !change.document);
    if (absent) change.document.reset();
    if (absent || (deferred && DeferPatch(change, fresh, write.patch))) {
      return {0, static_cast<int64_t>(effect::PatchedSize(write.patch)) - write.old_bytes};
    }
    write.document = Patched(change, fresh && !deferred, write.patch);
  }
  change.patches.clear();
  change.document = ChangeOf(collection, id_key, write).document;
  return TotalsOf(write);
}

// Returns false if the patch applies to a deferred document, which is then in `change`.
bool NetChanges::DeferPatch(store::DocumentChange& change, bool fresh, std::string_view patch) {
  if (fresh) {
    const store::CollectionView& collection = *change.collection;
    store::Record& stored = unpatched_.emplace_back();
    store::DeferredChange earlier;
    if (collection.snapshot().Get(collection.layout().deferral->buffer, change.id_key, stored)) {
      earlier = store::DeferredChange::Decode(stored.bytes());
    }
    if (earlier.kind == store::DeferredChange::kPut) {
      change.document = bson::View(earlier.document);
      return false;
    }
    change.earlier_patches = earlier.patches;
  } else if (change.patches.empty()) {
    return false;
  }
  change.patches.push_back(patch);
  return true;
}

// `change` holds what the run has made of the document so far, unless it is `fresh`.
bson::View NetChanges::Patched(store::DocumentChange& change, bool fresh, std::string_view patch) {
  if (fresh) {
    store::Record& stored = unpatched_.emplace_back();
    const bool found = change.collection->FindById(change.id_key, stored);
    change.document = change.old_fields = found ? std::optional(stored.document()) : std::nullopt;
  }
  const bson::View old = change.document.value_or(bson::View());
  return bson::View(patched_.emplace_back(effect::ApplyPatch(old.bytes(), patch)));
}

void NetChanges::Clear() {
  documents_.clear();
  document_slots_.clear();
  id_keys_.clear();
  unpatched_.clear();
  patched_.clear();
  sessions_.clear();
  session_slots_.clear();
}

void NetChanges::Fill(store::Batch& batch, size_t first, size_t stride,
                      absl::FunctionRef<bool()> go_on) const {
  for (size_t i = first; i < documents_.size(); i += stride) {
    const store::DocumentChange& change = documents_[i];
    change.patches.empty() ? batch.Change(change) : DeferAsOnePatch(change, batch);
    if (!go_on()) return;
  }
  for (size_t i = first; i < sessions_.size(); i += stride) {
    batch.SetSessionRecord(sessions_[i].key, sessions_[i].value);
  }
}

}  // namespace underway::apply
