#include "store/finished_indexes.h"

#include "base/coding.h"
#include "store/database.h"
#include "store/rocks.h"
#include "store/store.h"

namespace underway::store {
namespace {

// Not among Store::files, since a copy of the store must not take it along.
constexpr std::string_view kFile = "FINISHED";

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

}  // namespace

std::string FinishedIndexes::Encode(const Saved& saved) {
  std::string out;
  PutVarint(out, saved.collection);
  PutFixed(out, saved.documents.family);
  PutFixed(out, saved.documents.id);
  PutVarint(out, saved.position.number());
  for (const auto& [prefix, index] : saved.indexes) {
    PutFixed(out, prefix.id);
    PutVarint(out, index);
  }
  return out;
}

FinishedIndexes::Saved FinishedIndexes::Decode(std::string_view bytes) {
  Reader in(bytes);
  Saved saved{.collection = in.Varint(),
              .documents = {in.Fixed<Family>(), in.Fixed<uint32_t>()},
              .position = Position(in.Varint())};
  while (!in.rest().empty()) {
    const Prefix prefix{Family::kIndexes, in.Fixed<uint32_t>()};
    saved.indexes[prefix] = in.Varint();
  }
  return saved;
}

void FinishedIndexes::Open(rocksdb::Env& env, const std::filesystem::path& directory,
                           uint32_t next_prefix) {
  std::unique_lock lock(mutex_);
  const std::optional<std::string> bytes = directory_.emplace(env, directory).ReadChecked(kFile);
  saved_ = bytes ? Decode(*bytes) : Saved();
  ticket_ = 0;
  term_start_ = Position();

  const std::shared_ptr<const Snapshot> snapshot = store_.Current();
  std::erase_if(saved_.indexes, [&](const auto& entry) {
    const CollectionView* owner = snapshot->FindOwner(entry.first);
    if (owner != nullptr) return owner->layout().Find(entry.first)->mode == Mode::kDirect;
    return snapshot->position() > saved_.position;  // It was complete, and then dropped.
  });
  awaited_ = saved_.indexes.empty() ? kMaxPosition : saved_.position;

  const std::vector<Prefix> unknown = IndexesFrom(*store_.database(), next_prefix);
  if (unknown.empty() && saved_.indexes.empty()) return;
  store_.Run([&](Step& step) {
    for (const auto& [prefix, index] : saved_.indexes) step.Reserve(prefix);
    for (const Prefix prefix : unknown) {
      step.Reserve(prefix);
      if (!saved_.indexes.contains(prefix)) step.Discard(prefix);
    }
  });
  lock.unlock();
  if (snapshot->position() >= awaited()) Restore();
}

bool FinishedIndexes::Save(catalog::CollectionId collection, std::span<const Prefix> targets,
                           Position frozen_at) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Database> database = store_.database();
  if (!database->IsDurable(ticket_) || term_start_.load() > database->durable_position()) {
    return false;
  }
  Saved saved{.collection = collection, .position = frozen_at};
  store_.Run([&](Step& step) {
    const Copy& live = step.layout(collection).live;
    saved.documents = live.documents().prefix;
    for (const Prefix prefix : targets) {
      if (const Target* target = live.Find(prefix)) saved.indexes[prefix] = target->index;
    }
    ticket_ = database->ticket();
  });
  directory_->WriteChecked(kFile, Encode(saved));
  return true;
}

void FinishedIndexes::Restore() {
  const std::lock_guard lock(mutex_);
  for (const auto& entry : saved_.indexes) {
    store_.Run([&](Step& step) { Restore(step, entry.first, entry.second); });
  }
  store_.Run([&](Step&) { ticket_ = store_.database()->ticket(); });
  awaited_ = kMaxPosition;
}

// A target that the store still has holds every change since its tables in its side buffer.
void FinishedIndexes::Restore(Step& step, Prefix prefix, catalog::IndexId index) const {
  const CollectionView* collection = step.before().FindCollection(saved_.collection);
  const bool wanted = collection != nullptr &&
                      collection->layout().live.documents().prefix == saved_.documents &&
                      collection->definition().FindIndex(index) != nullptr;
  if (step.before().FindOwner(prefix) == nullptr) {
    if (!wanted || collection->layout().live.FindIndex(index) != nullptr) {
      return step.Discard(prefix);
    }
    step.BeginIndex(saved_.collection, index, prefix);
  } else if (!wanted) {
    return step.AbandonIndex(prefix);
  }
  if (step.layout(saved_.collection).Find(prefix)->mode == Mode::kBuffer) step.BeginDrain(prefix);
  step.Drain(prefix, "", UINT64_MAX, UINT64_MAX);
  step.Complete(prefix);
}

// Save refuses while such an entry is not flushed, so its own history has none to replay.
void FinishedIndexes::OnTermStart(Position position) {
  term_start_ = position;
  if (awaited() == kMaxPosition) return;
  {
    const std::lock_guard lock(mutex_);
    saved_.documents = {};  // No copy matches, so the tables are given up, after a crash too.
    directory_->WriteChecked(kFile, Encode(saved_));
  }
  Restore();
}

}  // namespace underway::store
