// The wire form of a message: version, kind, sender, then the body's fields in declared order.
// Each structure lists its fields once, for both directions.
#include "raft/message.h"

#include <concepts>
#include <tuple>
#include <utility>

#include "raft/coding.h"

namespace underway::raft {
namespace {

template <class T>
auto Fields(T& m) {
  using Plain = std::remove_const_t<T>;
  if constexpr (std::same_as<Plain, LogPoint>) {
    return std::tie(m.term, m.position);
  } else if constexpr (std::same_as<Plain, CommittedEntry>) {
    return std::tie(m.point, m.fingerprint);
  } else if constexpr (std::same_as<Plain, Sender>) {
    return std::tie(m.term, m.set_id, m.nonce, m.verified, m.empty_log, m.knows_commit);
  } else if constexpr (std::same_as<Plain, Condition>) {
    return std::tie(m.works, m.aside, m.yields, m.steady_seconds);
  } else if constexpr (std::same_as<Plain, Profile>) {
    return std::tie(m.set_version, m.storage_format, m.seeds);
  } else if constexpr (std::same_as<Plain, VoteRequest>) {
    return std::tie(m.pre_vote, m.term, m.last, m.forced, m.voters);
  } else if constexpr (std::same_as<Plain, VoteReply>) {
    return std::tie(m.pre_vote, m.term, m.candidate_nonce, m.granted, m.other_seeds);
  } else if constexpr (std::same_as<Plain, AppendReply>) {
    return std::tie(m.stream, m.received, m.durable);
  } else if constexpr (std::same_as<Plain, AppendRefusal>) {
    return std::tie(m.stream, m.hint, m.committed);
  } else if constexpr (std::same_as<Plain, Heartbeat>) {
    return std::tie(m.round, m.last, m.commit, m.verify_position, m.verify_nonce, m.wants_profile);
  } else if constexpr (std::same_as<Plain, ApplyProgress>) {
    return std::tie(m.majority, m.awaited);
  } else if constexpr (std::same_as<Plain, HeartbeatReply>) {
    return std::tie(m.round, m.leader_last, m.durable, m.applied, m.installing, m.profile);
  } else if constexpr (std::same_as<Plain, SnapshotOrder>) {
    return std::tie(m.base, m.diverged, m.donors);
  } else if constexpr (std::same_as<Plain, ReadRequest>) {
    return std::tie(m.id);
  } else if constexpr (std::same_as<Plain, ReadReply>) {
    return std::tie(m.id, m.position);
  } else if constexpr (std::same_as<Plain, Note>) {
    return std::tie(m.text);
  } else if constexpr (std::same_as<Plain, Outdated>) {
    return std::tie(m.nonce);
  } else if constexpr (std::same_as<Plain, Append>) {
    return std::tie(m.stream, m.probe, m.previous, m.commit);  // The entries follow.
  } else {
    static_assert(std::same_as<Plain, TimeoutNow> || std::same_as<Plain, LeftOut>);
    return std::tie();
  }
}

// Optional fields that later releases added. Those that end a message and are empty are left out,
// so that an earlier release can read it.
template <class T>
auto LaterFields(T& m) {
  using Plain = std::remove_const_t<T>;
  if constexpr (std::same_as<Plain, VoteRequest>) {
    return std::tie(m.sponsor, m.forced_at);
  } else if constexpr (std::same_as<Plain, VoteReply>) {
    return std::tie(m.committed);
  } else if constexpr (std::same_as<Plain, Append>) {
    return std::tie(m.history_id);
  } else if constexpr (std::same_as<Plain, Heartbeat>) {
    return std::tie(m.history_id, m.line);
  } else if constexpr (std::same_as<Plain, HeartbeatReply>) {
    return std::tie(m.equipped_at, m.condition);
  } else if constexpr (std::same_as<Plain, SnapshotOrder>) {
    return std::tie(m.for_indexes);
  } else {
    return std::tie();
  }
}

class Encoder {
 public:
  explicit Encoder(std::string& out) : out_(out) {}

