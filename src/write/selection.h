// The documents that a filter picks at the end of the log: a plan over a snapshot, corrected by
// the overlay.
//
// Invariant: after Refresh, the matches are those of the state at watch().position, so a statement
// that no later entry disturbs runs as if alone, phantoms included. Two kinds of statement have
// their matches rechecked but can miss documents that began to match meanwhile: a scan so long that
// the overlay cannot keep up with it, and a filter too costly to run while other writers wait.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <memory>
#include <optional>
#include <string>

#include "query/find.h"
#include "write/action.h"
#include "write/shipment.h"

namespace underway::write {

// The effects of one statement that take effect as one atomic change.
inline constexpr size_t kMaxAtomicBytes = size_t{16} << 20;
// And the index entries that it changes, which every member holds in memory for that one change.
inline constexpr size_t kMaxAtomicEntryBytes = size_t{256} << 20;

class Selection {
 public:
  // `action` and `operation` must outlive it.
  Selection(const Action& action, const Basis& basis, Operation& operation);

  // Brings the matches up to date, renewing the draft if it is outrun. False if a multi statement
  // is too large to be atomic: only NextId may follow.
  bool Refresh(Sequencer& sequencer, Draft& draft);
  // After ShipSome, it needs the same shipment.
  StatementResult StageIn(Draft& draft, Shipment* shipment);
  const Watch& watch() const { return watch_; }

  // Of a multi statement's edits that are not shipped.
  size_t unshipped_weight() const { return totals_.weight - shipped_weight_; }
  // Sends the next of them. False at the end of a pass: edits redone meanwhile wait for the next.
  bool ShipSome(Shipment& shipment);

  // The _id of each document picked, once.
  std::optional<std::string> NextId();

 private:
  struct Match {
    // Of a single-document statement, which evaluates only its choice.
    bson::Document old;
    std::string sort_key;
    // Of a multi statement, which keeps no old document.
    Proposal proposal;
  };
  // Of the matches' edits.
  struct Totals {
    void Add(const Proposal& proposal, int64_t times);

    size_t effect_bytes = 0;
    size_t entry_bytes = 0;
    size_t old_fields_bytes = 0;
    size_t weight = 0;
    size_t claims = 0;
    int64_t modified = 0;
  };
  using Matches = absl::btree_map<std::string, Match>;

  void OpenPlan();
  std::optional<std::pair<std::string, bson::View>> NextPlanned();
  void Pull(const Basis& basis);
  void Consider(const std::string& id_key, std::optional<bson::View> document, const Basis& basis);
  void Reconsider(const std::string& id_key, const Basis& basis);
  void CatchUpWith(const Batch& batch, const Basis& basis);
  void WithdrawStale(Shipment& shipment);
  void Forget(Matches::iterator match);
  bool Disturbs(const Batch& batch);
  bool MayMatch(std::optional<bson::View> document);
  bool TooLarge() const;
  Matches::const_iterator Choice() const;

  const Action& action_;
  std::string_view ns_;
  Operation& operation_;
  const bool multi_;
  std::optional<query::SortKey> sort_key_;

  std::shared_ptr<const store::Snapshot> planned_at_;
  std::unique_ptr<query::Plan> plan_;
  int64_t plan_limit_ = 0;  // Keeps a sort small. It grows when the overlay supersedes them all.
  int64_t plan_returned_ = 0;
  std::string planned_id_;  // The plan's last document.

  Matches matches_;
  absl::flat_hash_set<std::string> superseded_;  // Whatever the plan says of these is out of date.
  bool plan_ended_ = false;
  Totals totals_;
  Watch watch_;
  Operation judging_;  // The budget of the filter while the sequencer judges.
  bool too_costly_ = false;

  // From the first ShipSome on: the _id keys of edits still to ship, and of those to withdraw.
  std::optional<absl::btree_set<std::string>> unshipped_;
  std::vector<std::string> stale_;
  std::string shipped_through_;
  size_t shipped_weight_ = 0;
};

}  // namespace underway::write
