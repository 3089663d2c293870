#include "store/upkeep/reclaimer.h"

#include "base/logging.h"
#include "base/pool.h"
#include "store/database.h"
#include "store/documents/moved_documents.h"
#include "store/schema.h"
#include "store/store.h"

namespace underway::store {
namespace {

// A round costs a barrier, so drops that come together share one.
constexpr auto kRoundInterval = std::chrono::milliseconds(500);
// Side buffers are small, and busy memtables are soon flushed anyway. So those wait for a flush.
constexpr auto kSideBufferPatience = std::chrono::seconds(15);
constexpr auto kRetryInterval = std::chrono::seconds(10);

}  // namespace

Reclaimer::Reclaimer(Store& store) : store_(store) {}

void Reclaimer::Stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  wake_.notify_all();
  store_.Current()->database_->db().DisableManualCompaction();
  if (thread_.joinable()) thread_.join();
}

void Reclaimer::Observe(const Snapshot& published) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(database_, published.database_.get()) != published.database_.get()) {
    garbage_since_.clear();
    observed_ = {};
    eras_.clear();
    frontiers_.clear();
    moved_.clear();
  }
  if (eras_.size() == eras_.capacity()) {
    ForgetEras();
    eras_.reserve(2 * eras_.size());
  }
  eras_.push_back({published.schema_, published.version_->GetSequenceNumber(),
                   published.schema_->prefixes.next});
  const bool idle = !HasWork();
  ObserveFrontiers(published);
  Garbage::Diff(
      observed_, published.garbage(), [&](uint32_t id, const Family* old, const Family* now) {
        if (now == nullptr) garbage_since_.erase({*old, id});
        if (old == nullptr)
          garbage_since_[{*now, id}] = newest_garbage_ = published.version_->GetSequenceNumber();
      });
  observed_ = published.garbage();
  if (!idle || !HasWork()) return;
  if (!stopping_ && !thread_.joinable()) thread_ = std::thread([this] { Work(); });
  wake_.notify_all();
}

// A prefix that no longer has one is garbage, and is freed whole.
void Reclaimer::ObserveFrontiers(const Snapshot& published) {
  const auto& all = published.schema_->moved;
  std::erase_if(frontiers_, [&](const auto& each) { return !all.contains(each.first); });
  std::erase_if(moved_,
                [&](const Moved& each) { return !all.contains(each.documents->prefix().id); });
  for (const auto& [id, documents] : all) {
    if (std::exchange(frontiers_[id], documents->end()) == documents->end()) continue;
    moved_.push_back({documents, published.version_->GetSequenceNumber()});
  }
}

bool Reclaimer::KeepsMoved() const {
  const std::lock_guard lock(mutex_);
  return !moved_.empty();
}

bool Reclaimer::FreeMoved() {
  const std::lock_guard freeing(freeing_moved_);
  const std::shared_ptr<Database> held = store_.Current()->database_;
  Database& database = *held;
  const uint64_t oldest = OldestSnapshot(database);
  const auto is_unseen = [&](const Moved& each) {
    return database_ == &database && each.since <= oldest;
  };
  std::vector<Moved> unseen;
  std::unique_lock lock(mutex_);
  std::ranges::copy_if(moved_, std::back_inserter(unseen), is_unseen);
  if (unseen.empty()) return moved_.empty();
  lock.unlock();
  if (!database.IsDurable(unseen.back().since)) store_.Barrier();
  // A prefix's latest frontier stands for its earlier ones.
  std::map<Prefix, const MovedDocuments*> latest;
  for (const Moved& each : unseen) latest[each.documents->prefix()] = each.documents.get();
  bool freed = true;
  for (const auto& [prefix, documents] : latest) {
    freed &= database.FreeRange(prefix.family, documents->begin(), documents->end());
  }
  if (!freed) return false;
  lock.lock();
  std::erase_if(moved_, is_unseen);
  return moved_.empty();
}

void Reclaimer::ForgetEras() {
  std::erase_if(eras_, [](const Era& era) { return era.schema.expired(); });
}

// It also brings `eras_` up to date.
uint64_t Reclaimer::OldestSnapshot(const Database& database) {
  uint64_t oldest = 0;
  CHECK(database.db().GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence, &oldest));
  const std::lock_guard lock(mutex_);
  ForgetEras();
  return oldest;
}

