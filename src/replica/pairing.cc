#include "replica/pairing.h"

#include <algorithm>

#include "log/disk.h"
#include "replica/number_file.h"
#include "replica/recovery.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

// The id, and 1 if the log has had it from its beginning.
constexpr const char* kIdName = "ID";
// A position, the id of the log in use, and those of others that fit up to that position.
constexpr const char* kLogsName = "LOGS";

// Zero if it has none.
uint64_t IdOf(const fs::path& log) {
  const std::vector<uint64_t> numbers = ReadNumbers(log / kIdName);
  return numbers.empty() ? 0 : numbers.front();
}

// Every store of such a log lists it.
bool BeganWithId(const fs::path& log) {
  const std::vector<uint64_t> numbers = ReadNumbers(log / kIdName);
  return numbers.size() > 1 && numbers[1] == 1;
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

}  // namespace

bool IsOfOtherLog(const Directory& directory, const fs::path& log, Position applied) {
  if (!fs::exists(directory.store / kLogsName)) return applied > 0 && BeganWithId(log);
  const uint64_t id = IdOf(log);
  const std::vector<uint64_t> fitting = LogsThatFit(directory, applied);
  return applied > 0 && id != 0 && !fitting.empty() && std::ranges::count(fitting, id) == 0;
}

void Pair(const Directory& directory, bool new_log, Position opened_at, Position applied) {
  std::vector<uint64_t> numbers = LogsThatFit(directory, opened_at);
  const uint64_t had = new_log ? 0 : IdOf(directory.log);
  if (had != 0 && !numbers.empty() && numbers.front() == had) return;
  const uint64_t id = had != 0 ? had : RandomNonzero();
  std::erase(numbers, id);
  numbers.insert(numbers.begin(), {applied.number(), id});
  if (!WriteNumbers(directory.store / kLogsName, numbers) ||
      (id != had && !WriteNumbers(directory.log / kIdName, {id, new_log}))) {
    Unpair(directory);
  }
}

// A copy's log has no id yet. One that has was begun while a restored store was not mounted.
void PairInstalled(const Directory& directory) {
  const uint64_t id = RandomNonzero();
  if (!WriteNumbers(directory.store / kLogsName, {0, id})) return;
  if (directory.HasLog() && IdOf(directory.log) == 0)
    WriteNumbers(directory.log / kIdName, {id, 1});
}

}  // namespace underway::replica
