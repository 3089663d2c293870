#include "raft/peer.h"

#include <algorithm>
#include <utility>

namespace underway::raft {
namespace {

// A member looks at its indexes once a tick, so a single report may only be out of date.
constexpr uint64_t kReportsThatShowLack = 8;

}  // namespace

Peer::Peer(NodeState& state, MemberId id)
    : node_(state),
      id_(std::move(id)),
      next_(state.log.last() + 1),
      probe_at_(state.now + kRetryTicks),
      fed_at_(state.now) {}

bool Peer::live() const {
  return progress_.heard.any != 0 &&
         node_.now - progress_.heard.any <= node_.limits().election_ticks;
}

bool Peer::ReadsSetVersion() const {
  return std::max(profile_.set_version, kOldestSetVersion) >= node_.config().set_version;
}

bool Peer::LacksIndexes() const { return progress_.reports_of_lack >= kReportsThatShowLack; }

bool Peer::AwaitsIndexes() const {
  return progress_.question && progress_.question->answer != IndexQuestion::Answer::kServe;
}

bool Peer::SentForIndexes() const {
  return progress_.question && progress_.question->answer == IndexQuestion::Answer::kCopy;
}

void Peer::HearOfIndexes(Position equipped_at, Position applied) {
  std::optional<IndexQuestion>& question = progress_.question;
  if (equipped_at != kAsksForIndexes) {
    question.reset();
  } else if (!question) {
    question = IndexQuestion{.position = node_.log.last()};
  }
  const bool stands = std::exchange(progress_.last_equipped_at, equipped_at) == equipped_at;
  // Replay brings back an index that was finished before a crash.
  const bool lacks = stands && (question ? applied >= question->position : applied > equipped_at);
  progress_.reports_of_lack = lacks ? progress_.reports_of_lack + 1 : 0;
}

bool Peer::Hear(const Sender& sender) {
  bool needs_verify = false;
  if (sender.nonce != progress_.nonce) {
    const bool rebooted = progress_.nonce != 0;
    // A late message can make an earlier boot look current. Logging every change of nonce makes
    // sure that whatever the earlier boot was credited with lapses again.
    needs_verify = rebooted || !sender.verified;
    progress_ = {.nonce = sender.nonce, .empty_log = true};
    received_ = 0;
    if (rebooted) Rewind(node_.log.last(), 0);
  }
  progress_.verified |= sender.verified;
  progress_.empty_log &= sender.empty_log;
  progress_.heard.Raise(node_.now, sender.verified);
  return needs_verify;
}

void Peer::Receive(Position position) {
  if (position <= received_) return;
  received_ = position;
  fed_at_ = node_.now;
  losses_ = 0;
}

void Peer::Match(const Sender& sender, Position durable) {
  durable = std::min(durable, node_.log.last());
  Receive(durable);
  if (durable > progress_.match.any && !probing_) probe_at_ = node_.now + kRetryTicks;
  progress_.match.Raise(durable, sender.verified);
  ever_matched_ = std::max(ever_matched_, durable);
  progress_.confirmed = std::max(progress_.confirmed, durable);
  window_.Acknowledge(durable);
}

void Peer::On(const Sender& sender, const AppendReply& reply) {
  Match(sender, reply.durable);
  Receive(std::min(reply.received, node_.log.last()));
  if (!probing_ || reply.stream != stream_) return;
  probing_ = false;
  next_ = std::min(reply.received, node_.log.last()) + 1;
}

void Peer::On(const Sender& sender, HeartbeatReply& reply) {
  Match(sender, reply.durable);
  progress_.confirmed = std::max(progress_.confirmed, reply.leader_last);
  if (reply.round >= progress_.round.any) {
    progress_.applied = std::min(reply.applied, progress_.match.any);
    progress_.store_position = reply.applied;
    progress_.installing = reply.installing;
    if (reply.equipped_at) HearOfIndexes(*reply.equipped_at, reply.applied);
  }
  progress_.round.Raise(reply.round, sender.verified);
  progress_.equipped_at = std::max(progress_.equipped_at, reply.equipped_at.value_or(Position()));
  if (reply.condition) progress_.condition = *reply.condition;
  if (reply.profile) profile_ = std::move(*reply.profile);
}

std::optional<SnapshotOrder> Peer::On(const AppendRefusal& refusal, bool needs_indexes) {
  if (refusal.stream != stream_) return std::nullopt;
  const LogIndex& log = node_.index();
  // By replaying the log, an empty member would vote before it has built the unique indexes.
  const bool wants_copy = node_.store.has_unique_indexes && refusal.hint.position == 0 &&
                          refusal.committed.position == 0;
  if (wants_copy && log.base().position == 0 && node_.commit > 0) {
    Rewind(log.last().position, kRetryTicks);
    return SnapshotOrder{.base = {*log.TermAt(Position(1)), Position(1)}};
  }
  const bool shares_commit = log.Has(refusal.committed);
  const bool diverged = !shares_commit && refusal.committed.position >= log.base().position;
  const std::optional<LogPoint> guess = log.LastPossibleMatch(refusal.hint);
  if (shares_commit || (guess && !diverged)) {
    const Position shared = std::max(guess ? guess->position : 0, refusal.committed.position);
    const Position unique = std::min(node_.store.unique_since, node_.commit);
    // One that never got so far was no part of the index's majority, and so has lost nothing.
    if (!needs_indexes || shared >= unique || ever_matched_ < unique) {
      progress_.copy_at = 0;
      Rewind(shared, 0);
      return std::nullopt;
    }
    // The others' reports of their indexes may be on their way.
    if (progress_.copy_at == 0) progress_.copy_at = node_.now + node_.limits().election_ticks;
    Rewind(log.last().position, kRetryTicks);
    if (node_.now < progress_.copy_at) return std::nullopt;
    return SnapshotOrder{.base = {*log.TermAt(unique), unique}};
  }
  Rewind(log.last().position, kRetryTicks);
  SnapshotOrder order{.base = log.base()};
  if (diverged) order.diverged = refusal.committed;
  return order;
}

void Peer::OnAppendsLost() {
  ++losses_;
  if (!probing_) Rewind(next_ - 1, 1);
}

// A large entry on a slow link is on its way. One that is begun again and again is not.
void Peer::OnAppendsMoving() {
  if (losses_ <= 1) fed_at_ = node_.now;
}

void Peer::Rewind(Position previous, uint64_t delay_ticks) {
  ++stream_;
  probing_ = true;
  next_ = previous + 1;
  commit_sent_ = 0;
  window_.Clear();
  probe_at_ = node_.now + delay_ticks;
  load_ = 0;
}

void Peer::SendHeartbeat(Heartbeat heartbeat, Position last_verify) {
  if (!progress_.verified && progress_.verify_position <= node_.commit && progress_.nonce != 0) {
    heartbeat.verify_position = std::max(progress_.verify_position, last_verify);
    heartbeat.verify_nonce = progress_.nonce;
  }
  heartbeat.history_id = node_.index().FingerprintAt(heartbeat.commit.position);
  node_.Send(id_, std::move(heartbeat));
}

void Peer::Flush(bool admitted) {
  admitted &= !SentForIndexes();
  const Position base = node_.index().base().position;
  if (next_ <= base) Rewind(base, 0);
  if (!probing_ && admitted) SendEntries();
  const bool window_full = window_.bytes() >= node_.limits().in_flight_bytes;
  const Position due = window_full ? next_ - 1 : node_.log.last();
  if (received_ >= due || !admitted || !live() || progress_.installing) fed_at_ = node_.now;
  if (!probing_ && progress_.match.any + 1 >= next_) {
    probe_at_ = node_.now + kRetryTicks;
  } else if (node_.now >= probe_at_ && live() && !progress_.installing) {
    // A probe follows the entries on their connection, so a refusal proves that some were lost.
    probe_at_ = node_.now + kRetryTicks;
    Send({}, 0, true);
  }
  if (!probing_ && commit_sent_ < std::min(node_.commit, next_ - 1)) Send({}, 0);
}

void Peer::SendEntries() {
  const LocalLog& log = node_.log;
  const Limits& limits = node_.limits();
  while (next_ <= log.last() && load_ == 0 && window_.bytes() < limits.in_flight_bytes) {
    if (next_ < log.first_cached()) {
      if (live()) load_ = node_.RequestLoad(next_, log.last(), limits.append_bytes);
      return;
    }
    std::vector<Entry> entries;
    entries.reserve(std::min<size_t>(log.last() + 1 - next_, limits.append_bytes / 256));
    const size_t bytes = log.Copy(next_, log.last(), limits.append_bytes, entries);
    Send(std::move(entries), bytes);
  }
}

bool Peer::OnLoaded(uint64_t load_id, std::vector<Entry>& entries) {
  if (load_id != load_) return false;
  load_ = 0;
  if (next_ <= node_.index().base().position) return true;
  const size_t bytes = node_.log.KeepCurrent(next_, entries);
  if (entries.empty()) {
    Rewind(next_ - 1, kRetryTicks);
  } else {
    Send(std::move(entries), bytes);
  }
  return true;
}

void Peer::Send(std::vector<Entry> entries, size_t bytes, bool probe) {
  const LogPoint previous{*node_.index().TermAt(next_ - 1), next_ - 1};
  next_ = next_ + entries.size();
  if (!entries.empty()) window_.Add(next_ - 1, bytes);
  commit_sent_ = node_.commit;
  node_.Send(id_, Append{stream_, probe, previous, node_.commit, std::move(entries),
                         node_.index().FingerprintAt(previous.position)});
}

}  // namespace underway::raft
