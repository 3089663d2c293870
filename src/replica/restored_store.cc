#include "replica/restored_store.h"

#include <fmt/format.h>

namespace underway::replica {
namespace {

constexpr std::chrono::seconds kNoteTime{3};

}  // namespace

// Any other store without entries has a log that knows of a commit. See recovery.h.
RestoredStore::RestoredStore(const raft::Recovered& recovered)
    : restored_(recovered.applied > 0 && recovered.log.last().term == 0 &&
                !recovered.state.knows_commit) {}

bool RestoredStore::Admits(const raft::Node& node, const MemberId& from,
                           const raft::Message& message) {
  if (!restored_ || node.log().last().term != 0 ||
      !std::holds_alternative<raft::SnapshotOrder>(message.body)) {
    return true;
  }
  refused_ = from;
  note_until_ = Clock::now() + kNoteTime;
  return false;
}

std::string RestoredStore::Note(const raft::Status& status) const {
  if (status.last.term != 0 || Clock::now() >= note_until_) return "";
  return fmt::format(
      "this member was restored from a backup, but {} is in a set that was founded without that "
      "data. To serve the backup, stop all the others, empty their directories and start them. To "
      "join their set instead, empty this member's directory",
      refused_);
}

}  // namespace underway::replica
