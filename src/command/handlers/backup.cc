// Copying this member's store as files, and its log. They hold every database and the users'
// credentials.
#include "command/access/key_proof.h"
#include "command/service.h"
#include "log/frame.h"
#include "member/member.h"
#include "store/store.h"
#include "write/archive_mark.h"
#include "write/writer.h"

namespace underway::command {
namespace {

constexpr size_t kLogReplyBytes = 1 << 20;  // Unless the first entry is larger.
constexpr size_t kLogPartBytes = 8 << 20;

uint64_t CheckpointId(const Call& call) { return ToInteger(call.request().body.front()); }

void OpenCheckpoint(Call& call) {
  call.op().RequirePool();
  const replica::Replica& replica = call.member().replica();
  if (replica.status().leader.empty() || !replica.CanRead()) RequireKeyProof(call);
  const bool complete = call.member().machine().Has(replica::Completeness::kUniqueIndexes);
  const auto [manifest, confirmed] = call.member().replica().OpenCheckpoint();
  call.set_position(manifest.position);
  bson::Builder& reply = call.reply();
  reply.Add("hasUniqueIndexes", complete).Add("unconfirmed", !confirmed);
  reply.Add("history", call.member().store().Current()->HistoryIdAt(manifest.position));
  reply.Add("id", manifest.id).Add("position", manifest.position.number()).OpenArray("files");
  for (const replica::Manifest::File& file : manifest.files) {
    reply.PushOpen().Add("name", file.name).Add("bytes", file.bytes);
    reply.Add("identity", file.identity).Close();
  }
  reply.Close();
}

void ReadCheckpoint(Call& call) {
  call.op().RequirePool();
  const std::string data = call.member().replica().ReadCheckpoint(
      CheckpointId(call), call.arguments().Count("file").value_or(0),
      call.arguments().Count("offset").value_or(0));
  call.reply().Add("data", bson::Binary{data}).Add("checksum", Checksum(data));
}

void CloseCheckpoint(Call& call) {
  call.op().RequirePool();
  if (const std::optional<int64_t> file = call.arguments().Count("damagedFile")) {
    call.member().replica().RecheckCheckpoint(CheckpointId(call), *file);
  }
  call.member().replica().CloseCheckpoint(CheckpointId(call));
}

// The entries after `after` that have the history id of the first.
std::vector<raft::Entry> EntriesAfter(Position after, const store::Snapshot& snapshot,
                                      replica::Replica& replica) {
  std::vector<raft::Entry> entries = replica.ReadHistory(after + 1, kLogReplyBytes);
  const uint64_t history = snapshot.HistoryIdAt(after + 1);
  size_t bytes = 0;
  const auto is_left = [&](const raft::Entry& entry) {
    bytes += raft::Weight(entry);
    return entry.position > snapshot.position() ||
           snapshot.HistoryIdAt(entry.position) != history ||
           (bytes > kLogPartBytes && entry.position != after + 1);
  };
  entries.erase(std::ranges::find_if(entries, is_left), entries.end());
  return entries;
}

// Only a reply of one entry has several parts, so each call makes the same bytes.
void ReadLog(Call& call) {
  call.op().RequirePool();
  replica::Replica& replica = call.member().replica();
  const replica::Status status = replica.status();
  if (status.leader.empty() || !replica.CanRead()) {
    Fail(Code::kNotPrimaryOrSecondary, "this member has no leader, or is catching up");
  }
  const Position after(static_cast<uint64_t>(ToInteger(call.request().body.front())));
  const store::Snapshot& snapshot = *call.snapshot();
  // A loss is no error, since the caller must first see whether this is its set.
  bson::Builder& reply =
      call.reply().Add("setId", status.set_id).Add("formerSetId", status.former_set_id);
  const uint64_t history = snapshot.HistoryIdAt(after);
  if (history == 0 || history != static_cast<uint64_t>(ToInteger(call.arguments()["history"]))) {
    reply.Add("lost", fmt::format("the set has undone entry {}", after));
    return;
  }
  try {
    const std::vector<raft::Entry> entries = EntriesAfter(after, snapshot, replica);
    std::string bytes;
    log::PutEntries(bytes, entries);
    const std::string_view rest = std::string_view(bytes).substr(
        std::min<size_t>(call.arguments().Count("offset").value_or(0), bytes.size()));
    reply.Add("history", snapshot.HistoryIdAt(after + 1)).Add("checksum", Checksum(bytes));
    reply.Add("more", after + entries.size() < snapshot.position());
    if (replica.clock().known()) reply.Add("setTime", replica.clock().MedianMillis());
    reply.Add("partial", rest.size() > kLogPartBytes);
    reply.Add("data", bson::Binary{rest.substr(0, kLogPartBytes)});
  } catch (const Error& error) {
    const bool lost = error.code() == Code::kChangeStreamHistoryLost ||
                      error.code() == Code::kDataCorruptionDetected;
    if (!lost) throw;
    reply.Add("lost", error.what());
  }
}

void ReportArchive(Call& call) {
  const int64_t latest_ms = std::max<int64_t>(0, ToInteger(call.request().body.front()));
  const auto stage = [latest_ms](write::Draft& draft) {
    write::StageArchiveMark(draft, latest_ms);
  };
  call.member().writer().LogRecords(stage, call.AwaitSuccess([](Call&) {}));
}

}  // namespace

std::vector<Command> BackupCommands() {
  return {
      {"readLog",
       ReadLog,
       Kind::kInspect,
       Need::kArchive,
       {"history", "offset"},
       "",
       kOnAdmin | kWhileRecovering},
      {"reportArchive", ReportArchive, Kind::kChange, Need::kArchive, {}, "", kOnAdmin | kRoutine},
      {"openCheckpoint",
       OpenCheckpoint,
       Kind::kInspect,
       Need::kArchive,
       {"keyProof"},
       "",
       kOnAdmin | kAudited | kWhileRecovering},
      {"readCheckpoint",
       ReadCheckpoint,
       Kind::kLocal,
       Need::kArchive,
       {"file", "offset"},
       "",
       kOnAdmin},
      {"closeCheckpoint",
       CloseCheckpoint,
       Kind::kLocal,
       Need::kArchive,
       {"damagedFile"},
       "",
       kOnAdmin},
  };
}

}  // namespace underway::command
