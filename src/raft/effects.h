// What a Node asks of its driver. The parts of one Effects may be carried out in any order and at
// once: the node itself holds back whatever must wait for the disk.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "raft/message.h"

namespace underway::raft {

struct HardState {
  Term term = 0;
  MemberId vote;              // In `term`. Empty if none.
  bool knows_commit = false;  // This disk has held a committed entry.
  // The rest is for recovery. See replica/recovery_plan.h.
  uint64_t epoch_set_id = 0;  // The set from which it learnt the epoch of `term`. Zero if unknown.
  // A store that this log has brought past here has saved its History.
  Position stamped_after = kMaxPosition;
  // A committed entry of the last term that this disk knew to have one. It tells two histories
  // apart after a reboot, and means nothing once the log has replaced it.
  LogPoint committed;

  bool operator==(const HardState&) const = default;
};

std::string EncodeHardState(const HardState& state);
HardState DecodeHardState(std::string_view bytes);

// Writes reach the disk in order of `id`, and within one the state comes before the entries: a
// crash may leave any prefix of that sequence. Answered by Node::OnPersisted.
struct Write {
  uint64_t id = 0;
  std::optional<HardState> state;
  std::vector<Entry> entries;  // Consecutive. The first replaces all at and after its position.
};

// The storage-read interface: asks for durable entries that have left the node's cache, from
// `first` to at most `last`, stopping once `max_bytes` are reached. Answered by Node::OnLoaded.
struct LoadRequest {
  uint64_t id = 0;
  Position first = 0;
  Position last = 0;
  size_t max_bytes = 0;
};

struct Outgoing {
  MemberId to;
  Message message;
};

// Settles every unsettled ticket up to `ticket`. Results come in ticket order.
struct ReadResult {
  uint64_t ticket = 0;
  // Read once this is applied. Nothing if there is no leader to ask, or it did not answer.
  std::optional<Position> position;
};

// Asks for a copy of a store that, with any committed entries spooled after it, reaches
// `at_least`. Answered by Node::OnSnapshotInstalled or Node::OnSnapshotAbandoned. Until then the
// node writes no entries, hands out none to apply and does not stand for election.
struct SnapshotNeed {
  Position at_least = 0;
  std::vector<MemberId> donors;  // Best first: current followers, then the leader.
  // Refuse a copy that ends in an earlier term: its donor has lost its log since it was chosen.
  Term least_term = 0;
};

struct ReceivedNote {
  MemberId from;
  std::string text;
};

struct Effects {
  std::vector<Outgoing> messages;  // May be dropped when a peer is down or its queue is full.
  std::optional<Write> write;
  std::vector<LoadRequest> loads;
  // Consecutive and committed. Answered by Node::OnApplied. A store must not flush one before
  // Node::durable_commit reaches it, or a crash would leave the store ahead of its log.
  std::vector<Entry> apply;
  std::vector<ReadResult> reads;
  std::vector<ReceivedNote> notes;  // On the leader only.
  std::optional<SnapshotNeed> snapshot;
  std::string_view yields_because;  // For the operator, if this leader has decided to hand over.
  // Role, term, leader, verification, configuration, writability or installing has changed.
  bool status_changed = false;
};

}  // namespace underway::raft