  void Put(const std::string& text) { PutBytes(out_, text); }
  void Put(Term term) { Put(term.number()); }
  void Put(Position position) { Put(position.number()); }
  void Put(const std::vector<MemberId>& members) { PutMembers(out_, members); }
  template <class T>
  void Put(const std::optional<T>& value) {
    Put(value.has_value());
    if (value) Put(*value);
  }
  template <class T>
  void Put(const T& value) {
    if constexpr (std::integral<T>) {
      PutVarint(out_, value);
    } else {
      std::apply([&](const auto&... field) { (Put(field), ...); }, Fields(value));
      if constexpr (std::same_as<T, Append>) PutEntries(value.entries);
      if constexpr (std::same_as<T, Heartbeat>) {
        if (value.apply) Put(*value.apply);
      }
      std::apply([&](const auto&... field) { PutLater(field...); }, LaterFields(value));
    }
  }

 private:
  void PutLater() {}
  void PutLater(const auto& first, const auto&... rest) {
    if (!(first || ... || rest)) return;
    Put(first);
    PutLater(rest...);
  }

  void PutEntries(const std::vector<Entry>& entries) {
    constexpr size_t kMaxEntryHeaderBytes = 24;
    size_t size = out_.size() + kMaxEntryHeaderBytes;
    for (const Entry& entry : entries) size += kMaxEntryHeaderBytes + entry.payload.size();
    out_.reserve(size);
    PutVarint(out_, entries.size());
    for (const Entry& entry : entries) {
      Put(entry.term);
      PutFixed(out_, entry.kind);
      PutBytes(out_, entry.payload.bytes());
    }
  }

  std::string& out_;
};

class Decoder {
 public:
  explicit Decoder(const Payload& frame) : frame_(frame), in_(frame.bytes()) {}

  Message Decode() {
    ExpectVersion(in_, kProtocolVersion, "a peer's message");
    const auto kind = in_.Fixed<uint8_t>();
    Message message;
    Get(message.sender);
    GetBody(kind, message.body);
    if (!in_.done()) Fail(Code::kProtocolError, "a peer's message has bytes past its end");
    return message;
  }

 private:
  template <size_t kKind = 0>
  void GetBody(size_t kind, Message::Body& body) {
    if constexpr (kKind == std::variant_size_v<Message::Body>) {
      Fail(Code::kProtocolError, "a peer sent a message of unknown kind {}", kind);
    } else if (kind == kKind) {
      Get(body.emplace<kKind>());
    } else {
      GetBody<kKind + 1>(kind, body);
    }
  }

  void Get(std::string& text) { text = in_.Bytes(); }
  void Get(Term& term) { term = Term(in_.Varint()); }
  void Get(Position& position) { position = Position(in_.Varint()); }
  void Get(std::vector<MemberId>& members) { members = ReadMembers(in_); }
  template <class T>
  void Get(std::optional<T>& value) {
    if (in_.Varint() != 0) Get(value.emplace());
  }
  template <class T>
  void Get(T& value) {
    if constexpr (std::integral<T>) {
      value = static_cast<T>(in_.Varint());
    } else {
      std::apply([&](auto&... field) { (Get(field), ...); }, Fields(value));
      if constexpr (std::same_as<T, Append>) GetEntries(value);
      if constexpr (std::same_as<T, Heartbeat>) {
        if (!in_.done()) Get(value.apply.emplace());
      }
      std::apply([&](auto&... field) { ((in_.done() ? void() : Get(field)), ...); },
                 LaterFields(value));
    }
  }

  void GetEntries(Append& append) {
    constexpr uint64_t kMaxReservedEntries = 1 << 14;  // The count is not trusted yet.
    const uint64_t count = in_.Varint();
    append.entries.reserve(std::min(count, kMaxReservedEntries));
    Term least_term = std::max<Term>(append.previous.term, 1);
    for (uint64_t i = 1; i <= count; ++i) {
      const Term term(in_.Varint());
      if (term < least_term) Fail(Code::kProtocolError, "a peer sent entries whose terms fall");
      least_term = term;
      append.entries.push_back({.position = append.previous.position + i,
                                .term = term,
                                .kind = ReadEnum(in_, EntryKind::kVerify, "log entry kind"),
                                .payload = frame_.Share(in_.Bytes())});
    }
  }

  const Payload& frame_;
  Reader in_;
};

}  // namespace

void EncodeMessage(const Message& message, std::string& out) {
  PutFixed(out, kProtocolVersion);
  PutFixed(out, static_cast<uint8_t>(message.body.index()));
  Encoder encoder(out);
  encoder.Put(message.sender);
  std::visit([&](const auto& body) { encoder.Put(body); }, message.body);
}

Message DecodeMessage(const Payload& frame) { return Decoder(frame).Decode(); }

}  // namespace underway::raft
