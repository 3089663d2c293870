#include "mirror/copier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>

#include "bson/json.h"
#include "bson/key.h"
#include "collation/collator.h"

namespace underway::mirror {
namespace {

// How long a round scans. Changes wait meanwhile.
constexpr auto kScanTime = std::chrono::milliseconds(300);
constexpr size_t kLeastTaskIds = 200;
constexpr size_t kMaxTaskIds = 1000;
constexpr size_t kMaxTaskIdBytes = 256 << 10;
constexpr size_t kMaxRangeTasks = 1024;
constexpr size_t kMaxSuspects = 100'000;       // That differ in one collection.
constexpr size_t kMaxRefusedBytes = 12 << 20;  // Of one collection: about 100,000 short `_id`s.
constexpr size_t kSuspectBytes = 100;
// With more, a restart copies their collection again.
constexpr size_t kMaxSavedIds = 500;
// A fleeting collection may have so many, or more if the pause may be longer than 10 s.
constexpr int64_t kFleetingDocuments = 20'000;
constexpr int64_t kFleetingDocumentsPerSecond = 2'000;
constexpr int kLeastReplacements = 3;  // Before any counts as fleeting.
constexpr int kLeastOutrun = 10;
// A key's former holder may be written in the same round as the second attempt.
constexpr int kStrikes = 3;
// Both leave time for a collection's definitions to be matched.
constexpr int kLeastFailedRounds = 5;
constexpr auto kLeastFailedTime = std::chrono::seconds(3);

// Spellings that a collation takes for equal are neighbours.
std::multimap<std::string, const Ids::value_type*> InCollatedOrder(
    const Ids& ids, const collation::Collator* collator) {
  std::multimap<std::string, const Ids::value_type*> sorted;
  for (const Ids::value_type& id : ids) sorted.emplace(collation::Key(id.second, collator), &id);
  return sorted;
}

bool IsSettled(const Copier::Collection& collection) {
  return collection.pair.uncopied.empty() && collection.uncompared.empty() && !collection.failure &&
         std::ranges::all_of(collection.differing,
                             [](const auto& each) { return each.second.touched; });
}

bool IsReady(const Copier::Collection& collection) {
  return IsSettled(collection) && collection.indexes == IndexState::kMatched;
}

}  // namespace

// Of some `_id`s, or else of a range.
struct Copier::Task {
  Collection& collection;
  Action action;
  std::vector<const Ids::value_type*> ids;
  Range* range = nullptr;
  Range rest;         // What is left of it, or no bounds if nothing is.
  int64_t count = 0;  // Of the documents that it has passed.
};

Copier::Copier(Witness& source, Witness& target, const Control& control, std::vector<Pair> pairs,
               uint64_t time, int64_t docs_per_second, const std::stop_token& stop)
    : source_(source),
      target_(target),
      scope_(control.scope),
      throttle_(docs_per_second),
      time_(time) {
  for (size_t i = 0; i < kWorkers; ++i)
    workers_.push_back({Link(source.set(), stop), Link(target.set(), stop)});
  pool_.ParallelFor(kWorkers, [&](size_t i) {
    Authorize(workers_[i].target, control);
    TakeSession(workers_[i].target, control, i);
  });
  for (Pair& pair : pairs) {
    Collection& collection = collections_[pair.source_uuid];
    for (const bson::Document& id : std::exchange(pair.unwritten, {}))
      mirror::Add(collection.to_copy, id["_id"]);
    collection.pair = std::move(pair);
    if (HoldAll(collection.pair.uncopied)) Restart(collection);
  }
}

std::vector<Pair> Copier::Pairs() const {
  std::vector<Pair> pairs;
  size_t ids = 0;
  for (const auto& [uuid, collection] : collections_) {
    Pair& pair = pairs.emplace_back(collection.pair);
    const size_t unwritten =
        collection.failure ? collection.to_copy.size() : collection.refused.size();
    // The ranges of all the collections that wait for their turn would not fit in one record.
    if (ids + unwritten > kMaxSavedIds || HoldAll(pair.uncopied)) {
      pair.uncopied = CutAt({});
      continue;
    }
    ids += unwritten;
    for (const auto& [key, id] : collection.to_copy) {
      if (collection.failure || collection.refused.contains(key))
        pair.unwritten.push_back(IdDocument(id));
    }
  }
  return pairs;
}

void Copier::SetPairs(const std::vector<Pair>& pairs) {
  std::map<std::string, Collection> next;
  for (const Pair& pair : pairs) {
    Collection& collection = next[pair.source_uuid] = std::move(collections_[pair.source_uuid]);
    collections_.erase(pair.source_uuid);
    if (collection.pair.target_uuid != pair.target_uuid)
      Restart(collection = {.pair = pair, .is_recent = comparing_});
    collection.pair.ns = pair.ns;
  }
  for (const auto& [uuid, gone] : collections_) {
    if (!gone.is_recent) continue;
    ++replacements_;
    last_replaced_ = gone.pair.ns;
    int& outrun = outrun_[gone.pair.ns];
    outrun = IsReady(gone) ? 0 : outrun + 1;
  }
  collections_ = std::move(next);
}

std::vector<Range> Copier::Cut(Pair& pair) try {
  return Survey(workers_.front().source, pair, scope_.WhereIn(pair.ns));
} catch (const Error&) {
  return CutAt({});  // Any ranges will do, and their work meets an error that lasts.
}

void Copier::Restart(Collection& collection) {
  lister_.reset();
  Pair& pair = collection.pair;
  pair.copied = collection.compared = 0;
  collection.overflowed_at = 0;
  collection.differing.clear();
  pair.uncopied = Cut(pair);
  if (comparing_) collection.uncompared = pair.uncopied;
}

void Copier::Add(Changes changes) {
  time_ = changes.end.time;
  passed_ = changes.passed;
  for (auto& [uuid, changed] : changes.collections) {
    // Another is gone, or will be copied whole.
    const auto found = collections_.find(Hex(uuid));
    if (found == collections_.end()) continue;
    Collection& collection = found->second;
    if (changed.redefined) {
      collection.indexes = IndexState::kStale;
      collection.index_failures = 0;
      if (collection.failure) collection.failure->rounds = 0;
    }
    if (changed.replaced) Restart(collection);
    for (const auto& [key, id] : changed.ids) {
      collection.refused.erase(key);
      if (!collection.differing.empty())
        collection.differing.erase(collation::Key(id, collection.pair.collator));
    }
    collection.changed += std::ssize(changed.ids);
    changed.ids.merge(collection.to_copy);
    collection.to_copy = std::move(changed.ids);
  }
}

void Copier::AddTouched(Changes changes) {
  std::map<std::string, Changes::OfCollection> by_uuid;
  for (auto& [uuid, changed] : changes.collections) by_uuid[Hex(uuid)] = std::move(changed);
  for (auto& [uuid, collection] : collections_) {
    const auto found = by_uuid.find(collection.pair.target_uuid);
    if (found == by_uuid.end()) continue;
    if (found->second.redefined) collection.indexes = IndexState::kStale;
    if (found->second.replaced) Restart(collection);
    collection.touched.merge(found->second.ids);
  }
}

void Copier::CopyAllAgain(uint64_t time) {
  time_ = time;
  passed_ = read_time_ = 0;  // After a restore, the source's time may be earlier.
  for (auto& [uuid, collection] : collections_) {
    collection = {std::move(collection.pair)};
    Restart(collection);
  }
}

void Copier::SetComparing(bool on, int64_t longest_pause_ms) {
  // Each is read twice.
  const int64_t rate = throttle_.rate() == 0
                           ? kFleetingDocumentsPerSecond
                           : std::min(kFleetingDocumentsPerSecond, throttle_.rate() / 4);
  most_fleeting_documents_ = std::max(kFleetingDocuments, rate * longest_pause_ms / 1000);
  outrun_.clear();
  lister_.reset();
  comparing_ = on;
  differences_ = replacements_ = 0;
  for (auto& [uuid, collection] : collections_) {
    collection.uncompared = on ? Cut(collection.pair) : std::vector<Range>();
    collection.compared = 0;
    collection.touched.clear();
    collection.is_recent = false;
  }
}

// Call it while it handles an Error. It throws again unless that concerns only this collection.
void Copier::NoteError(Collection& collection) try { throw; } catch (const Halt&) {
  throw;
} catch (const Error& error) {
  if (client::MayRetry(error) || error.code() == Code::kInterrupted) throw;
  const std::lock_guard lock(mutex_);
  collection.error = error;
}

void Copier::ListIds() {
  const Deadline deadline = Clock::now() + kScanTime;
  size_t listed = 0;
  for (auto& [uuid, collection] : collections_) {
    if (CopiesRanges(collection) || collection.overflowed_at != 0) continue;
    try {
      if (!ListIds(collection, deadline, listed)) return;
    } catch (const Error&) {
      lister_.reset();
      NoteError(collection);
    }
  }
}

// Returns whether it has listed all of them.
bool Copier::ListIds(Collection& collection, Deadline deadline, size_t& listed) {
  const size_t portion = throttle_.Portion(kMaxTaskIds);
  Pair& pair = collection.pair;
  const bool copies = !pair.uncopied.empty();
  std::vector<Range>& ranges = copies ? pair.uncopied : collection.uncompared;
  Ids& ids = copies ? collection.to_copy : collection.to_compare;
  while (!ranges.empty()) {
    if (listed >= kWorkers * kMaxTaskIds || !throttle_.Await(deadline)) return false;
    if (std::exchange(listed_, pair.source_uuid) != pair.source_uuid || !lister_)
      lister_.emplace(workers_.front().source, workers_.front().target, pair,
                      scope_.WhereIn(pair.ns), time_);
    const size_t before = ids.size();
    if (!lister_->Next(portion, ids, copies ? pair.copied : collection.compared)) {
      ranges.clear();
      lister_.reset();
    }
    throttle_.Charge(ids.size() - before);
    listed += ids.size() - before;
  }
  return true;
}

std::deque<Copier::Task> Copier::MakeTasks() {
  std::deque<Task> tasks;
  const auto add_ids = [&](Collection& collection, Action action, const Ids& ids) {
    const size_t most = std::clamp(ids.size() / kWorkers + 1, kLeastTaskIds, kMaxTaskIds);
    size_t bytes = kMaxTaskIdBytes;
    std::string_view last;
    // One worker gets all the spellings of an `_id`.
    const auto add = [&](std::string_view key, const Ids::value_type& id) {
      if (std::exchange(last, key) != key &&
          (bytes >= kMaxTaskIdBytes || tasks.back().ids.size() >= most)) {
        tasks.push_back({collection, action});
        bytes = 0;
      }
      tasks.back().ids.push_back(&id);
      bytes += id.first.size();
    };
    if (collection.pair.collator == nullptr) {
      for (const Ids::value_type& id : ids) add(id.first, id);
    } else {
      for (const auto& [key, id] : InCollatedOrder(ids, collection.pair.collator)) add(key, *id);
    }
  };
  for (auto& [uuid, collection] : collections_) {
    if (CopiesRanges(collection) && collection.overflowed_at == 0) {
      for (const Range& range : collection.pair.uncopied) EraseWithin(collection.to_copy, range);
    }
    if (!collection.pair.uncopied.empty())
      collection.touched.clear();  // All is yet to be compared.
    add_ids(collection, comparing_ ? Action::kCopyAndReadBack : Action::kCopy, collection.to_copy);
    add_ids(collection, Action::kCompare, collection.to_compare);
    add_ids(collection, Action::kCompare, collection.touched);
  }
  const size_t most = tasks.size() + kMaxRangeTasks;
  for (auto& [uuid, collection] : collections_) {
    if (!CopiesRanges(collection) || collection.overflowed_at != 0) continue;
    const bool copies = !collection.pair.uncopied.empty();
    if (!copies && collection.differing.size() > kMaxSuspects) continue;
    for (Range& range : copies ? collection.pair.uncopied : collection.uncompared) {
      if (tasks.size() == most) return tasks;
      tasks.push_back({collection, copies ? Action::kCopy : Action::kCompare, {}, &range, range});
    }
  }
  return tasks;
}

void Copier::Work(Worker& worker, Task& task, Deadline deadline) try {
  Collection& collection = task.collection;
  std::vector<Finding> findings;
  Documents documents(worker.source, worker.target, collection.pair, scope_, time_, findings);
  const absl::Cleanup report = [&] {
    const std::lock_guard lock(mutex_);
    std::ranges::move(findings, std::back_inserter(collection.findings));
    read_time_ = std::max(read_time_, documents.read_time());
  };
  if (task.range == nullptr) {
    documents.Take(task.action, task.ids);
  } else if (documents.Take(task.action, task.rest, throttle_, deadline, task.count)) {
    task.rest = {};
  }
} catch (const Error&) {
  NoteError(task.collection);
  if (worker.target.in_doubt()) Fence(worker.target);
}

// No range moves until both sets have vouched for the work.
void Copier::RunTasks(std::deque<Task>& tasks) {
  const std::pair<Witness&, int64_t> marks[] = {{source_, source_.Mark()},
                                                {target_, target_.Mark()}};
  std::atomic<size_t> next = 0;
  pool_.ParallelFor(std::min(kWorkers, tasks.size()), [&](size_t worker) {
    Deadline deadline = kNoDeadline;
    for (size_t i = 0; Clock::now() < deadline && (i = next++) < tasks.size();) {
      if (tasks[i].range != nullptr) deadline = std::min(deadline, Clock::now() + kScanTime);
      Work(workers_[worker], tasks[i], deadline);
    }
  });
  pool_.ParallelFor(std::size(marks), [&](size_t i) { marks[i].first.Confirm(marks[i].second); });
  for (Task& task : tasks) {
    Collection& collection = task.collection;
    if (task.range == nullptr || collection.error) continue;
    *task.range = std::move(task.rest);
    (task.action == Action::kCompare ? collection.compared : collection.pair.copied) += task.count;
  }
  for (auto& [uuid, collection] : collections_) {
    for (auto* ranges : {&collection.pair.uncopied, &collection.uncompared}) {
      std::erase_if(*ranges, [](const Range& range) { return range.from.empty(); });
    }
  }
}

void Copier::Round() {
  for (Worker& worker : workers_) {
    if (worker.target.in_doubt()) Fence(worker.target);
  }
  for (auto& [uuid, collection] : collections_) {
    collection.findings.clear();
    collection.error.reset();
    if (collection.overflowed_at != 0 && passed_ > collection.overflowed_at) Restart(collection);
  }
  ListIds();
  if (std::deque<Task> tasks = MakeTasks(); !tasks.empty()) RunTasks(tasks);
  const bool complete = !copying();
  for (auto& [uuid, collection] : collections_) {
    collection.error ? JudgeFailure(collection, *collection.error) : Judge(collection, complete);
  }
}

// A collection that has lost its name waits only for the next listing.
void Copier::JudgeFailure(Collection& collection, const Error& error) const {
  if (!collection.failure || error.code() == Code::kCollectionUUIDMismatch) {
    collection.failure = {error, Clock::now(), read_time_};
  }
  Failure& failure = *collection.failure;
  failure.error = error;
  if (++failure.rounds >= kLeastFailedRounds && Clock::now() - failure.since >= kLeastFailedTime &&
      passed_ >= failure.time) {
    throw Halt("cannot copy {}: {}", collection.pair.ns, error.what());
  }
}

void Copier::JudgeRefusals(Collection& collection, bool complete) {
  const auto before = std::exchange(collection.refused, {});
  size_t bytes = 0;
  for (const Finding& finding : collection.findings) {
    if (finding.kind != Finding::Kind::kRefused || collection.overflowed_at != 0) continue;
    const std::string key = bson::Key(finding.id);
    Suspect suspect = before.contains(key) ? before.at(key) : Suspect{finding.id, read_time_};
    if (complete && collection.indexes == IndexState::kMatched && passed_ > suspect.time) {
      suspect = {finding.id, read_time_, suspect.strikes + 1};
    }
    bytes += kSuspectBytes + key.size();
    const bool overflows = bytes > kMaxRefusedBytes;
    if (suspect.strikes == kStrikes || (overflows && ++collection.overflows == kStrikes)) {
      throw Halt("the document {:.200} of {} conflicts with another that the target has: {}",
                 bson::ToJson(finding.id), collection.pair.ns, finding.reason);
    }
    collection.refused[key] = std::move(suspect);
    if (overflows) {
      collection.refused.clear();
      collection.overflowed_at = read_time_;
      collection.pair.uncopied = CutAt({});
    }
  }
  for (const auto& [key, suspect] : collection.refused) collection.to_copy[key] = suspect.id;
  if (collection.refused.empty() && collection.pair.uncopied.empty()) collection.overflows = 0;
}

void Copier::Judge(Collection& collection, bool complete) {
  const auto key_of = [&](bson::Value id) { return collation::Key(id, collection.pair.collator); };
  const Ids written = std::exchange(collection.to_copy, {});
  const Ids touched = std::exchange(collection.touched, {});
  collection.to_compare.clear();
  collection.failure.reset();
  JudgeRefusals(collection, complete);
  if (collection.overflowed_at != 0) return;
  std::set<std::string> copied;
  if (!collection.findings.empty()) {
    for (const auto& [key, id] : written) copied.insert(key_of(id));
  }
  for (const Finding& finding : collection.findings) {
    const std::string key = bson::Key(finding.id);
    if (collection.refused.contains(key)) continue;
    if (finding.kind == Finding::Kind::kAltered) {
      NoteDifference(collection, finding.id);
    } else if (!copied.contains(key_of(finding.id))) {
      collection.differing[key_of(finding.id)] = {
          .id = finding.id, .time = read_time_, .touched = touched.contains(key)};
    }
  }
  std::erase_if(collection.differing, [&](const auto& item) {
    if (passed_ <= item.second.time) return false;
    NoteDifference(collection, item.second.id);
    return true;
  });
}

void Copier::NoteDifference(Collection& collection, bson::Value id) {
  if (differences_++ == 0)
    first_difference_ = fmt::format("{:.200} of {}", bson::ToJson(id), collection.pair.ns);
  mirror::Add(collection.to_copy, id);
}

bool Copier::IsFleeting(const Collection& collection) const {
  return collection.is_recent && replacements_ >= kLeastReplacements &&
         collection.pair.documents + collection.changed <= most_fleeting_documents_;
}

bool Copier::has_fleeting() const {
  return std::ranges::any_of(collections_,
                             [&](const auto& each) { return IsFleeting(each.second); });
}

const Copier::Collection* Copier::FindOutrunning() const {
  const Collection* found = nullptr;
  for (const auto& [uuid, collection] : collections_) {
    if (IsReady(collection) || IsFleeting(collection)) continue;
    const auto outrun = outrun_.find(collection.pair.ns);
    if (outrun == outrun_.end() || outrun->second < kLeastOutrun) return nullptr;
    found = &collection;
  }
  return found;
}

bool Copier::copying_lasting() const {
  return std::ranges::any_of(collections_, [&](const auto& each) {
    return !each.second.pair.uncopied.empty() && !IsFleeting(each.second);
  });
}

bool Copier::lasting_settled() const {
  return std::ranges::all_of(collections_, [&](const auto& each) {
    return IsSettled(each.second) || IsFleeting(each.second);
  });
}

bool Copier::copying() const {
  return std::ranges::any_of(collections_,
                             [](const auto& each) { return !each.second.pair.uncopied.empty(); });
}

bool Copier::scanning() const {
  return copying() || std::ranges::any_of(collections_, [](const auto& each) {
           return !each.second.uncompared.empty();
         });
}

bool Copier::settled() const {
  return std::ranges::all_of(collections_, [](const auto& each) { return IsSettled(each.second); });
}

bool Copier::has_suspects() const {
  return std::ranges::any_of(collections_, [](const auto& each) {
    return !each.second.refused.empty() || !each.second.differing.empty();
  });
}

bool Copier::has_failure() const {
  return std::ranges::any_of(collections_,
                             [](const auto& each) { return each.second.failure.has_value(); });
}

}  // namespace underway::mirror
