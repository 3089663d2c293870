#include "replica/history_reader.h"

#include "base/logging.h"
#include "bson/builder.h"

namespace underway::replica {

std::vector<raft::Entry> ReadOwnHistory(Resources& resources, Position first, size_t max_bytes) {
  const std::shared_ptr<const log::Log> log = resources.writer.log();
  const raft::Status status = resources.node.status();
  if (status.installing || log != resources.writer.log()) {
    Fail(Code::kNotPrimaryOrSecondary, "this member is copying another");
  }
  const Position last = std::min(status.applied, status.durable);
  if (first > last) return {};
  std::vector<raft::Entry> entries;
  try {
    entries = log->Read(first, last, max_bytes);
  } catch (const Error& error) {
    TrimDamaged(resources, *log, first, error);
    throw;
  }
  // A segment joins the history before it leaves the log, so none is missed in this order.
  if (entries.empty()) entries = resources.history.Read(first);
  if (entries.empty()) {
    Fail(Code::kChangeStreamHistoryLost, "the history no longer reaches back to entry {}", first);
  }
  return entries;
}

void KeepHistory(std::vector<raft::Entry>& entries, uint64_t id, StateMachine& machine) {
  const auto has_it = [&, applied = machine.AppliedPosition()](const raft::Entry& entry) {
    return entry.position <= applied && machine.HistoryIdAt(entry.position) == id;
  };
  entries.erase(std::ranges::partition_point(entries, has_it), entries.end());
}

bool TrimDamaged(Resources& resources, const log::Log& log, Position first, const Error& error) {
  const std::optional<Position> end = log.SegmentEnd(first);
  if (error.code() != Code::kDataCorruptionDetected || !end ||
      *end > resources.machine.AppliedPosition()) {
    return false;
  }
  if (resources.damaged_through.exchange(*end) != *end) {
    LogWarning("{}. The store has its entries, so the log will begin after {}", error.what(), *end);
  }
  return true;
}

std::vector<raft::Entry> HistoryReader::Read(Position first, size_t max_bytes) try {
  return ReadOwnHistory(resources_, first, max_bytes);
} catch (const Error& error) {
  if (error.code() == Code::kNotPrimaryOrSecondary) throw;
  return Fetch(first, max_bytes, error);
}

std::vector<raft::Entry> HistoryReader::ReadFrom(RemoteCheckpoints& source, uint64_t set_id,
                                                 Position first, size_t max_bytes) const {
  const uint64_t own_id = resources_.machine.HistoryIdAt(first);
  RemoteCheckpoints::NamedHistory read = source.ReadNamedHistory(set_id, first, max_bytes);
  if (!read.entries.empty() && read.id != own_id) {
    Fail(Code::kChangeStreamHistoryLost, "its entry {} is of another history", first);
  }
  KeepHistory(read.entries, own_id, resources_.machine);
  if (read.entries.empty()) Fail(Code::kNotPrimaryOrSecondary, "it has not caught up");
  return std::move(read.entries);
}

// Drivers give up for good when the history is lost, so that is said only if every member says so.
std::vector<raft::Entry> HistoryReader::Fetch(Position first, size_t max_bytes, const Error& own) {
  const raft::Config config = resources_.node.status().config;
  if (!config.founded()) throw Error(own);
  std::vector<raft::Entry> entries;
  Error failure = own;
  const auto ask = [&](std::unique_ptr<RemoteCheckpoints> source) {
    entries = ReadFrom(*source, config.set_id, first, max_bytes);
    const std::lock_guard lock(mutex_);
    last_source_ = std::move(source);
  };

  std::unique_lock lock(mutex_);
  std::unique_ptr<RemoteCheckpoints> last = std::move(last_source_);
  lock.unlock();
  try {
    if (last) ask(std::move(last));
  } catch (const Error& error) {
    LogInfo("looking for another member that has entry {}: {}", first, error.what());
  }
  for (const MemberStatus& member : tracker_.status().members) {
    if (!entries.empty()) break;
    if (member.id == resources_.options.self) continue;
    try {
      if (!member.reachable) Fail(Code::kHostUnreachable, "it is unreachable");
      const auto fell_silent = [this, id = member.id] {
        return std::ranges::none_of(tracker_.status().members, [&](const MemberStatus& each) {
          return each.id == id && each.reachable;
        });
      };
      ask(std::make_unique<RemoteCheckpoints>(handshake_.Dial(member.id, Lane::kCopy),
                                              fell_silent));
    } catch (const Error& error) {
      if (error.code() == Code::kChangeStreamHistoryLost ||
          error.code() == Code::kDataCorruptionDetected) {
        continue;
      }
      failure = Error(Code::kHostUnreachable,
                      fmt::format("{}, on this member. {} may have the entry, but cannot say: {}",
                                  own.what(), member.id, error.what()),
                      bson::Builder().Add("historyInDoubt", true).FinishBytes());
    }
  }
  if (entries.empty()) throw Error(failure);
  return entries;
}

}  // namespace underway::replica
