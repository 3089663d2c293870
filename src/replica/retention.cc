#include "replica/retention.h"

#include "base/logging.h"
#include "base/metrics.h"

namespace underway::replica {
namespace {

constexpr std::chrono::milliseconds kInterval{200};

metrics::Gauge log_bytes("underway_log_bytes", "Bytes of entries that the log holds.");

}  // namespace

void Retention::Run() try {
  while (context_.crew.Sleep(kInterval)) {
    const Position needed = checkpoints_.Tidy();
    const std::lock_guard storage(context_.storage_mutex);
    const raft::Status status = context_.node.status();
    if (status.installing) continue;
    Trim(status, needed);
    Sweep(status);
  }
} catch (const std::exception& error) {
  context_.options.halt(error);
}

void Retention::Trim(const raft::Status& status, Position needed) {
  const std::shared_ptr<const log::Log> log = context_.writer.log();
  const uint64_t keep = context_.options.log_retention_bytes;
  StateMachine& machine = context_.machine;
  log_bytes.Set(log->BytesAfter(0));
  const uint64_t unflushed = log->BytesAfter(machine.DurablePosition());
  if (unflushed > log->BytesAfter(status.applied) + std::min(keep, kReplayBytes)) machine.Sync();

  const Position durable = std::min(machine.DurablePosition(), status.applied);
  needed = std::min(needed, durable);
  if (status.role == raft::Role::kLeader) {
    for (const raft::MemberStatus& member : status.members) {
      if (member.live) needed = std::min(needed, member.match);
    }
  }
  if (!log->CanTrim(needed, keep) && !log->CanTrim(durable, keep + kGraceBytes)) return;
  context_.writer.Change([&](std::shared_ptr<log::Log>& changing) {
    changing->Trim(needed, keep);
    changing->Trim(durable, keep + kGraceBytes);
  });
  const Position base = log->index().base().position;
  context_.node.Tell([base](raft::Node& node) {
    if (base > node.log().base().position) node.Compact(base);
  });
}

void Retention::Sweep(const raft::Status& status) {
  const Directory& directory = context_.directory;
  std::error_code ignored;
  // A partial copy can be resumed only until this member's own log moves.
  if (std::exchange(last_, status.last).value_or(status.last) != status.last) {
    std::filesystem::remove_all(directory.incoming, ignored);
  }
  // After a forced change, what was set aside may be the only copy of some writes.
  if (swept_ || !status.verified || status.leader.empty()) return;
  swept_ = true;
  if (!status.config.forced && std::filesystem::exists(directory.damaged, ignored)) {
    std::filesystem::remove_all(directory.damaged, ignored);
    LogInfo("removed {}, since this member has caught up", directory.damaged.string());
  }
}

}  // namespace underway::replica
