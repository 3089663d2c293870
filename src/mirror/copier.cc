#include "mirror/copier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <atomic>

#include "bson/json.h"
#include "bson/key.h"

namespace underway::mirror {
namespace {

// How long a round scans. Changes wait meanwhile.
constexpr auto kScanTime = std::chrono::milliseconds(300);
constexpr size_t kLeastTaskIds = 200;
constexpr size_t kMaxTaskIds = 1000;
constexpr size_t kMaxTaskIdBytes = 256 << 10;
constexpr size_t kMaxRangeTasks = 1024;
constexpr size_t kMaxSuspects = 100'000;  // Of one kind in one collection.
// With more, a restart copies their collection again.
constexpr size_t kMaxSavedIds = 500;
// A key's former holder may be written in the same round as the second attempt.
constexpr int kStrikes = 3;

}  // namespace

// Of some `_id`s, or else of a range.
struct Copier::Task {
  Collection& collection;
  Action action;
  std::vector<const Ids::value_type*> ids;
  Range* range = nullptr;
};

Copier::Copier(const Set& source, const Set& target, const Control& control,
               std::vector<Pair> pairs, uint64_t time, int64_t docs_per_second,
               const std::stop_token& stop)
    : where_(control.scope.where), throttle_(docs_per_second), time_(time) {
  for (size_t i = 0; i < kWorkers; ++i)
    workers_.push_back({Link(source, stop), Link(target, stop)});
  pool_.ParallelFor(kWorkers, [&](size_t i) {
    Authorize(workers_[i].target, control);
    TakeSession(workers_[i].target, control, i);
  });
  for (Pair& pair : pairs) {
    Collection& collection = collections_[pair.source_uuid];
    for (const bson::Document& id : std::exchange(pair.unwritten, {}))
      mirror::Add(collection.to_copy, id["_id"]);
    collection.pair = std::move(pair);
  }
}

std::vector<Pair> Copier::Pairs() const {
  std::vector<Pair> pairs;
  size_t ids = 0;
  for (const auto& [uuid, collection] : collections_) {
    Pair& pair = pairs.emplace_back(collection.pair);
    if (ids + collection.refused.size() > kMaxSavedIds) {
      pair.uncopied = CutAt({});
      continue;
    }
    ids += collection.refused.size();
    for (const auto& [key, suspect] : collection.refused)
      pair.unwritten.push_back(IdDocument(suspect.id));
  }
  return pairs;
}

void Copier::SetPairs(const std::vector<Pair>& pairs) {
  std::map<std::string, Collection> next;
  for (const Pair& pair : pairs) {
    Collection& collection = next[pair.source_uuid] = std::move(collections_[pair.source_uuid]);
    if (collection.pair.target_uuid != pair.target_uuid) Restart(collection = {pair});
    collection.pair.ns = pair.ns;
  }
  collections_ = std::move(next);
}

void Copier::Restart(Collection& collection) {
  lister_.reset();
  Pair& pair = collection.pair;
  pair.copied = collection.compared = 0;
  try {
    pair.uncopied = Survey(workers_.front().source, pair, where_);
  } catch (const Error&) {
    pair.uncopied = CutAt({});  // Any ranges will do, and the copy meets an error that lasts.
  }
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
    if (changed.redefined) collection.indexes = IndexState::kStale;
    if (changed.changed_database) Restart(collection);
    for (const auto& [key, id] : changed.ids) {
      collection.refused.erase(key);
      collection.differing.erase(key);
    }
    changed.ids.merge(collection.to_copy);
    collection.to_copy = std::move(changed.ids);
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

void Copier::SetComparing(bool on) {
  lister_.reset();
  comparing_ = on;
  differences_ = 0;
  for (auto& [uuid, collection] : collections_) {
    collection.uncompared =
        on ? Survey(workers_.front().source, collection.pair, where_) : std::vector<Range>();
    collection.compared = 0;
  }
}

void Copier::ListIds() try {
  const size_t portion = throttle_.Portion(kMaxTaskIds);
  const Deadline deadline = Clock::now() + kScanTime;
  size_t listed = 0;
  for (auto& [uuid, collection] : collections_) {
    if (CopiesRanges(collection)) continue;
    Pair& pair = collection.pair;
    const bool copies = !pair.uncopied.empty();
    std::vector<Range>& ranges = copies ? pair.uncopied : collection.uncompared;
    Ids& ids = copies ? collection.to_copy : collection.to_compare;
    while (!ranges.empty()) {
      if (listed >= kWorkers * kMaxTaskIds || !throttle_.Await(deadline)) return;
      if (std::exchange(listed_, uuid) != uuid || !lister_)
        lister_.emplace(workers_.front().source, workers_.front().target, pair, where_, time_);
      const size_t before = ids.size();
      if (!lister_->Next(portion, ids, copies ? pair.copied : collection.compared)) {
        ranges.clear();
        lister_.reset();
      }
      throttle_.Charge(ids.size() - before);
      listed += ids.size() - before;
    }
  }
} catch (const Error&) {
  lister_.reset();
  throw;
}

std::deque<Copier::Task> Copier::MakeTasks() {
  std::deque<Task> tasks;
  const auto add_ids = [&](Collection& collection, Action action, const Ids& ids) {
    const size_t most = std::clamp(ids.size() / kWorkers + 1, kLeastTaskIds, kMaxTaskIds);
    size_t bytes = kMaxTaskIdBytes;
    for (const Ids::value_type& id : ids) {
      if (bytes >= kMaxTaskIdBytes || tasks.back().ids.size() == most) {
        tasks.push_back({collection, action});
        bytes = 0;
      }
      tasks.back().ids.push_back(&id);
      bytes += id.first.size();
    }
  };
  for (auto& [uuid, collection] : collections_) {
    if (CopiesRanges(collection)) {
      for (const Range& range : collection.pair.uncopied) EraseWithin(collection.to_copy, range);
    }
    add_ids(collection, comparing_ ? Action::kCopyAndReadBack : Action::kCopy, collection.to_copy);
    add_ids(collection, Action::kCompare, collection.to_compare);
  }
  const size_t most = tasks.size() + kMaxRangeTasks;
  for (auto& [uuid, collection] : collections_) {
    if (!CopiesRanges(collection)) continue;
    const bool copies = !collection.pair.uncopied.empty();
    if (!copies && collection.differing.size() > kMaxSuspects) continue;
    for (Range& range : copies ? collection.pair.uncopied : collection.uncompared) {
      if (tasks.size() == most) return tasks;
      tasks.push_back({collection, copies ? Action::kCopy : Action::kCompare, {}, &range});
    }
  }
  return tasks;
}

// Leaves a range that is done without bounds.
void Copier::Work(Worker& worker, Task& task, Deadline deadline) {
  Collection& collection = task.collection;
  std::vector<Finding> findings;
  int64_t count = 0;
  Documents documents(worker.source, worker.target, collection.pair, where_, time_, findings);
  const absl::Cleanup report = [&] {
    const std::lock_guard lock(mutex_);
    std::ranges::move(findings, std::back_inserter(collection.findings));
    (task.action == Action::kCompare ? collection.compared : collection.pair.copied) += count;
    read_time_ = std::max(read_time_, documents.read_time());
  };
  if (task.range == nullptr) {
    documents.Take(task.action, task.ids);
  } else if (documents.Take(task.action, *task.range, throttle_, deadline, count)) {
    *task.range = {};
  }
}

void Copier::Round() {
  for (Worker& worker : workers_) {
    if (worker.target.in_doubt()) Fence(worker.target);
  }
  ListIds();
  {
    std::deque<Task> tasks = MakeTasks();
    const absl::Cleanup drop_done_ranges = [this] {
      for (auto& [uuid, collection] : collections_) {
        for (auto* ranges : {&collection.pair.uncopied, &collection.uncompared}) {
          std::erase_if(*ranges, [](const Range& range) { return range.from.empty(); });
        }
      }
    };
    std::atomic<size_t> next = 0;
    pool_.ParallelFor(std::min(kWorkers, tasks.size()), [&](size_t worker) {
      Deadline deadline = kNoDeadline;
      for (size_t i = 0; Clock::now() < deadline && (i = next++) < tasks.size();) {
        if (tasks[i].range != nullptr) deadline = std::min(deadline, Clock::now() + kScanTime);
        Work(workers_[worker], tasks[i], deadline);
      }
    });
  }
  const bool complete = !copying();
  for (auto& [uuid, collection] : collections_) Judge(collection, complete);
}

void Copier::Judge(Collection& collection, bool complete) {
  const Ids copied = std::exchange(collection.to_copy, {});
  const auto refused_before = std::exchange(collection.refused, {});
  std::vector<Finding> findings = std::exchange(collection.findings, {});
  collection.to_compare.clear();
  std::ranges::sort(findings, {}, &Finding::kind);
  for (Finding& finding : findings) {
    const std::string key = bson::Key(finding.id);
    if (finding.kind == Finding::Kind::kRefused) {
      Suspect suspect =
          refused_before.contains(key) ? refused_before.at(key) : Suspect{finding.id, read_time_};
      if (complete && collection.indexes == IndexState::kMatched && passed_ > suspect.time) {
        suspect = {finding.id, read_time_, suspect.strikes + 1};
      }
      if (suspect.strikes == kStrikes || collection.refused.size() > kMaxSuspects) {
        throw Halt("the document {:.200} of {} conflicts with another that the target has: {}",
                   bson::ToJson(finding.id), collection.pair.ns, finding.reason);
      }
      collection.refused[key] = std::move(suspect);
      collection.to_copy[key] = finding.id;
    } else if (collection.refused.contains(key)) {
      continue;
    } else if (finding.kind == Finding::Kind::kAltered) {
      NoteDifference(collection, finding.id);
    } else if (!copied.contains(key)) {
      collection.differing[key] = {finding.id, read_time_};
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
  return !scanning() && std::ranges::all_of(collections_, [](const auto& each) {
    return each.second.differing.empty();
  });
}

bool Copier::has_unwritten() const {
  return std::ranges::any_of(collections_,
                             [](const auto& each) { return !each.second.refused.empty(); });
}

}  // namespace underway::mirror
