#include "store/indexes/finished_indexes.h"

#include <algorithm>
#include <set>

#include "base/coding.h"
#include "base/logging.h"
#include "store/database.h"
#include "store/indexes/stale_indexes.h"
#include "store/rocks.h"
#include "store/store.h"

namespace underway::store {
namespace {

// Not among Store::files, since a copy of the store must not take it along.
constexpr std::string_view kFile = "BUILT";
// Release 0.4.1's. It is read until the first write of the other.
constexpr std::string_view kUnprovenFile = "FINISHED";
constexpr size_t kMaxBuilds = 1000;  // Each save writes them all.

// The tables of a damaged list are given up, so no later start may find it sound.
std::optional<std::string> ReadOrRemove(rocksdb::Env& env, engine::Files& files,
                                        std::string_view name) {
  std::optional<std::string> bytes = files.ReadChecked(name);
  if (!bytes && !env.FileExists(files.Path(name)).IsNotFound()) {
    files.Remove(name);
    engine::SyncDirectory(env, files.Path(name).parent_path());
  }
  return bytes;
}

// Only a build ingests before its prefix is durable.
std::vector<Prefix> IndexesFrom(const Database& database, uint32_t id) {
  const std::unique_ptr<rocksdb::Iterator> key(
      database.db().NewIterator(BaseReadOptions(), database.handle(Family::kIndexes)));
  std::vector<Prefix> found;
  for (; key->Seek(PrefixBytes({Family::kIndexes, id})), key->Valid(); id = found.back().id + 1) {
    found.push_back({Family::kIndexes, LoadBigEndian32(key->key().data())});
  }
  Require(key->status(), "look for tables that no index owns");
  return found;
}

// Whether the tables hold as many entries as the documents have. A cut can only take some away.
bool HasEveryEntry(const CollectionView& collection, Prefix prefix, catalog::IndexId index) try {
  const TargetFunction function(TargetKind::kIndex,
                                &collection.definition().FindIndex(index)->spec);
  DocumentKey key;
  Entries entries;
  size_t missing = 0;
  uint32_t multikey = 0;
  for (Cursor cursor = collection.ScanDocuments({}, Direction::kForward, Access::kBulk);
       cursor.Valid(); cursor.Next()) {
    key.Assign(cursor.key(), 0);
    function.Generate(cursor.document(), key, entries);
    missing += entries.size();
    multikey |= entries.multikey();
  }
  for (Cursor cursor = collection.snapshot().Scan(prefix); cursor.Valid(); cursor.Next()) {
    if (cursor.key()[0] == static_cast<char>(Section::kMultikey)) {
      multikey &= ~(1U << cursor.key()[1]);
    } else {
      --missing;
    }
  }
  return missing == 0 && multikey == 0;
} catch (const Error& error) {
  if (error.code() != Code::kDataCorruptionDetected) throw;
  return false;  // The read has reported it, and apply must go on.
}

}  // namespace

// No prefix is 0, so that ends a build's list.
void FinishedIndexes::Write() {
  std::string out;
  for (const Saved& saved : saved_) {
    if (!out.empty()) PutFixed(out, Prefix().id);
    PutVarint(out, saved.collection);
    PutFixed(out, saved.documents.family);
    PutFixed(out, saved.unproven ? 0 : saved.documents.id);
    PutVarint(out, saved.position.number());
    PutFixed(out, saved.witness ? saved.witness->target.id : 0);
    if (saved.witness) PutBytes(out, saved.witness->key);
    for (const auto& [prefix, index] : saved.indexes) {
      PutFixed(out, prefix.id);
      PutVarint(out, index);
    }
  }
  directory_->WriteChecked(kFile, out);
  directory_->Remove(kUnprovenFile);
}

std::vector<FinishedIndexes::Saved> FinishedIndexes::Decode(std::string_view bytes, bool unproven) {
  std::vector<Saved> builds;
  for (Reader in(bytes); !in.done();) {
    builds.push_back({.collection = in.Varint(),
                      .documents = {in.Fixed<Family>(), in.Fixed<uint32_t>()},
                      .position = Position(in.Varint()),
                      .unproven = unproven});
    if (const Prefix target{Family::kIndexes, unproven ? 0 : in.Fixed<uint32_t>()}) {
      builds.back().witness = {target, std::string(in.Bytes())};
    }
    while (!in.done()) {
      const Prefix prefix{Family::kIndexes, in.Fixed<uint32_t>()};
      if (!prefix) break;
      builds.back().indexes[prefix] = in.Varint();
    }
  }
  return builds;
}

// A drain may have removed the witness, but its flush follows every ingest in the manifest.
bool FinishedIndexes::HasTables(const Snapshot& snapshot, const Saved& saved) {
  const auto draining = [&](const auto& entry) {
    const CollectionView* owner = snapshot.FindOwner(entry.first);
    return owner != nullptr && owner->layout().Find(entry.first)->mode == Mode::kDrain;
  };
  return !saved.witness || std::ranges::any_of(saved.indexes, draining) ||
         saved.witness->IsIn(snapshot);
}

void FinishedIndexes::Open(rocksdb::Env& env, const std::filesystem::path& directory,
                           uint32_t next_prefix) {
  const std::lock_guard lock(mutex_);
  engine::Files& files = directory_.emplace(env, directory);
  const std::optional<std::string> file = ReadOrRemove(env, files, kFile);
  saved_ = Decode(file ? *file : ReadOrRemove(env, files, kUnprovenFile).value_or(""), !file);
  term_start_ = Position();

  const std::shared_ptr<const Snapshot> snapshot = store_.Current();
  std::set<Prefix> named;
  for (Saved& saved : saved_) {
    std::erase_if(saved.indexes, [&](const auto& entry) {
      const CollectionView* owner = snapshot->FindOwner(entry.first);
      if (owner != nullptr) return owner->layout().Find(entry.first)->mode == Mode::kDirect;
      return snapshot->position() > saved.position;  // It was complete, and then dropped.
    });
    for (const auto& [prefix, index] : saved.indexes) named.insert(prefix);
  }
  std::erase_if(saved_, [](const Saved& saved) { return saved.indexes.empty(); });
  for (Saved& saved : saved_) {
    if (!saved.documents || HasTables(*snapshot, saved)) continue;
    LogWarning("the store has lost tables of a recent index build, which will be done again");
    saved.documents = {};  // So the rest are given up, after a crash too.
    Write();
  }

  const std::vector<Prefix> unknown = IndexesFrom(*store_.database(), next_prefix);
  if (!unknown.empty() || !named.empty()) {
    store_.Run([&](Step& step) {
      for (const Prefix prefix : named) step.Reserve(prefix);
      for (const Prefix prefix : unknown) {
        step.Reserve(prefix);
        if (!named.contains(prefix)) step.Discard(prefix);
      }
    });
  }
  RestoreThrough(snapshot->position());
  DropStaleIndexes(store_);
}

bool FinishedIndexes::Save(catalog::CollectionId collection, std::span<const Prefix> targets,
                           Position frozen_at, std::optional<Witness> witness) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Database> database = store_.database();
  std::erase_if(saved_, [&](const Saved& saved) {
    return saved.ticket && database->IsDurable(*saved.ticket);
  });
  if (saved_.size() == kMaxBuilds || term_start() > database->durable_position()) return false;
  const auto has_key_version = [snapshot = store_.Current()](Prefix prefix) {
    const CollectionView* owner = snapshot->FindOwner(prefix);
    return owner != nullptr && !owner->layout().Find(prefix)->key_version.empty();
  };
  if (std::ranges::any_of(targets, has_key_version)) return false;  // The file does not hold it.
  Saved saved{.collection = collection, .position = frozen_at, .witness = std::move(witness)};
  store_.Run([&](Step& step) {
    const Copy& live = step.layout(collection).live;
    saved.documents = live.documents().prefix;
    for (const Prefix prefix : targets) {
      if (const Target* target = live.Find(prefix)) saved.indexes[prefix] = target->index;
    }
    saved.ticket = database->ticket();
  });
  saved_.push_back(std::move(saved));
  Write();
  return true;
}

