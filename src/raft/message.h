// Messages between members. Any may be lost, repeated, delayed or reordered at no cost to safety.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "raft/entry.h"

namespace underway::raft {

inline constexpr uint8_t kProtocolVersion = 1;

// The sender, as it was when it sent the message.
struct Sender {
  Term term = 0;
  uint64_t set_id = 0;  // Zero until it knows that its set's founding has committed.
  uint64_t nonce = 0;
  bool verified = false;
  bool empty_log = false;
  bool knows_commit = false;
};

// What a member's binary and command line say.
struct Profile {
  int set_version = 0;          // The newest that it reads.
  uint32_t storage_format = 0;  // The newest that it knows.
  std::vector<MemberId> seeds;  // `--members`.
};

// What a member knows of its own fitness to lead. See fitness.h.
struct Condition {
  bool works = true;
  bool aside = false;
  uint32_t yields = 0;
  uint32_t steady_seconds = 0;
};

struct VoteRequest {
  bool pre_vote = false;  // Asks whether a vote would be granted, and changes nothing.
  Term term = 0;          // The term that the sender stands for.
  LogPoint last;
  bool forced = false;
  std::vector<MemberId> voters;  // Only when founding or forcing a set: its members, sorted.
  // In a force that the sender has taken over, the survivor that the operator asked. Its vote is
  // the proof that the operator still waits.
  std::optional<MemberId> sponsor;
  std::optional<uint64_t> forced_at;  // See Election::ForcedAt.
};

struct CommittedEntry {
  LogPoint point;
  uint64_t fingerprint = 0;  // See LogIndex::FingerprintAt.
};

struct VoteReply {
  bool pre_vote = false;
  Term term = 0;  // Of the request.
  uint64_t candidate_nonce = 0;
  bool granted = false;
  bool other_seeds = false;  // Refused because the two would found different sets.
  // The last that the voter knows of. Only if granted.
  std::optional<CommittedEntry> committed;
};

struct Append {
  uint64_t stream = 0;  // Changes when the leader rewinds, so that it can ignore older replies.
  bool probe = false;   // Wants a reply even if that says nothing new.
  LogPoint previous;
  Position commit = 0;
  std::vector<Entry> entries;
  std::optional<uint64_t> history_id;  // The fingerprint of `previous`.
};

struct AppendReply {
  uint64_t stream = 0;
  Position received = 0;  // The sender's log equals the leader's up to here,
  Position durable = 0;   // and is synced up to here.
};

struct AppendRefusal {
  uint64_t stream = 0;
  LogPoint hint;       // The logs cannot agree past this.
  LogPoint committed;  // The sender cannot rewind past this. Of term 0 if it has diverged.
};

// Part of a heartbeat.
struct ApplyProgress {
  Position majority = 0;  // A majority of the voters have applied this.
  Position awaited = 0;   // Report each step of applying up to here, unasked.
};

struct Heartbeat {
  uint64_t round = 0;
  Position last = 0;
  LogPoint commit;
  // If nonzero, Verify(receiver, verify_nonce) is committed, at or before this position. The
  // receiver is verified once it holds the greatest such position that it has been sent.
  Position verify_position = 0;
  uint64_t verify_nonce = 0;
  bool wants_profile = false;
  std::optional<ApplyProgress> apply;
  std::optional<uint64_t> history_id;  // As in Append, of `commit`. Only with `apply`.
  // The voters in touch, fittest first. See succession.h.
  std::optional<std::vector<MemberId>> line;
};

// In place of `equipped_at`: the sender lacks a unique index, and has not caught up. No index takes
// effect so early.
inline constexpr Position kAsksForIndexes = 1;

struct HeartbeatReply {
  uint64_t round = 0;        // Echoed.
  Position leader_last = 0;  // Echoed: the term is confirmed after this entry was appended.
  Position durable = 0;      // As in AppendReply.
  Position applied = 0;
  bool installing = false;
  std::optional<Profile> profile;
  // StoreState::equipped_at. From a voter only with its profile.
  std::optional<Position> equipped_at;
  std::optional<Condition> condition;  // In answer to a heartbeat with a `line`.
};

// Tells a member that the leader's log cannot bring it up to date.
struct SnapshotOrder {
  LogPoint base;                     // The leader sends no entry up to here.
  std::optional<LogPoint> diverged;  // The receiver committed this, and the set did not.
  std::vector<MemberId> donors;
  // The log would do, but for the unique indexes. Sent only to a member that asked for them.
  std::optional<bool> for_indexes;
};

// Hands leadership over: the receiver stands for election at once.
struct TimeoutNow {};

struct ReadRequest {
  uint64_t id = 0;
};

struct ReadReply {
  uint64_t id = 0;
  Position position = 0;
};

// The application's own word to the leader.
struct Note {
  std::string text;
};

// Tells a member that the set was forced without it. The sender's term says the rest.
struct LeftOut {};

// Tells a member to give up this boot's nonce, and its crash mark, and be verified again.
struct Outdated {
  uint64_t nonce = 0;
};

struct Message {
  // An alternative's index is its number on the wire: add new ones at the end.
  using Body = std::variant<VoteRequest, VoteReply, Append, AppendReply, AppendRefusal, Heartbeat,
                            HeartbeatReply, SnapshotOrder, TimeoutNow, ReadRequest, ReadReply, Note,
                            LeftOut, Outdated>;
  Sender sender;
  Body body;
};

// Appends go in order on one connection. Everything else goes on another, and may overtake them.
inline bool IsBulk(const Message& message) { return std::holds_alternative<Append>(message.body); }

// Appends the message to `out`, version first. The transport frames it and names its sender.
void EncodeMessage(const Message& message, std::string& out);

// Entries share `frame`. Throws Error if it is malformed or of an unknown version.
Message DecodeMessage(const Payload& frame);

}  // namespace underway::raft
