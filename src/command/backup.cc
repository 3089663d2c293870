// Copying this member's store as files. They hold every database and the users' credentials.
#include "command/key_proof.h"
#include "command/service.h"
#include "member/member.h"

namespace underway::command {
namespace {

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
  reply.Add("id", manifest.id).Add("position", manifest.position.number()).OpenArray("files");
  for (const replica::Manifest::File& file : manifest.files) {
    reply.PushOpen().Add("name", file.name).Add("bytes", file.bytes).Close();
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

}  // namespace

std::vector<Command> BackupCommands() {
  return {
      {"openCheckpoint",
       OpenCheckpoint,
       Kind::kInspect,
       Need::kArchive,
       {"keyProof"},
       "",
       kOnAdmin | kWhileRecovering},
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
