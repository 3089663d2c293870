#include "sim/coverage.h"

#include <fmt/format.h>

#include <algorithm>

namespace underway::sim {
namespace {

constexpr std::array kFaultNames{"message loss",  "message delay",     "reordering",
                                 "partition",     "one-way partition", "pause",
                                 "disk stall",    "apply stall",       "crash",
                                 "power loss",    "power cut of all",  "unsynced lost",
                                 "old disk",      "damaged log",       "empty disk",
                                 "other machine", "past retention",    "handover",
                                 "membership"};
constexpr std::array kPhaseNames{"idle",  "queued",  "scan",    "merge",
                                 "drain", "verdict", "waiting", "migrate"};
constexpr std::array kOutcomeNames{"writes acknowledged",
                                   "leader reads on the leader",
                                   "leader reads through a follower",
                                   "session reads",
                                   "answers that used a new index",
                                   "answers while a committed index was unfinished",
                                   "answers that used a replaced index",
                                   "replaced indexes forgotten",
                                   "writes refused as duplicates",
                                   "builds committed",
                                   "unique builds committed",
                                   "builds aborted for duplicates",
                                   "builds resumed from a checkpoint",
                                   "migrations committed",
                                   "large statements resumed by a new leader",
                                   "elections won",
                                   "elections won by an unverified member",
                                   "stale disks verified",
                                   "restarts under a crash mark",
                                   "outdated crash marks refused",
                                   "voters added",
                                   "voters removed",
                                   "sets founded from a backup",
                                   "disks restored from before the set grew",
                                   "leaders replaced for making no progress",
                                   "followers left out for making no progress",
                                   "messages forwarded by a bridge",
                                   "partial partitions masked",
                                   "killed leaders replaced at once",
                                   "leads returned by priority",
                                   "elections won with priority 0",
                                   "changes of members beside cut links",
                                   "foundings held up by a member with the data",
                                   "sets that went back to a backup",
                                   "sets forced",
                                   "sets forced onto a store without a log",
                                   "forces refused",
                                   "stores attached from a history that was undone",
                                   "logs that did not fit their store",
                                   "kept logs put back",
                                   "times told by right clocks",
                                   "times told beside a wrong clock",
                                   "times refused for want of a majority"};
static_assert(kFaultNames.size() == static_cast<size_t>(Fault::kCount));
static_assert(kPhaseNames.size() == static_cast<size_t>(Phase::kCount));
static_assert(kOutcomeNames.size() == static_cast<size_t>(Outcome::kCount));

void AddEach(auto& sums, const auto& counts) {
  std::ranges::transform(sums, counts, sums.begin(), std::plus{});
}

}  // namespace

const char* Name(Fault fault) { return kFaultNames[static_cast<size_t>(fault)]; }

void Coverage::Add(const Coverage& other) {
  for (size_t fault = 0; fault < faults_.size(); ++fault) {
    AddEach(faults_[fault], other.faults_[fault]);
  }
  AddEach(outcomes_, other.outcomes_);
}

bool Coverage::HasZero() const {
  const auto has_zero = [](const auto& counts) { return std::ranges::count(counts, 0) > 0; };
  return has_zero(outcomes_) || std::ranges::any_of(faults_, has_zero);
}

std::string Coverage::Report() const {
  std::string out = fmt::format("{:<18}{:>10}\n", "fault \\ phase", fmt::join(kPhaseNames, ""));
  for (size_t fault = 0; fault < faults_.size(); ++fault) {
    out += fmt::format("{:<18}{:>10}\n", kFaultNames[fault], fmt::join(faults_[fault], ""));
  }
  out += '\n';
  for (size_t outcome = 0; outcome < outcomes_.size(); ++outcome) {
    out += fmt::format("{:<48}{:>12}\n", kOutcomeNames[outcome], outcomes_[outcome]);
  }
  return out;
}

}  // namespace underway::sim
