#include "replica/recovery_plan.h"

#include <algorithm>

#include "raft/node_state.h"

namespace underway::replica {
namespace {

// Whether the log is the one that the mark describes, and reaches it.
bool Vouches(const log::Mark::Value& mark, const LogFacts& log) {
  return !log.lost_tail && log.end.nonce == mark.nonce && log.end.sequence >= mark.sequence;
}

// The set in which the log's term counts. In any other, a later epoch would tell every member that
// a force has left it out. Zero if unknown.
uint64_t SetOf(const LogFacts& log) {
  const raft::Config& config = log.index.config();
  return config.founded() ? config.set_id : log.state.epoch_set_id;
}

// A kept log takes over the term and the vote of the log that stood in for it.
raft::HardState StateOnReturn(const LogFacts& kept, const LogFacts& stand_in) {
  raft::HardState state = kept.state;
  const raft::HardState& later = stand_in.state;
  const bool other_epoch = raft::EpochOf(later.term) > raft::EpochOf(state.term);
  if (later.term < state.term || (other_epoch && SetOf(stand_in) != SetOf(kept))) return state;
  if (later.term > state.term || !later.vote.empty()) state.vote = later.vote;
  state.term = later.term;
  state.knows_commit |= later.knows_commit;
  return state;
}

// Nobody can verify a lone voter, so a loss that it can prove makes it wait for an operator.
void JudgeOnlyCopy(const RecoveryFacts& facts, const LogFacts& log, RecoveryPlan& plan) {
  const raft::Config& config = log.index.config();
  if ((config.founded() ? config.Voters().size() : facts.seeds) != 1) return;
  // A mark of another log proves nothing after a clean stop: the operator may have emptied the
  // disk.
  plan.note_behind =
      facts.mark && plan.behind_mark && (facts.mark->nonce == log.end.nonce || facts.crashed_here);
  // With others in `--members`, the set may have grown since this log, and they are asked first.
  plan.lost_only_copy =
      log.lost_tail || (facts.seeds == 1 && (plan.note_behind || log.noted_behind));
}

}  // namespace

bool Fits(const StoreFacts& store, const LogFacts& log) {
  if (!log.index.TermAt(store.position)) return false;
  const History logged = log.index.HistoryAt(store.position);
  if (store.history.id != 0 || logged.id != 0) return store.history.id == logged.id;
  // The entry is from before set version 7, so its set and its term must do.
  if (store.history.term != 0 && logged.term != 0 && store.history != logged) return false;
  if (store.stamped) return true;
  // At its base, a log has the store that it began on, which may be a copy from an older release.
  return !log.of_other_store &&
         store.position <= std::max(log.state.stamped_after, log.index.base().position);
}

RecoveryPlan PlanRecovery(const RecoveryFacts& facts) {
  const StoreFacts& store = facts.store;
  const bool stands_in = facts.kept && !facts.log.has_held_entries();
  const LogFacts& log = stands_in && Fits(store, *facts.kept) ? *facts.kept : facts.log;
  const bool fits = Fits(store, log);
  const bool vouched = facts.mark && Vouches(*facts.mark, log);

  RecoveryPlan plan{.put_kept_back = &log != &facts.log};
  plan.remove_kept = plan.put_kept_back || facts.log.has_held_entries();
  plan.verified = vouched && fits;
  plan.behind_mark = facts.mark && !vouched;
  plan.lost_log = !log.exists && (facts.has_had_log || (store.position > 0 && !facts.restoring));
  plan.misfit = log.exists && !fits;
  JudgeOnlyCopy(facts, log, plan);

  plan.state = plan.put_kept_back ? StateOnReturn(log, facts.log) : log.state;
  plan.state.epoch_set_id = SetOf(log);
  const uint64_t own_set =
      store.history.set_id != 0 ? store.history.set_id : facts.directory_set_id;
  const bool foreign = plan.misfit && SetOf(log) != 0 && SetOf(log) != own_set;
  const bool stray_epoch = plan.misfit && SetOf(log) == 0 && raft::EpochOf(log.state.term) > 0;
  if (foreign || stray_epoch) plan.state = {};  // It is then like a log that was lost.
  // A disk that has lost something must not help to found a new set.
  plan.state.knows_commit |= plan.misfit || plan.lost_log || plan.lost_only_copy;

  const bool fresh = log.index.last().term == 0;
  plan.keep_log = plan.misfit && !fresh;
  if (plan.keep_log || log.lost_tail) {
    using enum RecoveryPlan::SetAside;
    plan.set_log_aside = foreign ? kForTheOperator : kUntilCaughtUp;
  }
  plan.apply_log = plan.lost_only_copy && fits;
  const bool lacks_base_id = fresh && store.position > 0 && log.index.config().base_id == 0;
  plan.reset_log = !fits || plan.lost_only_copy || lacks_base_id;
  plan.state.stamped_after =
      plan.reset_log ? 0 : std::min(plan.state.stamped_after, log.index.last().position);
  return plan;
}

raft::LogBase FreshBase(const StoreFacts& store, uint64_t base_id) {
  return {.point = {.term = 0, .position = store.position},
          .config = {.base_id = store.position > 0 ? base_id : 0, .history_id = store.history.id}};
}

}  // namespace underway::replica
