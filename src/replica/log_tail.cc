#include "replica/log_tail.h"

#include "raft/coding.h"
#include "replica/apply_thread.h"
#include "replica/copy/manifest.h"
#include "replica/directory.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

constexpr uint8_t kVersion = 1;

// A file is named after its first entry, and holds each entry's kind and payload.
fs::path FileAfter(Position position, const fs::path& directory) {
  return directory / std::to_string(position.number() + 1);
}

}  // namespace

Position SaveLogTail(const log::Log& log, Position after, const fs::path& directory) {
  MakeDirectory(directory);
  for (const Position last = log.index().last().position; after < last;) {
    const std::vector<raft::Entry> entries = log.Read(after + 1, last, kChunkBytes);
    if (entries.empty()) Fail(Code::kOperationFailed, "the log changed while it was saved");
    std::string bytes(1, kVersion);
    for (const raft::Entry& entry : entries) {
      PutFixed(bytes, entry.kind);
      PutBytes(bytes, entry.payload.bytes());
    }
    log::Disk::Real().Open(FileAfter(after, directory))->Write(0, bytes);
    after = entries.back().position;
  }
  return after;
}

std::string DigestLogTail(const fs::path& directory) {
  uint64_t sum = 0;  // Does not depend on the order of the listing.
  for (const std::string& name : log::Disk::ReadOnly().List(directory)) {
    const auto file = log::Disk::ReadOnly().Open(directory / name);
    sum += Checksum(file->Read(0, file->Size()), Checksum(name));
  }
  return fmt::format("{:016x}\n", sum);
}

void ApplyLogTail(const fs::path& directory, StateMachine& machine) {
  History history = machine.AppliedHistory();
  for (Position position = machine.AppliedPosition(); fs::exists(FileAfter(position, directory));) {
    const auto file = log::Disk::ReadOnly().Open(FileAfter(position, directory));
    const raft::Payload bytes(file->Read(0, file->Size()));
    Reader in(bytes.bytes());
    raft::ExpectVersion(in, kVersion, "the backup's log");
    std::vector<raft::Entry> entries;
    while (!in.done()) {
      entries.push_back({.position = ++position,
                         .kind = in.Fixed<raft::EntryKind>(),
                         .payload = bytes.Share(in.Bytes())});
    }
    ApplyEntries(entries, history, machine);
  }
  machine.Sync();
}

}  // namespace underway::replica
