#include "raft/log_index.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "raft/node_state.h"

namespace underway::raft {
namespace {

// The last of `starts` that is at or before `position`. The first one is.
template <class Starts>
auto Covering(Starts& starts, Position position) {
  return std::partition_point(starts.begin(), starts.end(),
                              [&](const auto& start) { return start.position <= position; }) -
         1;
}

template <class Starts>
void DropBefore(Starts& starts, Position position) {
  starts.erase(starts.begin(), Covering(starts, position));
  starts.front().position = position;
}

template <class Starts>
void DropFrom(Starts& starts, Position position) {
  while (!starts.empty() && starts.back().position >= position) starts.pop_back();
}

template <class Starts>
bool Covers(const Starts& starts, Position position) {
  return !starts.empty() && starts.front().position <= position;
}

}  // namespace

LogIndex::LogIndex(LogBase base) : terms_{base.point}, last_(base.point.position) {
  histories_.push_back({last_, base.config.history_id});
  configs_.push_back({last_, std::move(base.config)});
  for (const Verify& boot : base.boots) boots_[boot.member].push_back({last_, boot.nonce});
}

void LogIndex::Append(const Entry& entry) {
  CHECK(entry.position > base().position && entry.position <= last_ + 1);
  std::optional<Config> config;
  if (entry.kind == EntryKind::kConfig) config = DecodeConfig(entry.payload.bytes());
  std::optional<Verify> boot;
  if (entry.kind == EntryKind::kVerify &&
      ConfigAt(entry.position - 1).set_version >= kSetVersion6) {
    boot = DecodeVerify(entry.payload.bytes());
  }
  const uint64_t history_id =
      HistoryOf(entry, {.id = Covering(histories_, entry.position - 1)->id}).id;
  if (entry.position <= last_) {
    DropFrom(histories_, entry.position);
    DropFrom(terms_, entry.position);
    DropFrom(configs_, entry.position);
    for (auto& [member, boots] : boots_) DropFrom(boots, entry.position);
  }
  CHECK(entry.term >= terms_.back().term);
  if (entry.term != terms_.back().term) terms_.push_back({entry.term, entry.position});
  if (history_id != histories_.back().id) histories_.push_back({entry.position, history_id});
  if (config) configs_.push_back({entry.position, std::move(*config)});
  if (boot) boots_[boot->member].push_back({entry.position, boot->nonce});
  last_ = entry.position;
}

void LogIndex::ExtendTo(Position position) {
  CHECK(position >= last_);
  last_ = position;
}

std::vector<Entry> LogIndex::Landmarks(Position first) const {
  std::map<Position, Entry> marks{{first, {first, *TermAt(first)}}};
  for (auto start = Covering(terms_, first) + 1; start != terms_.end(); ++start) {
    marks[start->position] = {start->position, start->term};
  }
  for (const auto& [position, id] : histories_) {
    if (position < first) continue;
    marks[position] = {position, *TermAt(position), EntryKind::kNoop, Payload(EncodeNoop(id))};
  }
  for (const auto& [position, config] : configs_) {
    if (position < first) continue;
    marks[position] = {position, *TermAt(position), EntryKind::kConfig,
                       Payload(EncodeConfig(config))};
  }
  for (const auto& [member, boots] : boots_) {
    for (const auto& [position, nonce] : boots) {
      if (position < first) continue;
      marks[position] = {position, *TermAt(position), EntryKind::kVerify,
                         Payload(EncodeVerify({member, nonce}))};
    }
  }
  std::vector<Entry> entries;
  entries.reserve(marks.size());
  for (auto& [position, entry] : marks) entries.push_back(std::move(entry));
  return entries;
}

void LogIndex::Compact(Position position) {
  CHECK(position <= last_);
  if (position <= base().position) return;
  DropBefore(terms_, position);
  DropBefore(configs_, position);
  DropBefore(histories_, position);
  for (auto& [member, boots] : boots_) {
    if (Covers(boots, position)) DropBefore(boots, position);
  }
}

std::optional<Term> LogIndex::TermAt(Position position) const {
  if (position < base().position || position > last_) return std::nullopt;
  if (position >= terms_.back().position) return terms_.back().term;
  return Covering(terms_, position)->term;
}

std::optional<LogPoint> LogIndex::LastPossibleMatch(LogPoint limit) const {
  Position end = std::min(limit.position, last_);
  for (auto start = terms_.rbegin(); start != terms_.rend(); ++start) {
    if (start->position > end) continue;
    if (start->term <= limit.term) return LogPoint{start->term, end};
    end = start->position - 1;
  }
  return std::nullopt;
}

const Config& LogIndex::ConfigAt(Position position) const {
  CHECK(position >= base().position && position <= last_);
  return Covering(configs_, position)->config;
}

History LogIndex::HistoryAt(Position position) const {
  return {ConfigAt(position).set_id, *TermAt(position), Covering(histories_, position)->id};
}

uint64_t LogIndex::FingerprintAt(Position position) const {
  const History history = HistoryAt(position);
  if (history.id != 0 || EpochOf(history.term) == 0) return history.id;
  const Config& config = ConfigAt(position);
  uint64_t fingerprint = config.time_base;
  for (const ConfigMember& member : config.members) fingerprint = Checksum(member.id, fingerprint);
  return fingerprint;
}

LogBase LogIndex::BaseAt(Position position) const {
  const Config& config = ConfigAt(position);
  LogBase base{.point = {*TermAt(position), position}, .config = config};
  base.config.history_id = Covering(histories_, position)->id;
  for (const auto& [member, boots] : boots_) {
    if (Covers(boots, position)) base.boots.push_back({member, Covering(boots, position)->nonce});
  }
  return base;
}

bool LogIndex::NamesOtherBoot(const MemberId& member, uint64_t nonce) const {
  const auto found = boots_.find(member);
  return found != boots_.end() && !found->second.empty() && found->second.back().nonce != nonce;
}

}  // namespace underway::raft
