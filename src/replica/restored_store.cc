#include "replica/restored_store.h"

#include <fmt/format.h>

#include <fstream>

#include "base/logging.h"
#include "raft/node_state.h"

namespace underway::replica {
namespace {

constexpr std::chrono::seconds kNoteTime{3};

}  // namespace

std::string Origin(std::string_view set_id, Term term) {
  return fmt::format("set {} epoch {}", set_id, raft::EpochOf(term));
}

uint64_t SecondAfterBackup(const std::filesystem::path& root) {
  std::ifstream in(root / kOriginName);
  std::string origin;
  uint64_t seconds = 0;
  const bool known = std::getline(in, origin) && in >> seconds && seconds < UINT32_MAX;
  return known ? seconds + 1 : 0;
}

// Any other store without entries has a log that knows of a commit. See recovery.h.
RestoredStore::RestoredStore(const Directory& directory, const raft::Recovered& recovered)
    : restored_(recovered.applied > 0 && recovered.log.last().term == 0 &&
                !recovered.state.knows_commit) {
  std::getline(std::ifstream(directory.root / kOriginName), origin_);
}

bool RestoredStore::NeedsOrigin(const raft::Message& message) const {
  const auto* append = std::get_if<raft::Append>(&message.body);
  return append != nullptr && append->previous.term == 0 && append->previous.position > 0 &&
         !origin_.empty();
}

void RestoredStore::OnOrigin(const MemberId& from, std::string_view origin) {
  if (restored_ && !origin_.empty() && origin != origin_) of_other_backup_.insert(from);
}

bool RestoredStore::Admits(const raft::Node& node, const MemberId& from,
                           const raft::Message& message) {
  if (!restored_ || node.log().last().term != 0) return true;
  const bool own_set =
      origin_ == Origin(fmt::format("{:016x}", message.sender.set_id), message.sender.term);
  if (const auto* append = std::get_if<raft::Append>(&message.body)) {
    // At another position the node refuses it, and is then ordered to copy.
    if (of_other_backup_.erase(from) == 0 || append->previous != node.log().last()) return true;
  } else if (!std::holds_alternative<raft::SnapshotOrder>(message.body)) {
    return true;
  } else if (own_set) {
    LogWarning(
        "this member was restored from a backup of the set that {} still leads, so it catches up "
        "with that set. To go back to a backup, stop every member before you restore",
        from);
    restored_ = false;
    return true;
  }
  refused_ = from;
  note_until_ = Clock::now() + kNoteTime;
  return false;
}

std::string RestoredStore::Note(const raft::Status& status) const {
  if (status.last.term != 0 || Clock::now() >= note_until_) return "";
  return fmt::format(
      "this member was restored from a backup, and stays out of the set of {}, which may lack that "
      "data. If that set is the one to keep, empty this member's directory. Only if all that it "
      "holds may be deleted, stop the others, empty their directories and start them",
      refused_);
}

}  // namespace underway::replica
