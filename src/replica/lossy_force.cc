#include "replica/lossy_force.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace underway::replica {
namespace {

// The positions of two sets do not compare, and only the operator knows which disk is the wrong
// one.
std::optional<Error> RefuseOtherSet(const Status& status, const std::vector<MemberId>& named,
                                    const MemberStatus& fresh) {
  for (const MemberStatus& member : status.members) {
    if (!member.reachable || !raft::Contains(named, member.id) || fresh.data_set_id == 0 ||
        member.data_set_id == 0 || member.data_set_id == fresh.data_set_id) {
      continue;
    }
    return Error(
        Code::kIllegalOperation,
        fmt::format("the store of {} is of another set than the data of {}, or one of them "
                    "predates a restore or a force. Mount the right disk, or name only the "
                    "survivors whose data you want to keep",
                    fresh.id, member.id));
  }
  return std::nullopt;
}

// For when either side may hold writes that the other lacks. The choice that saves them is first.
std::string BothChoices(const MemberId& fresh) {
  return fmt::format(
      "force the others, then add {0}, which loses any writes that only it holds. It "
      "first saves its store. Or force {0} alone, then empty the others and add them, "
      "which loses any that only they hold. Copy their directories before you empty them",
      fresh);
}

// A store that release 0.5.0 or earlier ran last does not name its set, so more entries in it may
// be another set's.
std::optional<Error> RefuseUnknownSet(const Status& status, const std::vector<MemberId>& named,
                                      const MemberStatus& fresh) {
  for (const MemberStatus& member : status.members) {
    if (&member == &fresh || !member.reachable || !raft::Contains(named, member.id) ||
        member.durable == 0 || (fresh.data_set_id != 0 && member.data_set_id != 0)) {
      continue;
    }
    const MemberId& unknown = fresh.data_set_id == 0 ? fresh.id : member.id;
    return Error(Code::kIllegalOperation,
                 fmt::format("{} has lost its log, and nothing shows that its store is this set's. "
                             "Either {}",
                             unknown, BothChoices(unknown)));
  }
  return std::nullopt;
}

}  // namespace

const MemberId* FindUnheard(const Status& status, const std::vector<MemberId>& named) {
  for (const MemberId& id : named) {
    const auto member = std::ranges::find(status.members, id, &MemberStatus::id);
    if (member == status.members.end() || !member->reachable) return &id;
  }
  return nullptr;
}

// The newest log leads a forced set, and a fresh one is the oldest, however much its store holds.
// A log lacks some of that if it ends sooner, or in an earlier term: then its end never committed.
std::optional<Error> RefuseLossyForce(const Status& status, const std::vector<MemberId>& named) {
  const MemberStatus* fresh = nullptr;
  Term fresh_term = 0;
  std::vector<raft::LogPoint> ends;
  Position committed = 0;  // In one of the logs, and so in the newest.
  for (const MemberStatus& member : status.members) {
    if (!member.reachable || !raft::Contains(named, member.id)) continue;
    if (member.log_is_fresh) {
      if (fresh == nullptr || std::pair(member.durable, member.last_term) >
                                  std::pair(fresh->durable, fresh->last_term)) {
        fresh = &member;
      }
      fresh_term = std::max(fresh_term, member.last_term);
    } else {
      ends.push_back({member.last_term, member.durable});
      committed = std::max(committed, member.applied);
    }
  }
  if (fresh == nullptr || fresh->durable == 0) return std::nullopt;
  if (std::optional<Error> refusal = RefuseOtherSet(status, named, *fresh)) return refusal;
  if (std::optional<Error> refusal = RefuseUnknownSet(status, named, *fresh)) return refusal;
  if (ends.empty()) return std::nullopt;
  const raft::LogPoint newest = std::ranges::max(ends);
  const bool may_hold = fresh->durable <= newest.position && fresh_term <= newest.term;
  if (may_hold && (fresh->durable <= committed || fresh->last_term != 0)) {
    return std::nullopt;
  }
  if (const MemberId* unheard = FindUnheard(status, named)) {
    return Error(
        Code::kIllegalOperation,
        fmt::format("{} has lost its log, and its store may hold more than the logs that this "
                    "member knows of. But it does not hear {}. Check that every survivor runs. "
                    "Another may know more, if you name that one first. "
                    "If none does, {}",
                    fresh->id, *unheard, BothChoices(fresh->id)));
  }
  if (may_hold) {
    return Error(
        Code::kIllegalOperation,
        fmt::format("{} has lost its log, and nothing shows that the others' logs hold its "
                    "store's writes after position {}. That store is at position {}, and the "
                    "newest log ends at {}. Either {}",
                    fresh->id, committed, fresh->durable, newest.position, BothChoices(fresh->id)));
  }
  return Error(Code::kIllegalOperation,
               fmt::format("{0} has lost its log, but its store is at position {1} and the others' "
                           "logs end {2}. To keep those writes, force {0} "
                           "alone, then empty the others and add them",
                           fresh->id, fresh->durable,
                           fresh->durable > newest.position ? fmt::format("by {}", newest.position)
                                                            : "in an earlier term"));
}

// The ends of two logs do not settle it: a later term can lack an entry that a still later one has
// committed, and terms repeat once a history has been undone.
std::optional<Error> RefuseOtherHistory(const raft::LogIndex& log, const MemberStatus& fresh) {
  const Term logged = log.TermAt(fresh.durable).value_or(Term());
  if (logged == 0 || fresh.last_term == 0 ||
      (logged == fresh.last_term && log.HistoryAt(fresh.durable).id == fresh.store_history_id)) {
    return std::nullopt;
  }
  return Error(Code::kIllegalOperation,
               fmt::format("{} has lost its log, and its store holds writes that the newest log "
                           "lacks. Either {}",
                           fresh.id, BothChoices(fresh.id)));
}

}  // namespace underway::replica
