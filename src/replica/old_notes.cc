#include "replica/old_notes.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <sstream>

#include "base/coding.h"
#include "log/disk.h"
#include "replica/small_file.h"

namespace underway::replica {
namespace {

namespace fs = std::filesystem;

// The log's id, 1 if it has had one from its beginning, and each earlier id with its last position.
// The earlier id 0 stands for stores without a list.
constexpr const char* kIdName = "ID";
// A position, the id of the store's log, and the ids of others that fit up to that position.
constexpr const char* kLogsName = "LOGS";
// A position, the set's id and the term there, and the last position known to share them.
constexpr const char* kTermName = "TERM";

// A note is decimal numbers, and then their checksum. Empty if it is missing or damaged.
std::vector<uint64_t> ReadNumbers(const fs::path& path) {
  std::vector<uint64_t> numbers;
  std::istringstream in(ReadIfPresent(path));
  for (uint64_t number = 0; in >> number;) numbers.push_back(number);
  if (numbers.empty()) return {};
  const uint64_t sum = numbers.back();
  numbers.pop_back();
  if (sum != Checksum(fmt::format("{:020}\n", fmt::join(numbers, " ")))) return {};
  return numbers;
}

}  // namespace

History NotedHistory(const fs::path& store, Position applied) {
  const std::vector<uint64_t> note = ReadNumbers(store / kTermName);
  if (note.size() < 3 || note[0] > applied.number()) return {};
  const uint64_t last = note.size() > 3 ? note[3] : note[0];
  return {.set_id = note[1], .term = Term(applied.number() <= last ? note[2] : 0)};
}

bool NotedAsOtherLog(const fs::path& store, Position applied, const fs::path& log) {
  if (applied == 0 || !fs::exists(log / kIdName)) return false;
  const std::vector<uint64_t> ids = ReadNumbers(log / kIdName);
  if (ids.empty()) return true;
  std::map<uint64_t, uint64_t> ends{{ids[0], UINT64_MAX}};
  for (size_t i = 2; i + 1 < ids.size(); i += 2) ends.emplace(ids[i], ids[i + 1]);
  const auto fits = [&](uint64_t id) { return ends.contains(id) && applied.number() <= ends[id]; };
  if (!fs::exists(store / kLogsName)) {
    return (ids.size() > 1 && ids[1] == 1) || (ends.contains(0) && !fits(0));
  }
  const std::vector<uint64_t> list = ReadNumbers(store / kLogsName);
  if (list.size() < 2) return true;
  const auto end = applied.number() > list[0] ? list.begin() + 2 : list.end();
  return std::none_of(list.begin() + 1, end, fits);
}

void RemoveOldNotes(const fs::path& folder) {
  for (const char* name : {kIdName, kLogsName, kTermName}) {
    if (fs::remove(folder / name)) log::Disk::Real().SyncDirectory(folder);
  }
}

}  // namespace underway::replica
