// The documents that a filter picks at the end of the log: a plan over a snapshot, corrected by
// every entry logged since.
//
// Invariant: after Refresh, the matches are those of the state just before the entries that wait in
// feed(). So a statement that none of those disturbs runs as if alone, phantoms included.
//
// A multi statement keeps only the matches that it changes. It counts the others: the plan's
// documents, plus those that have begun to match since, less those that have ceased to.
//
// One thread uses it at a time. While that thread is away, in a long scan or in a queue, a thread
// of the selection's own follows the feed.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <exception>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/memory_hold.h"
#include "query/find.h"
#include "query/text_match.h"
#include "store/indexes/entry_tally.h"
#include "write/action.h"
#include "write/feed.h"
#include "write/permit.h"
#include "write/searches.h"
#include "write/statements/piece_writer.h"

namespace underway::write {

// The index entries that one atomic change may touch, which every member holds in memory.
inline constexpr size_t kMaxAtomicEntryBytes = store::kMaxChangeEntryBytes;
// Any number of statements may hold this much. Those with more take turns.
inline constexpr size_t kMaxSmallSelectionBytes = size_t{16} << 20;

class Selection {
 public:
  // Thrown by Refresh if it would outgrow kMaxSmallSelectionBytes and another has the permit.
  struct NeedsPermit {};

  // `action`, `operation` and `permit` must outlive it. A multi statement that would change more
  // than `most_documents` is too large to be atomic.
  Selection(const Action& action, const Basis& basis, Services& services, Operation& operation,
            Permit& permit, size_t most_documents);
  ~Selection();

  // Brings the matches up to date. With `lock`, the collection's other writers then wait until the
  // selection ends. False if a multi statement is too large to be atomic: nothing may follow.
  bool Refresh(bool lock);
  // Keeps up with the feed until the next Refresh.
  void FollowInBackground();
  // After SendSome, it needs the same writer.
  StatementResult StageIn(Draft& draft, PieceWriter* piece_writer);
  const Feed& feed() const { return feed_; }
  // The definition that it was made under. It is of no use under another.
  const std::shared_ptr<const Rules>& rules() const { return rules_; }

  // Of a multi statement's edits that are not in pieces yet.
  size_t unsent_weight() const { return totals_.weight - sent_weight_; }
  // Of all its edits, in pieces.
  Footprint footprint(Verb verb) const;
  // Sends the next of the unsent. False at the end of a pass: edits redone meanwhile wait for the
  // next.
  bool SendSome(PieceWriter& piece_writer);

 private:
  struct Match {
    std::string sort_key;  // Of a single-document statement, which evaluates only its choice.
    Proposal proposal;     // Of a multi statement. Another's has only the filter's failure.
  };
  // What the statement makes of a document that an entry has changed.
  struct Change {
    std::string_view id_key;
    Position position;
    std::optional<Match> match;
  };
  struct Changed {
    Position position;
    bool matches;
  };
  // Of a single-document statement's filter, on a document that an entry has changed.
  struct Failure {
    std::string sort_key;
    Error error;
    size_t bytes;
  };
  // Of the matches' edits.
  struct Totals {
    void Add(const Proposal& proposal, int64_t times);

    size_t effect_bytes = 0;
    size_t stated_bytes = 0;  // Without the details of updates, of which users know nothing.
    size_t entry_bytes = 0;
    size_t old_fields_bytes = 0;
    size_t document_bytes = 0;
    size_t detail_bytes = 0;
    size_t weight = 0;
    size_t claims = 0;
    int64_t modified = 0;
  };
  using Matches = absl::btree_map<std::string, Match>;

  const filter::Filter& filter() const { return text_ ? text_->filter() : action_.filter(); }
  void OpenPlan();
  std::optional<bson::View> NextPlanned();
  void Pull();
  void AwaitMemory();
  bool Satisfied() const;
  void ConsiderPlanned(bson::View document);
  void StopFollowing();
  void CatchUp(Operation& operation);
  bool RecordChanges(std::vector<Change>& changes);
  void ForgetOldChanges(std::shared_ptr<const store::Snapshot> snapshot);
  std::optional<bson::View> CheckedVersion(std::string_view id_key, store::Record& record) const;
  bool Matched(std::string_view id_key) const;
  bool MayBeMatch(std::string_view id_key) const;
  std::optional<Match> Evaluate(std::optional<bson::View> document,
                                std::optional<query::SortKey>& sort) const;
  std::string SortKeyOf(bson::View document, std::optional<query::SortKey>& sort) const;
  Match EvaluateMatch(bson::View document, std::optional<query::SortKey>& sort) const;
  void Record(const std::string& id_key, std::optional<Match> match);
  void KeepFailure(const std::string& id_key, std::string sort_key, const Error& error);
  void ThrowReachedFailure() const;
  void Forget(Matches::iterator match);
  void WithdrawStale(PieceWriter& piece_writer);
  bool Disturbs(const Batch& batch);
  bool MayMatch(std::optional<bson::View> document);
  Matches::const_iterator Choice() const;

  const Action& action_;
  const std::string_view ns_;
  const std::shared_ptr<const Rules> rules_;
  Services& services_;
  Operation& operation_;
  const bool multi_;
  const bool sorted_;
  const size_t most_documents_;
  // One each for the plan's documents and the feed's, which two threads evaluate at once. Neither
  // is set for the sort {$natural: 1}.
  std::optional<query::SortKey> plan_sort_, feed_sort_;
  Permit& permit_;

  const std::shared_ptr<const store::Snapshot> planned_at_;
  const std::unique_ptr<const query::TextMatch> text_;  // Null unless the filter has $text.
  std::unique_ptr<query::Plan> plan_;
  int64_t plan_limit_ = 0;  // Keeps a sort small. It grows when later entries supersede them all.
  int64_t plan_returned_ = 0;
  std::string planned_id_;  // The plan's last document.
  std::atomic<bool> plan_ended_ = false;

  // Guards the next group while the follower runs.
  std::mutex mutex_;
  Matches matches_;
  std::map<std::string, Failure> failures_;  // By _id key. None is among the matches.
  size_t failure_bytes_ = 0;
  // Short hashes of the _id keys of a multi statement's matches without an edit, past or present.
  absl::flat_hash_set<uint16_t> unedited_;
  Totals totals_;
  MemoryHold memory_;  // For them, and for logging and applying them.
  bool too_large_ = false;
  // Where each document last changed, while the plan runs or matches are counted. One that is not
  // here is as in `checked_at_`, and none of `matches_` is left out if it has changed since
  // `planned_at_`. Only the thread that follows the feed changes these two.
  absl::flat_hash_map<std::string, Changed> changed_;
  std::shared_ptr<const store::Snapshot> checked_at_;
  std::exception_ptr follower_error_;

  // From the first SendSome on: the _id keys of edits still to send, and of those to withdraw.
  std::optional<absl::btree_set<std::string>> unsent_;
  std::vector<std::string> stale_;
  std::string sent_through_;
  size_t sent_weight_ = 0;

  Operation judging_;  // The budget of the filter while the sequencer judges.
  Clock::duration catch_up_time_{};
  size_t caught_up_ = 0;  // Changes looked at in that time.
  int64_t gained_ = 0;    // What they have added to the number of a multi statement's matches.

  std::optional<Searches::Listing> listing_;  // Once it has proved long.
  Feed feed_;  // It ends first, so that no writer waits while the matches are freed.
  Operation following_;
  std::jthread follower_;
};

}  // namespace underway::write
