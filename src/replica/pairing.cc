#include "replica/pairing.h"

#include <algorithm>
#include <map>

#include "log/disk.h"
#include "replica/number_file.h"
#include "replica/recovery.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

// The id, 1 if the log has had an id from its beginning, and each earlier id with its end.
constexpr const char* kIdName = "ID";
// A position, the id of the log in use, and those of others that fit up to that position.
constexpr const char* kLogsName = "LOGS";
// The earlier id that stands for stores without a list.
constexpr uint64_t kUnlisted = 0;
// The end of an id that the log is about to take, which the store may list already.
constexpr Position kAnnounced = kMaxPosition;
// A member that keeps failing to start must not grow the notes without end.
constexpr size_t kMostEarlierIds = 1000;

struct LogId {
  uint64_t id = 0;             // Zero if it has none.
  bool began_with_id = false;  // Then every store of the log has a list.
  // Where the log ended when it gave each up. Beyond that, another history may have had that id.
  std::map<uint64_t, Position> earlier;

  bool operator==(const LogId&) const = default;
};

LogId ReadId(const fs::path& log) {
  const std::vector<uint64_t> numbers = ReadNumbers(log / kIdName);
  if (numbers.empty()) return {};
  LogId read{.id = numbers[0], .began_with_id = numbers.size() > 1 && numbers[1] == 1};
  for (size_t i = 2; i + 1 < numbers.size(); i += 2) {
    read.earlier[numbers[i]] = Position(numbers[i + 1]);
  }
  return read;
}

bool WriteId(const fs::path& log, const LogId& id) {
  std::vector<uint64_t> numbers = {id.id, id.began_with_id};
  for (const auto& [earlier, end] : id.earlier) {
    numbers.insert(numbers.end(), {earlier, end.number()});
  }
  return WriteNumbers(log / kIdName, numbers);
}

// Empty if the store does not say.
std::vector<uint64_t> LogsThatFit(const Directory& directory, Position applied) {
  const std::vector<uint64_t> numbers = ReadNumbers(directory.store / kLogsName);
  if (numbers.size() < 2) return {};
  if (applied.number() > numbers[0]) return {numbers[1]};
  return {numbers.begin() + 1, numbers.end()};
}

// A member on a full disk must still start. Its next start tries again.
void Unpair(const Directory& directory) {
  if (!fs::exists(directory.log / kIdName)) return;
  log::Disk::Real().Remove(directory.log / kIdName);
  log::Disk::Real().SyncDirectory(directory.log);
}

// Makes `id` the store's log in use. False if the disk is full.
bool ListFirst(const Directory& directory, uint64_t id, Position opened_at, Position applied) {
  std::vector<uint64_t> numbers = LogsThatFit(directory, opened_at);
  if (!numbers.empty() && numbers.front() == id) return true;
  std::erase(numbers, id);
  numbers.insert(numbers.begin(), {applied.number(), id});
  return WriteNumbers(directory.store / kLogsName, numbers);
}

LogId NextId(LogId id, LogAge age, const raft::LogIndex& log) {
  if (age == LogAge::kNew) return {.id = RandomNonzero(), .began_with_id = true};
  const Position base = log.base().position;
  const Position last = log.last().position;
  for (auto& [earlier, end] : id.earlier) {
    if (end == kAnnounced) end = last;
  }
  // From a whole log, release 0.5.0 may yet rebuild a store, which has no list.
  if (!id.began_with_id && base > 0) id.earlier.try_emplace(kUnlisted, last);
  if (id.id != 0 && age == LogAge::kCurrent) return id;
  std::erase_if(id.earlier,
                [&](const auto& each) { return each.first != kUnlisted && each.second < base; });
  if (id.earlier.size() >= kMostEarlierIds) return id;
  if (id.id != 0) id.earlier[id.id] = last;
  id.id = RandomNonzero();
  return id;
}

// Release 0.5.0 could move the store on from a crash between the two notes.
bool Announce(const fs::path& log, LogId had, uint64_t next) {
  if (had.id == 0 || had.id == next) return true;
  had.earlier[next] = kAnnounced;
  return WriteId(log, had);
}

}  // namespace

bool IsOfOtherLog(const Directory& directory, const fs::path& log, Position applied) {
  const LogId own = ReadId(log);
  if (applied == 0 || own.id == 0) return false;
  const auto fits = [&](uint64_t id) {
    return id == own.id || (own.earlier.contains(id) && applied <= own.earlier.at(id));
  };
  if (!fs::exists(directory.store / kLogsName)) {
    return own.began_with_id || (own.earlier.contains(kUnlisted) && !fits(kUnlisted));
  }
  const std::vector<uint64_t> listed = LogsThatFit(directory, applied);
  return !listed.empty() && std::ranges::none_of(listed, fits);
}

void Pair(const Directory& directory, LogAge age, const raft::LogIndex& log, Position opened_at,
          Position applied) {
  const LogId had = age == LogAge::kNew ? LogId{} : ReadId(directory.log);
  const auto take = [&](const LogId& id) {
    return id.id != 0 && Announce(directory.log, had, id.id) &&
           ListFirst(directory, id.id, opened_at, applied) &&
           (id == had || WriteId(directory.log, id));
  };
  if (!take(NextId(had, age, log)) && !take(had)) Unpair(directory);
}

// A copy's log has no id yet. One that has was begun while a restored store was not mounted.
void PairInstalled(const Directory& directory) {
  const uint64_t id = RandomNonzero();
  if (!WriteNumbers(directory.store / kLogsName, {0, id})) return;
  if (directory.HasLog() && ReadId(directory.log).id == 0) {
    WriteId(directory.log, {.id = id, .began_with_id = true});
  }
}

}  // namespace underway::replica
