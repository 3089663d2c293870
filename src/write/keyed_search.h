// Finds what a statement changes by its key, so that it can share a log entry as one by _id does.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "write/action.h"
#include "write/feed.h"

namespace underway::write {

// The key of a unique index that every match of the statement must have, if there is one. Whoever
// takes that key later claims it, so Draft::FindHolder can stand in for a plan.
std::optional<Claim> UniqueKeyOf(const Action& action, const Draft& draft);

// For the statements of one draft that have equalities on the same paths, which need not be unique.
//
// A plan finds a statement's matches in the snapshot. The documents that have changed since, in the
// log or in the draft, are kept by a hash of their values at those paths. The draft then reads each
// of both kinds afresh, and so conflicts with any later change of it.
//
// Invariant: a later entry disturbs feed() if it gives any document the values of a statement that
// needed all of its matches, or found none. So each statement runs as if alone.
class KeyedSearch {
 public:
  // `draft` must have a collection, and outlive it. Throws as Feed does.
  KeyedSearch(Draft& draft, Sequencer& sequencer, const Action& first);

  // Whether a statement is of a kind that it may run.
  static bool Suits(const Action& action);

  // Nothing, with nothing staged, if it needs a Selection: it has other paths, or proves long.
  // Throws the statement's error.
  std::optional<StatementResult> Run(const Action& action, Operation& operation);
  const Feed& feed() const { return feed_; }

 private:
  // A document with an array on a path may have any values.
  static constexpr uint64_t kAnyValues = 0;

  std::optional<uint64_t> HashOf(const Action& action) const;
  std::optional<uint64_t> HashOf(bson::View document) const;
  void NoteChange(std::string_view id_key, bson::View document);
  void NoteOwnEdits();
  bool Disturbs(const Batch& batch) const;
  bool AddPlanned(const Action& action, size_t most, Operation& operation,
                  std::vector<std::string>& id_keys) const;
  std::optional<StatementResult> RunOnAll(const Action& action, std::vector<std::string> id_keys);

  Draft& draft_;
  std::vector<std::string> paths_;
  absl::flat_hash_map<uint64_t, std::vector<std::string>> changed_;  // _id keys, with repeats.
  absl::flat_hash_set<uint64_t> asked_;
  size_t own_edits_ = 0;  // That are in `changed_`.
  bool follows_ = true;   // False if too much has changed.
  Feed feed_;
};

}  // namespace underway::write
