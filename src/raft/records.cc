// The stored forms of this module's records. Each begins with a version byte.
#include <bit>

#include "raft/coding.h"
#include "raft/effects.h"
#include "raft/log_index.h"

namespace underway::raft {
namespace {

constexpr uint8_t kRecordVersion = 1;

std::string BeginRecord() { return {static_cast<char>(kRecordVersion)}; }

Reader OpenRecord(std::string_view bytes, std::string_view what) {
  Reader in(bytes);
  ExpectVersion(in, kRecordVersion, what);
  return in;
}

void PutPlacement(std::string& out, const Placement& placement) {
  PutFixed(out, std::bit_cast<uint64_t>(placement.priority));
  PutVarint(out, placement.hidden);
  PutVarint(out, placement.tags.size());
  for (const auto& [name, value] : placement.tags) {
    PutBytes(out, name);
    PutBytes(out, value);
  }
}

Placement ReadPlacement(Reader& in) {
  Placement placement{.priority = std::bit_cast<double>(in.Fixed<uint64_t>()),
                      .hidden = in.Varint() != 0};
  for (uint64_t left = in.Varint(); left > 0; --left) {
    const std::string_view name = in.Bytes();
    placement.tags.emplace(name, in.Bytes());
  }
  return placement;
}

}  // namespace

std::string EncodeVerify(const Verify& verify) {
  std::string out = BeginRecord();
  PutBytes(out, verify.member);
  PutFixed(out, verify.nonce);
  return out;
}

Verify DecodeVerify(std::string_view bytes) {
  Reader in = OpenRecord(bytes, "a Verify entry");
  return {.member = MemberId(in.Bytes()), .nonce = in.Fixed<uint64_t>()};
}

std::string EncodeConfig(const Config& config) {
  std::string out = BeginRecord();
  PutFixed(out, config.set_id);
  PutVarint(out, config.version);
  PutFixed(out, config.time_base);
  PutVarint(out, config.forced);
  PutVarint(out, config.members.size());
  for (const ConfigMember& member : config.members) {
    PutBytes(out, member.id);
    PutFixed(out, member.voting);
    PutMembers(out, member.seeds);
  }
  PutVarint(out, config.set_version);
  PutFixed(out, config.base_id);
  PutFixed(out, config.history_id);
  PutFixed(out, config.force_id);
  for (const ConfigMember& member : config.members) PutPlacement(out, member.placement);
  return out;
}

Config DecodeConfig(std::string_view bytes) {
  Reader in = OpenRecord(bytes, "the set's configuration");
  Config config{.set_id = in.Fixed<uint64_t>(),
                .version = in.Varint(),
                .time_base = in.Fixed<uint64_t>(),
                .forced = in.Varint() != 0};
  for (uint64_t left = in.Varint(); left > 0; --left) {
    config.members.push_back({.id = MemberId(in.Bytes()),
                              .voting = ReadEnum(in, VotingRole::kJoining, "voting role"),
                              .seeds = ReadMembers(in)});
  }
  if (!in.done()) config.set_version = static_cast<int>(in.Varint());
  if (!in.done()) config.base_id = in.Fixed<uint64_t>();
  if (!in.done()) config.history_id = in.Fixed<uint64_t>();
  if (!in.done()) config.force_id = in.Fixed<uint64_t>();
  if (in.done()) return config;
  for (ConfigMember& member : config.members) member.placement = ReadPlacement(in);
  return config;
}

std::string EncodeNoop(uint64_t history_id) {
  if (history_id == 0) return "";
  std::string out = BeginRecord();
  PutFixed(out, history_id);
  return out;
}

History HistoryOf(const Entry& entry, History before) {
  const std::string_view bytes = entry.payload.bytes();
  if (entry.kind == EntryKind::kConfig) {
    const Config config = DecodeConfig(bytes);
    return {config.set_id, entry.term, config.history_id};
  }
  if (entry.kind == EntryKind::kNoop) {
    before.id = bytes.empty() ? 0 : OpenRecord(bytes, "a history id").Fixed<uint64_t>();
  }
  return {before.set_id, entry.term, before.id};
}

std::string EncodeLogBase(const LogBase& base) {
  std::string out = BeginRecord();
  PutVarint(out, base.point.term.number());
  PutVarint(out, base.point.position.number());
  PutBytes(out, EncodeConfig(base.config));
  for (const Verify& boot : base.boots) PutBytes(out, EncodeVerify(boot));
  return out;
}

LogBase DecodeLogBase(std::string_view bytes) {
  Reader in = OpenRecord(bytes, "the log's base");
  LogBase base{.point = {.term = Term(in.Varint()), .position = Position(in.Varint())},
               .config = DecodeConfig(in.Bytes())};
  while (!in.done()) base.boots.push_back(DecodeVerify(in.Bytes()));
  return base;
}

std::string EncodeHardState(const HardState& state) {
  std::string out = BeginRecord();
  PutVarint(out, state.term.number());
  PutBytes(out, state.vote);
  PutVarint(out, state.knows_commit);
  PutFixed(out, state.epoch_set_id);
  PutVarint(out, state.stamped_after.number());
  PutVarint(out, state.committed.term.number());
  PutVarint(out, state.committed.position.number());
  return out;
}

HardState DecodeHardState(std::string_view bytes) {
  Reader in = OpenRecord(bytes, "the term and vote");
  HardState state{
      .term = Term(in.Varint()), .vote = MemberId(in.Bytes()), .knows_commit = in.Varint() != 0};
  if (in.done()) return state;
  state.epoch_set_id = in.Fixed<uint64_t>();
  state.stamped_after = Position(in.Varint());
  if (!in.done()) state.committed = {Term(in.Varint()), Position(in.Varint())};
  return state;
}

}  // namespace underway::raft
