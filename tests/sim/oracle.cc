#include "sim/oracle.h"

#include <algorithm>

namespace underway::sim {

Oracle::Oracle(Coverage& coverage, const Replicated& origin)
    : coverage_(coverage), origin_(origin.position), states_{origin} {}

bool Oracle::Includes(const Replicated& state) const {
  return state.position >= origin_ && state.position <= latest().position &&
         At(state.position).digest == state.digest;
}

Position Oracle::AgreesThrough(const raft::LogIndex& log) const {
  Position position = log.base().position;
  while (position < committed() && log.TermAt(position + 1) == terms_[position + 1 - origin_]) {
    ++position;
  }
  return position;
}

void Oracle::Rewind(const raft::LogIndex& log) {
  const Position fork = AgreesThrough(log);
  const size_t kept = fork + 1 - origin_;
  terms_.resize(kept);
  terms_.back() = *log.TermAt(fork);
  states_.resize(std::min(states_.size(), kept));
  payloads_.resize(states_.size());
  config_ = log.ConfigAt(fork);
  committed_in_ = 0;
  leaders_.clear();
}

void Oracle::OnElected(const MemberId& member, const raft::Node& node) {
  coverage_.Count(Outcome::kElection);
  if (!node.verified()) coverage_.Count(Outcome::kUnverifiedLeader);
  const auto [first, is_first] = leaders_.emplace(node.term(), member);
  Require(is_first, "P1: {} won term {}, which {} had won", member, node.term().number(),
          first->second);
  // Slow votes may elect a leader whose term is already over. It can do no harm.
  Require(node.term() <= committed_in_ || node.log().Has({terms_.back(), committed()}),
          "P1: {} leads term {} without committed entry {}", member, node.term().number(),
          committed());
}

void Oracle::OnCommit(const MemberId& member, const raft::Node& node, Position before) {
  const Position first = std::max(before, node.log().base().position) + 1;
  for (Position position = first; position <= node.commit(); ++position) {
    const Term term = *node.log().TermAt(position);
    if (position == committed() + 1) {
      terms_.push_back(term);
      committed_in_ = std::max(committed_in_, node.term());
    }
    Require(term == terms_.at(position - origin_), "P1: {} committed another entry at {}", member,
            position);
  }
}

void Oracle::OnApply(const MemberId& member, const raft::Entry& entry) {
  Require(entry.position <= committed(), "P1: {} applied uncommitted {}", member, entry.position);
  const size_t offset = entry.position - origin_;
  if (offset == states_.size()) Extend(entry);
  Require(entry.term == terms_[offset] && entry.payload.bytes() == payloads_.at(offset).bytes(),
          "P1: {} applied another entry at {}", member, entry.position);
}

void Oracle::Extend(const raft::Entry& entry) {
  payloads_.push_back(entry.payload);
  Replicated next = latest();
  next.Apply(entry);
  if (next.catalog != latest().catalog) {
    CheckJobs(*latest().catalog, *next.catalog);
    CheckReplacements(*latest().catalog, *next.catalog);
  }
  next.ForEachIndex([&](size_t collection, const catalog::Index& index) {
    Require(!index.spec.unique || index.state != catalog::IndexState::kCommitted ||
                !HasDuplicate(EntriesOf(next.data[collection], FieldOf(index))),
            "P4: unique index {} has duplicates at {}", index.id, entry.position);
  });
  states_.push_back(std::move(next));

  if (entry.kind != raft::EntryKind::kConfig) return;
  const raft::Config config = raft::DecodeConfig(entry.payload.bytes());
  const size_t voters = config.Voters().size();
  if (config_.founded()) {
    Require(config.set_id == config_.set_id, "P6: the set was founded twice");
    if (voters > config_.Voters().size()) coverage_.Count(Outcome::kVoterAdded);
    if (voters < config_.Voters().size()) coverage_.Count(Outcome::kVoterRemoved);
  } else if (origin_ != 0) {
    coverage_.Count(Outcome::kFoundedFromBackup);
  }
  config_ = config;
  fewest_voters_ = std::min(fewest_voters_, voters);
  most_voters_ = std::max(most_voters_, voters);
}

void Oracle::CheckJobs(const catalog::Catalog& before, const catalog::Catalog& after) {
  std::set<MemberId> migrating;
  for (const auto& [id, job] : after.jobs) {
    migrating.insert(job.copiers.begin(), job.copiers.end());
    const auto switches = [&](const MemberId& member) { return !job.copiers.contains(member); };
    Require(std::ranges::count_if(job.slots, switches) <= 1,
            "P5: several members may switch at once in job {}", id);
    const catalog::Job* was = before.FindJob(id);
    if (was == nullptr || was->state == job.state) continue;
    Require(was->running(), "P4: job {} ended twice", id);
    if (job.state == catalog::JobState::kAborted) {
      if (job.error->code() == Code::kDuplicateKey) {
        coverage_.Count(Outcome::kBuildAbortedForDuplicates);
      }
      continue;
    }
    Require(2 * completed_[id].size() > fewest_voters_,
            "P4: job {} committed when only {} members had ever completed it", id,
            completed_[id].size());
    coverage_.Count(job.kind == catalog::JobKind::kMigration ? Outcome::kMigrationCommitted
                    : job.enforced                           ? Outcome::kUniqueBuildCommitted
                                                             : Outcome::kBuildCommitted);
  }
  Require(migrating.size() <= std::max<size_t>(1, (most_voters_ - 1) / 2),
          "P5: {} members hold turns to copy at once", migrating.size());
}

// A name passes from one committed index to the next, and the old one stays until no voter needs
// it.
void Oracle::CheckReplacements(const catalog::Catalog& before, const catalog::Catalog& after) {
  for (const auto& [ns, was] : before.collections) {
    const catalog::Collection& now = *after.Find(ns);
    for (const catalog::Index& index : was->indexes) {
      const catalog::Index* named = now.FindIndex(index.spec.name);
      if (index.state != catalog::IndexState::kCommitted || named == nullptr) continue;
      Require(named->state == catalog::IndexState::kCommitted && now.FindIndex(index.id) != nullptr,
              "P5: index {} was not kept for its successor", index.id);
    }
    for (const catalog::Index& retired : was->retired) {
      const catalog::Index* successor = now.FindIndex(retired.spec.name);
      if (successor == nullptr || now.FindIndex(retired.id) != nullptr) continue;
      Require(ready_[successor->id].size() >= fewest_voters_,
              "P5: index {} was forgotten when only {} members had its successor", retired.id,
              ready_[successor->id].size());
      coverage_.Count(Outcome::kRetiredIndexForgotten);
    }
  }
}

void Oracle::OnReady(const MemberId& member, catalog::IndexId index) {
  ready_[index].insert(member);
}

void Oracle::OnDurablyComplete(const MemberId& member, catalog::JobId job) {
  completed_[job].insert(member);
}

void Oracle::CheckAnswer(const MemberId& member, Position position, const Put& query,
                         DocumentSet answer) const {
  const IndexEntries truth = EntriesOf(At(position).data[query.collection], query.field);
  Require(answer == Lookup(truth, query.value), "P2: {} gave a wrong answer at {}", member,
          position);
}

void Oracle::CheckStore(const MemberId& member, const Store& store) const {
  if (store.position < origin_) return;  // It has yet to receive the backup.
  const Data& truth = At(store.position).data;
  Require(store.data == truth, "P1: {} holds other documents at {}", member, store.position);
  for (const auto& [id, index] : store.indexes) {
    Require(!index.complete() || index.entries == EntriesOf(truth[index.collection], index.field),
            "P4: index {} is wrong on {} at {}", id, member, store.position);
  }
}

}  // namespace underway::sim
