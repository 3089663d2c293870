#include "replica/lost_writes.h"

#include <algorithm>

#include "base/logging.h"
#include "raft/node_state.h"

namespace underway::replica {
namespace {

constexpr std::chrono::seconds kRetryInterval{5};
// Their endings are no epoch's, so they stay in `damaged` once the member has caught up.
constexpr std::string_view kRestoredName = "left-out.restored";
constexpr std::string_view kWithoutLogName = "left-out.no-log";
constexpr std::string_view kOtherHistoryName = "left-out.other-history";

// What `message` would cost this log, for an operator. Empty if nothing.
std::string Loss(const raft::LogIndex& log, const raft::Message& message) {
  const Position last = log.last().position;
  if (const auto* order = std::get_if<raft::SnapshotOrder>(&message.body)) {
    return fmt::format("{} the end of this member's log, up to entry {}",
                       order->diverged ? "lacks" : "may lack", last);
  }
  const auto& append = std::get<raft::Append>(message.body);
  const auto other = std::ranges::find_if(append.entries, [&](const raft::Entry& entry) {
    return entry.position <= last && !log.Has({entry.term, entry.position});
  });
  if (!log.Has(append.previous) || other == append.entries.end()) return "";
  return fmt::format("lacks entries {} to {} of this member's log", other->position, last);
}

}  // namespace

bool LostWrites::Admits(const raft::Message& message) {
  if (!AdmitsWithoutLog(message)) return false;
  // A survivor loses nothing that it knew to be committed, since the best of their logs leads.
  if (const auto* vote = std::get_if<raft::VoteRequest>(&message.body); vote && vote->forced) {
    settled_epoch_ = raft::EpochOf(vote->term);
  }
  const uint64_t epoch = raft::EpochOf(message.sender.term);
  const bool overwrites = std::holds_alternative<raft::Append>(message.body) ||
                          std::holds_alternative<raft::SnapshotOrder>(message.body);
  const bool diverged = OrdersOtherHistory(message);
  if (!diverged && (epoch <= settled_epoch_ || !overwrites)) return true;
  if (saving_) return false;
  const raft::LogIndex log = resources_.node.Use([](raft::Node& node) { return node.log(); });
  const Term last_term = log.last().term;
  if (last_term == 0 || message.sender.set_id != log.config().set_id) return true;
  if (!diverged && raft::EpochOf(last_term) >= epoch) {
    settled_epoch_ = epoch;
    return true;
  }
  const std::string loss = Loss(log, message);
  if (loss.empty()) return true;
  saving_ = true;
  if (!resources_.threads.Spawn("lost-writes",
                                [=, this, last = log.last()] { Save(last, epoch, loss); })) {
    saving_ = false;
  }
  return false;
}

// It may be in the same epoch, if the set has been forced twice or has gone back to old disks.
bool LostWrites::OrdersOtherHistory(const raft::Message& message) {
  const auto* order = std::get_if<raft::SnapshotOrder>(&message.body);
  return order != nullptr && resources_.node.Use([&](raft::Node& node) {
    return node.log().last().position != saved_through_.load() && !node.status().installing &&
           (node.diverged() || (order->diverged && node.log().Has(*order->diverged)));
  });
}

bool LostWrites::AdmitsWithoutLog(const raft::Message& message) {
  const auto* vote = std::get_if<raft::VoteRequest>(&message.body);
  const bool orders = std::holds_alternative<raft::SnapshotOrder>(message.body);
  if (saved_without_log_ || !(orders || (vote != nullptr && vote->forced))) return true;
  const raft::LogPoint last =
      resources_.node.Use([](raft::Node& node) { return node.log().last(); });
  // One that knows of no commit was restored, and RestoredStore guards it.
  if (last.term != 0 || last.position == 0 || !resources_.writer.log()->state().knows_commit) {
    return true;
  }
  const raft::Sender& sender = message.sender;
  if (vote != nullptr) {
    if (vote->last.term == 0 && vote->last >= last) fuller_stores_.insert(sender.nonce);
    return true;
  }
  const History& store = store_history_;
  const bool other_set = store.set_id != 0 && sender.set_id != 0 && sender.set_id != store.set_id;
  const bool forced = raft::EpochOf(sender.term) > raft::EpochOf(store.term);
  if (!(other_set || forced) || fuller_stores_.contains(sender.nonce)) return true;
  if (!saving_.exchange(true) &&
      !resources_.threads.Spawn("lost-writes", [this] { SaveWithoutLog(); })) {
    saving_ = false;
  }
  return false;
}

void LostWrites::SaveWithoutLog() {
  constexpr std::string_view kWhy =
      "this member has no log, and its store may predate a force or be another set's";
  try {
    checkpoints_.SetAside(kWithoutLogName, 0);
    LogError("{}. It is saved in {}/{}*: read it through `underway restore`, and then remove it",
             kWhy, resources_.directory.damaged.string(), kWithoutLogName);
    saved_without_log_ = true;
  } catch (const std::exception& error) {
    LogError("{}. It joins once it has saved its data, or been emptied: {}", kWhy, error.what());
    resources_.threads.Sleep(kRetryInterval);
  }
  saving_ = false;
}

bool LostWrites::SaveRestored() {
  if (saving_) return false;
  if (saved_restored_) return true;
  const auto save = [this] {
    try {
      checkpoints_.SetAside(kRestoredName, 0);
      LogWarning(
          "this member cannot tell whether its set was founded on its backup, so it copies the "
          "leader. What was restored is saved in {}/{}*: if the backup was the same, remove it",
          resources_.directory.damaged.string(), kRestoredName);
      saved_restored_ = true;
    } catch (const std::exception& error) {
      LogError("this member joins once it has saved what was restored, or been emptied: {}",
               error.what());
      resources_.threads.Sleep(kRetryInterval);
    }
    saving_ = false;
  };
  saving_ = true;
  if (!resources_.threads.Spawn("lost-writes", save)) saving_ = false;
  return false;
}

void LostWrites::Save(raft::LogPoint last, uint64_t epoch, const std::string& loss) {
  try {
    resources_.writer.Change([](auto&) {});  // Waits for the log's last write.
    if (raft::EpochOf(last.term) < epoch) {
      checkpoints_.SetAside(kLeftOutName, last.term);
    } else {
      checkpoints_.SetAside(kOtherHistoryName, 0);
    }
    LogError(
        "the set was forced without this member, and {}, which may hold acknowledged writes. Its "
        "data is saved in {}/{}*: read it through `underway restore`, and then remove it",
        loss, resources_.directory.damaged.string(), kLeftOutName);
    settled_epoch_ = epoch;
    saved_through_ = last.position;
  } catch (const std::exception& error) {
    LogError(
        "the set was forced without this member, and {}. It joins once it has saved its data, or "
        "been emptied: {}",
        loss, error.what());
    resources_.threads.Sleep(kRetryInterval);
  }
  saving_ = false;
}

}  // namespace underway::replica
