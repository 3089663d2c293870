#include "sim/disk.h"

#include <algorithm>

#include "base/check.h"

namespace underway::sim {
namespace {

replica::LogFacts Describe(const LogVolume& log) {
  return {log.exists, log.state, log.Index(), {log.mark.nonce, log.mark.syncs}, log.lost_tail};
}

replica::StoreFacts Describe(const Store& store) {
  return {store.position, store.history, store.history.term != 0};
}

}  // namespace

std::optional<Term> LogVolume::TermAt(Position position) const {
  if (position < base.point.position || position > last()) return std::nullopt;
  if (position == base.point.position) return base.point.term;
  return entries[position - base.point.position - 1].term;
}

void Disk::Write(const raft::Write& write, size_t count) {
  if (write.state) state = *write.state;
  if (count == 0) return;
  const Position first = write.entries.front().position;
  CHECK(first > std::max(base.point.position, store.position) && first <= last() + 1);
  entries.resize(first - base.point.position - 1);
  entries.insert(entries.end(), write.entries.begin(), write.entries.begin() + count);
}

std::vector<raft::Entry> LogVolume::Load(const raft::LoadRequest& request) const {
  std::vector<raft::Entry> loaded;
  if (request.first <= base.point.position) return loaded;
  size_t bytes = 0;
  for (Position position = request.first;
       position <= std::min(request.last, last()) && bytes < request.max_bytes; ++position) {
    loaded.push_back(entries[position - base.point.position - 1]);
    bytes += sizeof(raft::Entry) + loaded.back().payload.size();
  }
  return loaded;
}

void LogVolume::Trim(const raft::LogBase& to) {
  entries.erase(entries.begin(), entries.begin() + (to.point.position - base.point.position));
  base = to;
}

void LogVolume::LoseEntriesAfter(Position position) {
  mark = {};
  lost_tail = exists;
  entries.resize(position - base.point.position);
}

raft::LogIndex LogVolume::Index() const {
  raft::LogIndex index(base);
  for (const raft::Entry& entry : entries) index.Append(entry);
  return index;
}

replica::RecoveryPlan Disk::PlanRecovery(const std::optional<Mark>& crash_mark,
                                         size_t seeds) const {
  replica::RecoveryFacts facts{.store = Describe(store),
                               .log = Describe(*this),
                               .has_had_log = has_had_log,
                               .directory_set_id = set_id,
                               .restoring = restoring,
                               .seeds = seeds};
  if (kept) facts.kept = Describe(*kept);
  if (crash_mark) facts.mark = {crash_mark->nonce, crash_mark->syncs};
  return replica::PlanRecovery(facts);
}

void Disk::Recover(const replica::RecoveryPlan& plan) {
  if (plan.put_kept_back) log() = LogVolume(*kept);
  if (plan.remove_kept) kept.reset();
  if (plan.keep_log) kept = std::make_shared<LogVolume>(log());
  while (plan.apply_log && store.position < last()) {
    store.ApplyAndMaintain(entries[store.position - base.point.position]);
  }
  if (plan.reset_log) {
    entries.clear();
    base = replica::FreshBase(Describe(store), store.digest | 1);
  }
  state = plan.state;
  exists = has_had_log = true;
  lost_tail = restoring = false;
}

}  // namespace underway::sim
