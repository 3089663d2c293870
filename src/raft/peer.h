// The leader's record of one other member, and the stream of entries to it.
//
// Invariant: everything recorded came from one boot of the member, in this term. A reply with
// another nonce erases it, since the disk behind that boot may hold less.
//
// The stream is either probing, with empty appends, for a point where the logs agree, or sending
// entries without waiting for replies, up to Limits::in_flight_bytes.
#pragma once

#include <optional>
#include <vector>

#include "raft/node_state.h"
#include "raft/quorum.h"
#include "raft/window.h"

namespace underway::raft {

// Whether a member that has started without a unique index may serve. See leader_indexes.cc.
struct IndexQuestion {
  enum class Answer : uint8_t { kNone, kServe, kCopy };

  Position position = 0;  // It is about the indexes that had taken effect by here.
  Answer answer = Answer::kNone;
  uint64_t ticks_beside_holder = 0;
  Position withheld = 0;  // The entry that it can get only with the copy.
  bool copy_begun = false;
};

// What one boot of a member has told the leader.
struct PeerProgress {
  uint64_t nonce = 0;
  bool verified = false;
  bool empty_log = false;
  bool installing = false;
  Acknowledged<Position> match;  // Its durable log equals the leader's up to here.
  Acknowledged<uint64_t> round;
  Acknowledged<uint64_t> heard;  // A tick.
  Position confirmed = 0;        // It was still in this term after this entry was appended.
  Position applied = 0;          // At most `match`, since its store may be of another history.
  Position store_position = 0;   // As it says.
  Position equipped_at = 0;
  Position verify_position = 0;  // Of the Verify entry for this boot, if this leader logged one.
  uint64_t copy_at = 0;          // The tick at which it is to be sent for the unique indexes.
  Position last_equipped_at = 0;
  uint64_t reports_of_lack = 0;  // In a row.
  std::optional<IndexQuestion> question;
  Condition condition;
};

class Peer {
 public:
  Peer(NodeState& state, MemberId id);

  const MemberId& id() const { return id_; }
  const PeerProgress& progress() const { return progress_; }
  const Profile& profile() const { return profile_; }
  bool live() const;
  // Whether its binary is known to read all that this set may log and send.
  bool ReadsSetVersion() const;
  // Whether it holds entries that it has not synced.
  bool syncing() const { return received_ > progress_.match.any; }
  // How long entries have been due to it with nothing arriving.
  uint64_t StarvedTicks() const { return node_.now - fed_at_; }
  // Whether it copies a store, or is about to for the unique indexes.
  bool copies() const { return progress_.installing || SentForIndexes(); }
  // Whether it is known to be without a unique index.
  bool LacksIndexes() const;
  // Whether that keeps it from catching up for now.
  bool AwaitsIndexes() const;
  IndexQuestion* question() { return progress_.question ? &*progress_.question : nullptr; }

  // Call for every reply, first. True if the member needs a Verify entry.
  bool Hear(const Sender& sender);
  void SetVerifyPosition(Position position) { progress_.verify_position = position; }
  void On(const Sender& sender, const AppendReply& reply);
  void On(const Sender& sender, HeartbeatReply& reply);
  // Returns an order, without donors, if the log cannot bring the member up to date. That is so
  // too if it `needs_indexes` that are unique, and its log has gone back to before one of them.
  std::optional<SnapshotOrder> On(const AppendRefusal& refusal, bool needs_indexes);
  // False if the load was not this stream's.
  bool OnLoaded(uint64_t load_id, std::vector<Entry>& entries);
  void OnAppendsLost();
  void OnAppendsMoving();

  // If it is unverified, it must hold `last_verify`, besides its own Verify entry, to be verified.
  void SendHeartbeat(Heartbeat heartbeat, Position last_verify);
  // Sends what is due; entries only if `admitted`.
  void Flush(bool admitted);

 private:
  bool SentForIndexes() const;
  void HearOfIndexes(Position equipped_at, Position applied);
  void Match(const Sender& sender, Position durable);
  void Receive(Position position);
  void Rewind(Position previous, uint64_t delay_ticks);
  void SendEntries();
  void Send(std::vector<Entry> entries, size_t bytes, bool probe = false);

  NodeState& node_;
  const MemberId id_;
  PeerProgress progress_;
  Profile profile_;

  uint64_t stream_ = 1;
  bool probing_ = false;
  Position next_;
  Position commit_sent_ = 0;
  Window window_;
  uint64_t probe_at_;  // When to probe, if the member has not caught up or moved by then.
  uint64_t load_ = 0;  // In flight, if nonzero.

  Position ever_matched_ = 0;  // By any of its boots.
  Position received_ = 0;
  uint64_t fed_at_;
  uint32_t losses_ = 0;  // Of the connection, since an entry last arrived.
};

}  // namespace underway::raft
