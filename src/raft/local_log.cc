#include "raft/local_log.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/check.h"

namespace underway::raft {

LocalLog::LocalLog(HardState state, LogIndex index, size_t cache_bytes)
    : state_(std::move(state)),
      index_(std::move(index)),
      max_cached_bytes_(cache_bytes),
      durable_(last()),
      written_(last()) {}

uint64_t LocalLog::StalledTicks(uint64_t now) const {
  return pending_.empty() ? 0 : now - pending_.front().began;
}

void LocalLog::SetVote(Term term, MemberId vote) {
  CHECK(term > state_.term || (term == state_.term && state_.vote.empty()));
  state_.term = term;
  state_.vote = std::move(vote);
  state_changed_ = true;
  vote_write_ = next_write_;
}

void LocalLog::ForgetTerm() {
  CHECK(index_.last().term == 0);
  state_.term = 0;
  state_.vote.clear();
  state_.epoch_set_id = 0;
  state_changed_ = true;
}

void LocalLog::SetKnowsCommit() {
  state_.knows_commit = true;
  state_changed_ = true;
}

void LocalLog::SetCommitted(LogPoint point) {
  state_.committed = point;
  committed_changed_ = true;
}

void LocalLog::Add(Entry entry) {
  const bool replaces = entry.position <= last();
  index_.Append(entry);  // First, since it may throw.
  if (replaces) Truncate(entry.position - 1);
  cached_bytes_ += Weight(entry);
  cache_.push_back(std::move(entry));
}

void LocalLog::Truncate(Position last_kept) {
  while (!cache_.empty() && cache_.back().position > last_kept) {
    cached_bytes_ -= Weight(cache_.back());
    cache_.pop_back();
  }
  durable_ = std::min(durable_, last_kept);
  written_ = std::min(written_, last_kept);
  for (PendingWrite& write : pending_) write.last = std::min(write.last, last_kept);
}

void LocalLog::Compact(Position position) {
  CHECK(position <= durable_);
  index_.Compact(position);
  while (!cache_.empty() && cache_.front().position <= position) EvictOldest();
}

void LocalLog::Replace(LogIndex index) {
  Truncate(0);
  index_ = std::move(index);
  durable_ = written_ = last();
}

std::optional<Write> LocalLog::TakeWrite(uint64_t now) {
  if (!state_changed_ && written_ == last()) return std::nullopt;
  Write write{.id = next_write_++};
  if (state_changed_ || committed_changed_) write.state = state_;
  state_changed_ = committed_changed_ = false;
  write.entries.reserve(last() - written_);
  Copy(written_ + 1, last(), std::numeric_limits<size_t>::max(), write.entries);
  written_ = last();
  pending_.push_back({write.id, written_, now});
  return write;
}

void LocalLog::OnPersisted(uint64_t write_id) {
  CHECK(write_id < next_write_);
  persisted_write_ = std::max(persisted_write_, write_id);
  for (; !pending_.empty() && pending_.front().id <= write_id; pending_.pop_front()) {
    durable_ = std::max(durable_, pending_.front().last);
  }
  while (cached_bytes_ > max_cached_bytes_ && cache_.front().position <= durable_) EvictOldest();
}

void LocalLog::EvictOldest() {
  cached_bytes_ -= Weight(cache_.front());
  cache_.pop_front();
}

size_t LocalLog::Copy(Position first, Position last, size_t max_bytes,
                      std::vector<Entry>& out) const {
  CHECK(first >= first_cached() && last <= this->last());
  size_t bytes = 0;
  auto entry = cache_.begin() + static_cast<ptrdiff_t>(first - first_cached());
  for (Position position = first; position <= last && bytes < max_bytes; ++position, ++entry) {
    bytes += Weight(*entry);
    out.push_back(*entry);
  }
  return bytes;
}

size_t LocalLog::KeepCurrent(Position first, std::vector<Entry>& loaded) const {
  size_t bytes = 0;
  size_t kept = 0;
  for (const Entry& entry : loaded) {
    if (entry.position != first + kept || !index_.Has({entry.term, entry.position})) break;
    bytes += Weight(entry);
    ++kept;
  }
  loaded.resize(kept);
  return bytes;
}

}  // namespace underway::raft