bool Reclaimer::IsSeen(Prefix prefix, uint64_t since, uint64_t oldest_snapshot) const {
  const auto first = std::ranges::upper_bound(eras_, prefix.id, {}, &Era::next_prefix);
  return oldest_snapshot < since && first != eras_.end() && first->began < since;
}

std::map<Prefix, uint64_t> Reclaimer::Seen(const Database& database) {
  const uint64_t oldest = OldestSnapshot(database);
  const std::lock_guard lock(mutex_);
  std::map<Prefix, uint64_t> seen;
  for (const auto& [prefix, since] : garbage_since_) {
    if (database_ == &database && IsSeen(prefix, since, oldest)) seen.emplace(prefix, since);
  }
  for (const auto& [documents, since] : moved_) {
    if (database_ == &database && oldest < since) seen[documents->prefix()] = since;
  }
  return seen;
}

std::vector<Prefix> Reclaimer::Unseen(const Database& database) {
  const uint64_t oldest = OldestSnapshot(database);
  const std::lock_guard lock(mutex_);
  std::vector<Prefix> unseen;
  for (const auto& [prefix, since] : garbage_since_) {
    if (database_ == &database && !IsSeen(prefix, since, oldest)) unseen.push_back(prefix);
  }
  return unseen;
}

void Reclaimer::MarkTorn(Database& database, std::span<const Prefix> unseen) const {
  const std::shared_ptr<const Snapshot> now = store_.Current();
  if (now->database_.get() != &database) return;  // It has stopped, and frees nothing.
  std::set<uint32_t> still_read;
  for (const auto& [id, family] : now->garbage()) still_read.insert(id);
  for (const Prefix prefix : unseen) still_read.erase(prefix.id);
  database.remover().SetTorn(now->schema_->UnusedPrefixes(std::move(still_read)));
}

bool Reclaimer::FreeGarbage() {
  const std::lock_guard freeing(freeing_);
  const std::shared_ptr<Database> database = store_.Current()->database_;
  FreeMoved();
  std::vector<Prefix> unseen = Unseen(*database);
  put_off_ = false;
  // Side buffers share level 0, so freeing all of one would rewrite those that a job still fills.
  if (database->HoldsUpkeep()) {
    const auto side =
        std::ranges::partition(unseen, [](Prefix p) { return p.family != Family::kSide; });
    if (!side.empty() && database->IsDurable(NewestGarbage())) database->Unlink(side);
    unseen.erase(side.begin(), side.end());
  }
  if (!unseen.empty()) {
    if (!database->IsDurable(NewestGarbage())) store_.Barrier();
    MarkTorn(*database, unseen);
    const std::set<uint32_t> left = database->Free(unseen);
    put_off_ = !left.empty();
    store_.Run([&](Step& step) {
      if (step.before().database_ != database) return;
      for (const Prefix prefix : unseen) {
        if (!left.contains(prefix.id)) step.Forget(prefix);
      }
    });
  }
  return store_.Current()->garbage().empty();
}

uint64_t Reclaimer::NewestGarbage() const {
  const std::lock_guard lock(mutex_);
  return newest_garbage_;
}

bool Reclaimer::OnlySideBuffersAwaitFlush() const {
  const auto side = [](const auto& entry) { return entry.first.family == Family::kSide; };
  return moved_.empty() && std::ranges::all_of(garbage_since_, side) &&
         !store_.Current()->database_->IsDurable(newest_garbage_);
}

void Reclaimer::Work() {
  NameThread("reclaim");
  std::unique_lock lock(mutex_);
  Clock::duration pause = kRoundInterval;
  while (true) {
    wake_.wait(lock, [&] { return stopping_ || HasWork(); });
    const Deadline patient_until = Clock::now() + kSideBufferPatience;
    do {
      if (wake_.wait_for(lock, pause, [&] { return stopping_; })) return;
    } while (Clock::now() < patient_until && OnlySideBuffersAwaitFlush());
    lock.unlock();
    try {
      FreeGarbage();
      pause = put_off_ ? kRetryInterval : kRoundInterval;
      lock.lock();
    } catch (const Error& error) {
      pause = kRetryInterval;
      lock.lock();
      if (!stopping_) LogWarning("dropped data is not freed yet: {}", error.what());
    }
  }
}

}  // namespace underway::store
