// Knows the one true history, and throws Violation when a member departs from it.
#pragma once

#include <fmt/core.h>

#include <map>
#include <set>
#include <stdexcept>
#include <vector>

#include "raft/node.h"
#include "sim/store.h"

namespace underway::sim {

class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <class... Args>
void Require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
  if (!holds) throw Violation(fmt::format(format, std::forward<Args>(args)...));
}

class Oracle {
 public:
  Oracle(Coverage& coverage, const Replicated& origin);

  // The greatest position that any member has known to be committed.
  Position committed() const { return origin_ + terms_.size() - 1; }
  // The newest state that any member has applied.
  const Replicated& latest() const { return states_.back(); }
  const raft::Config& config() const { return config_; }

  // Whether the true history has passed through this state.
  bool Includes(const Replicated& state) const;
  // The last position up to which `log` holds the committed entries.
  Position AgreesThrough(const raft::LogIndex& log) const;
  // An operator goes on from `log`, and gives up what it lacks.
  void Rewind(const raft::LogIndex& log);

  void OnElected(const MemberId& member, const raft::Node& node);
  // The member's commit position has risen from `before`.
  void OnCommit(const MemberId& member, const raft::Node& node, Position before);
  void OnApply(const MemberId& member, const raft::Entry& entry);
  void OnReady(const MemberId& member, catalog::IndexId index);
  void OnDurablyComplete(const MemberId& member, catalog::JobId job);

  void CheckAnswer(const MemberId& member, Position position, const Put& query,
                   DocumentSet answer) const;
  // Documents and complete indexes, in both directions.
  void CheckStore(const MemberId& member, const Store& store) const;

 private:
  const Replicated& At(Position position) const { return states_.at(position - origin_); }
  void Extend(const raft::Entry& entry);
  void CheckReplacements(const catalog::Catalog& before, const catalog::Catalog& after);
  void CheckJobs(const catalog::Catalog& before, const catalog::Catalog& after);

  Coverage& coverage_;
  const Position origin_;
  // These three are indexed by position, from the origin.
  std::vector<Term> terms_{0};
  std::vector<raft::Payload> payloads_{1};
  std::vector<Replicated> states_;

  Term committed_in_ = 0;  // A term by which all of them were committed.
  std::map<Term, MemberId> leaders_;
  raft::Config config_;
  size_t fewest_voters_ = raft::kMaxVoters;
  size_t most_voters_ = 0;
  std::map<catalog::IndexId, std::set<MemberId>> ready_;
  std::map<catalog::JobId, std::set<MemberId>> completed_;
};

}  // namespace underway::sim
