#include "replica/restored_store.h"

#include <fmt/format.h>

#include <sstream>

#include "base/logging.h"
#include "raft/node_state.h"
#include "replica/base_id.h"
#include "replica/small_file.h"

namespace underway::replica {
namespace {

constexpr std::chrono::seconds kNoteTime{3};
constexpr std::chrono::seconds kLeastFastClock{2};
constexpr uint64_t kLastFoundingTerm = 1 << 30;  // 20 months of ticks, and a quarter of an epoch.

bool IsOtherSet(const raft::LogIndex& log, const raft::Sender& sender) {
  return sender.set_id != 0 && sender.set_id != log.config().set_id;
}

// Each set counts its terms from 1, so the entries of a founding that never committed can pass for
// another set's.
bool MatchesByChance(const raft::LogIndex& log, const raft::Message& message) {
  raft::LogPoint point;
  if (const auto* append = std::get_if<raft::Append>(&message.body)) {
    point = append->previous;
    if (point.term == 0 && !append->entries.empty()) {
      point = {append->entries.front().term, append->entries.front().position};
    }
  }
  if (const auto* beat = std::get_if<raft::Heartbeat>(&message.body)) point = beat->commit;
  return IsOtherSet(log, message.sender) && point.term != 0 && log.Has(point);
}

}  // namespace

std::string Origin(std::string_view set_id, Term term) {
  return fmt::format("set {} epoch {}", set_id, raft::EpochOf(term));
}

void OutrankEarlierSets(const std::filesystem::path& root, raft::Options& options) {
  std::istringstream in(ReadIfPresent(root / kOriginName));
  std::string origin;
  uint64_t seconds = 0;
  if (!std::getline(in, origin) || !(in >> seconds) || seconds >= UINT32_MAX - 1) return;
  const auto ahead = std::chrono::seconds(seconds) - std::chrono::milliseconds(WallMillis());
  if (ahead < kLeastFastClock) {
    options.least_founding_seconds = seconds + 2;
    return;
  }
  // Until the clock gets there, all restores share this second, and their terms order them. Terms
  // pass more slowly than ticks.
  options.least_founding_seconds = seconds + 1;
  const auto ticks = static_cast<uint64_t>(ahead / raft::kTickInterval);
  options.least_founding_term = Term(kLastFoundingTerm - std::min(ticks, kLastFoundingTerm));
}

// Any other store without entries has a log that knows of a commit. See recovery.h.
RestoredStore::RestoredStore(const Directory& directory, const raft::Recovered& recovered)
    : restored_(recovered.applied > 0 && recovered.log.base().term == 0 &&
                !recovered.state.knows_commit),
      position_(recovered.applied) {
  std::getline(std::istringstream(ReadIfPresent(directory.root / kOriginName)), origin_);
}

RestoredStore::Verdict RestoredStore::Judge(const raft::Node& node, const MemberId& from,
                                            const raft::Message& message) {
  const raft::LogIndex& log = node.log();
  if (log.base().term != 0 || node.commit() != log.base().position) return Verdict::kAdmit;
  const auto* append = std::get_if<raft::Append>(&message.body);
  const bool orders = std::holds_alternative<raft::SnapshotOrder>(message.body);
  Verdict verdict = Verdict::kAdmit;
  if (MatchesByChance(log, message)) {
    verdict = restored_ ? Verdict::kDrop : Verdict::kCopy;
  } else if (append != nullptr && append->previous == log.base() && log.base().position > 0) {
    verdict = JudgeFounding(log, message.sender, *append);
  } else if (orders) {
    verdict = JudgeOrder(log, from, message.sender);
  }
  if (verdict == Verdict::kDrop) {
    refused_ = from;
    refused_nonce_ = message.sender.nonce;
    note_until_ = Clock::now() + kNoteTime;
  } else if ((orders || verdict != Verdict::kAdmit) && !node.status().installing) {
    copying_for_ = message.sender.nonce;
  }
  return verdict;
}

// The first entry after the base founds the sender's set.
RestoredStore::Verdict RestoredStore::JudgeFounding(const raft::LogIndex& log,
                                                    const raft::Sender& sender,
                                                    const raft::Append& append) const {
  if (append.entries.empty()) {
    // An answer would only have the refused entries sent again.
    return restored_ && sender.nonce == refused_nonce_ ? Verdict::kDrop : Verdict::kAdmit;
  }
  const raft::Entry& first = append.entries.front();
  if (first.kind != raft::EntryKind::kConfig) return Verdict::kDrop;
  const raft::Config founding = raft::DecodeConfig(first.payload.bytes());
  if (founding.set_id == log.config().set_id) return Verdict::kAdmit;
  // The copy of a set that a release before 0.5.1 founded has no id.
  const uint64_t own = log.ConfigAt(log.base().position).base_id;
  if (own != 0 ? own == founding.base_id : sender.nonce == copied_for_) return Verdict::kAdmit;
  if (!restored_) return Verdict::kCopy;
  const bool other_backup = IsBackupId(own) && IsBackupId(founding.base_id);
  return other_backup ? Verdict::kDrop : Verdict::kSaveAndCopy;
}

RestoredStore::Verdict RestoredStore::JudgeOrder(const raft::LogIndex& log, const MemberId& from,
                                                 const raft::Sender& sender) {
  if (!restored_ || (log.config().founded() && !IsOtherSet(log, sender))) return Verdict::kAdmit;
  if (origin_ != Origin(fmt::format("{:016x}", sender.set_id), sender.term)) return Verdict::kDrop;
  LogWarning(
      "this member was restored from a backup of the set that {} still leads, so it catches up "
      "with that set. To go back to a backup, stop every member before you restore",
      from);
  restored_ = false;
  return Verdict::kAdmit;
}

void RestoredStore::OnCopied() {
  restored_ = false;
  copied_for_ = copying_for_;
}

std::string RestoredStore::Note(const raft::Status& status) const {
  if (status.commit != position_ || Clock::now() >= note_until_) return "";
  return fmt::format(
      "this member was restored from a backup, and stays out of the set of {}, which may lack that "
      "data. If that set is the one to keep, empty this member's directory. Only if all that it "
      "holds may be deleted, stop the others, empty their directories and start them",
      refused_);
}

}  // namespace underway::replica
