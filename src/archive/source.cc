#include "archive/source.h"

#include <algorithm>

#include "base/coding.h"
#include "bson/fields.h"
#include "effect/entry.h"
#include "log/frame.h"

namespace underway::archive {
namespace {

int64_t SteadyMillis() { return Clock::now().time_since_epoch() / std::chrono::milliseconds(1); }

}  // namespace

std::string SetGuard::Check(bson::View reply) {
  std::string id(ToString(Field(reply, "setId")));
  const std::lock_guard lock(mutex_);
  if (id_.empty() || id_ == ToString(Field(reply, "formerSetId"))) id_ = id;
  if (id_ != id) {
    Fail(Code::kInvalidOptions,
         "this archive is of another set. A new or restored set needs a directory of its own");
  }
  return id;
}

const std::string& Source::Choose() {
  const client::TopologyView view = client_.topology()->Settled();
  std::vector<std::string> choices;
  for (const client::Server& server : view.servers) {
    if (server.role == client::Role::kFollower) choices.push_back(server.address);
  }
  // The leader takes a turn once the last follower has failed.
  if (view.leader && (failed_ || choices.empty())) {
    choices.push_back(view.servers[*view.leader].address);
  }
  if (choices.empty()) Fail(Code::kHostUnreachable, "no member serves ({})", view.Describe());
  auto chosen = std::ranges::find(choices, member_);
  if (std::exchange(failed_, false) && chosen != choices.end()) ++chosen;
  return member_ = chosen != choices.end() ? *chosen : choices.front();
}

Batch Source::ReadAfter(Point point) {
  // A gap cannot be undone, so it takes the leader's word.
  for (bool of_leader = false;; of_leader = true) {
    try {
      Batch batch = Read(of_leader ? client_.Leader() : member_, point);
      history_.Reset();
      return batch;
    } catch (const Error& error) {
      if (!history_.IsLost(error)) throw;
      if (!of_leader) continue;
      history_.Reset();
      throw Error(Code::kChangeStreamHistoryLost, error.what(), error.details());
    }
  }
}

Batch Source::Read(const std::string& member, Point point) {
  Batch batch{.last = point};
  std::string bytes;
  bson::Document reply;
  do {  // One large entry takes several replies.
    bson::Builder request = client::Command("readLog", point.position.number());
    request.Add("history", point.history).Add("offset", uint64_t{bytes.size()});
    batch.asked_ms = SteadyMillis();
    reply = client_.RunOn(member, "admin", request.Finish());
    batch.answered_ms = SteadyMillis();
    batch.wall_ms = WallMillis();
    batch.set_id = guard_.Check(reply);
    if (const auto lost = bson::Optional(reply, "lost", bson::ToString)) {
      Fail(Code::kChangeStreamHistoryLost, "{}", *lost);
    }
    bytes += ToBinary(Field(reply, "data"));
  } while (ToBool(Field(reply, "partial")));
  if (Checksum(bytes) != static_cast<uint64_t>(ToInteger(Field(reply, "checksum")))) {
    Fail(Code::kDataCorruptionDetected, "the log arrived damaged from {}", member);
  }
  batch.set_ms = bson::Optional(reply, "setTime", bson::ToInteger);
  batch.entries = log::DecodeEntries(raft::Payload(std::move(bytes)));
  if (batch.entries.empty()) return batch;
  batch.more = ToBool(Field(reply, "more"));
  batch.last = {static_cast<uint64_t>(ToInteger(Field(reply, "history"))),
                batch.entries.back().position};
  for (const raft::Entry& entry : batch.entries) {
    if (entry.kind != raft::EntryKind::kData || effect::HasLateStamp(entry.payload.bytes()))
      continue;
    if (const auto stamp = effect::StampOf(entry.payload.bytes())) batch.time_ms = stamp->wall_ms;
  }
  return batch;
}

}  // namespace underway::archive
