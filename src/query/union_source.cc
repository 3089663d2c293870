#include "query/union_source.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "query/sort.h"

namespace underway::query {
namespace {

bool BelongsTo(const Candidate& branch, bson::View document) {
  // From the outermost, whose conditions may guard an inner expression against failing.
  return std::ranges::all_of(std::views::reverse(branch.clauses), [&](const Clause& clause) {
    return FirstMatch(*clause.disjunction, document) == clause.position;
  });
}

// Moves to the next document of the branch's own. False at its end, or at a pause.
bool AdvanceBranch(const Candidate& branch, Source& source, Operation& op) {
  while (source.Advance(op)) {
    if (BelongsTo(branch, source.Current(op))) return true;
  }
  return false;
}

class UnionInTurn : public Source {
 public:
  UnionInTurn(const Candidate& candidate, SharedState& shared)
      : branches_(candidate.branches), shared_(shared) {}

  bool Advance(Operation& op) override {
    for (; !branches_.empty(); branches_ = branches_.subspan(1), source_.reset()) {
      if (source_ == nullptr) source_ = OpenSource(branches_.front(), shared_);
      if (AdvanceBranch(branches_.front(), *source_, op)) return true;
      if (shared_.paused) return false;
    }
    return false;
  }

  bson::View Current(Operation& op) override { return source_->Current(op); }
  size_t Park() override { return source_ != nullptr ? source_->Park() : 0; }

 private:
  std::span<const Candidate> branches_;  // that are left
  SharedState& shared_;
  std::unique_ptr<Source> source_;
};

class MergedUnion : public Source {
 public:
  MergedUnion(const Candidate& candidate, SharedState& shared)
      : candidate_(candidate),
        shared_(shared),
        key_(candidate.merged_by, candidate.merged_with),
        heads_(candidate.branches.size()) {
    for (size_t i = heads_.size(); i-- > 0;) spent_.push_back(i);
  }

  bool Advance(Operation& op) override {
    for (; !spent_.empty(); spent_.pop_back()) {
      const size_t i = spent_.back();
      Head& head = heads_[i];
      if (head.source == nullptr) head.source = OpenSource(candidate_.branches[i], shared_);
      if (AdvanceBranch(candidate_.branches[i], *head.source, op)) {
        const bson::View document = head.source->Current(op);
        const std::string_view key = key_.Of(document);
        head.memory.Set(key.size() + document.bytes().size());
        head.document = bson::Document(document);
        order_.emplace(key, i);
      } else if (shared_.paused) {
        return false;
      }
    }
    if (order_.empty()) return false;
    spent_.push_back(order_.extract(order_.begin()).value().second);
    return true;
  }

  bson::View Current(Operation&) override { return heads_[spent_.back()].document; }

  size_t Park() override {
    size_t bytes = 0;
    for (Head& head : heads_)
      bytes += head.memory.bytes() + (head.source ? head.source->Park() : 0);
    return bytes;
  }

 private:
  struct Head {
    std::unique_ptr<Source> source;
    bson::Document document;  // a copy, which outlasts a Park
    MemoryCharge memory;
  };

  const Candidate& candidate_;
  SharedState& shared_;
  SortKey key_;
  std::vector<Head> heads_;
  std::vector<size_t> spent_;                       // the branches that must move on
  std::set<std::pair<std::string, size_t>> order_;  // the others, by key
};

}  // namespace

std::unique_ptr<Source> OpenUnion(const Candidate& candidate, SharedState& shared) {
  if (candidate.ordered) return std::make_unique<MergedUnion>(candidate, shared);
  return std::make_unique<UnionInTurn>(candidate, shared);
}

size_t BranchOf(const Candidate& candidate, bson::View document) {
  const std::vector<Candidate>& branches = candidate.branches;
  // With $rand, a match may not match again.
  const size_t clause = FirstMatch(*candidate.disjunction, document).value_or(0);
  const auto first = std::ranges::lower_bound(
      branches, clause, {}, [](const Candidate& each) { return each.clauses.back().position; });
  const auto holds = [&](const Candidate& each) { return BelongsTo(each, document); };
  return std::find_if(first, branches.end() - 1, holds) - branches.begin();
}

}  // namespace underway::query