void FinishedIndexes::Restore() {
  const std::lock_guard lock(mutex_);
  RestoreThrough(awaited());
}

void FinishedIndexes::RestoreThrough(Position position) {
  Position next = kMaxPosition;
  for (Saved& saved : saved_) {
    if (saved.ticket) continue;
    if (saved.position > position) {
      next = std::min(next, saved.position);
      continue;
    }
    for (const auto& entry : saved.indexes) {
      store_.Run([&](Step& step) { Restore(step, saved, entry.first, entry.second); });
    }
    store_.Run([&](Step&) { saved.ticket = store_.database()->ticket(); });
  }
  awaited_ = next;
}

// A target that the store still has holds every change since its tables in its side buffer.
void FinishedIndexes::Restore(Step& step, const Saved& saved, Prefix prefix,
                              catalog::IndexId index) {
  const CollectionView* collection = step.before().FindCollection(saved.collection);
  // A collection that replay has created again has another prefix. It has had no other copy, since
  // a migration flushes.
  bool wanted = collection != nullptr && saved.documents &&
                (collection->layout().live.documents().prefix == saved.documents ||
                 collection->definition().migration == 0) &&
                collection->definition().FindIndex(index) != nullptr;
  if (wanted && saved.unproven) {
    const Target* target = collection->layout().Find(prefix);
    wanted =
        (target != nullptr && target->mode == Mode::kDrain) ||
        (step.before().position() == saved.position && HasEveryEntry(*collection, prefix, index));
  }
  if (step.before().FindOwner(prefix) == nullptr) {
    if (!wanted || collection->layout().live.FindIndex(index) != nullptr) {
      return step.Discard(prefix);
    }
    step.BeginIndex(saved.collection, index, prefix);
  } else if (!wanted) {
    return step.AbandonIndex(prefix);
  }
  if (step.layout(saved.collection).Find(prefix)->mode == Mode::kBuffer) step.BeginDrain(prefix);
  step.Drain(prefix, "", UINT64_MAX, UINT64_MAX);
  step.Complete(prefix);
}

// Save refuses while such an entry is not flushed, so its own history has none to replay.
void FinishedIndexes::OnTermStart(Position position) {
  term_start_ = position;
  if (awaited() == kMaxPosition) return;
  const std::lock_guard lock(mutex_);
  for (Saved& saved : saved_) {
    if (!saved.ticket) saved.documents = {};  // So the tables are given up, after a crash too.
  }
  Write();
  RestoreThrough(kMaxPosition);
}

}  // namespace underway::store
