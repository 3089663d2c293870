#include "member/stopped_members.h"

#include <algorithm>
#include <set>

#include "base/logging.h"
#include "base/set_version.h"
#include "replica/directory.h"

namespace underway::member {
namespace {

namespace fs = std::filesystem;

constexpr size_t kReadBytes = 4 << 20;

[[noreturn]] void FailTwoSets() {
  Fail(Code::kInvalidOptions, "the directories are not all of one set");
}

// A member may have set its store aside before it found that the others were damaged too.
std::vector<fs::path> StoresIn(const replica::Directory& directory) {
  std::vector<fs::path> stores = {directory.store};
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory.damaged, missing)) {
    if (entry.path().filename().string().starts_with("store")) stores.push_back(entry.path());
  }
  return stores;
}

}  // namespace

StoppedMembers::StoppedMembers(const std::vector<fs::path>& directories) {
  std::set<MemberId> with_log;
  for (const fs::path& path : directories) {
    if (!fs::is_directory(path)) Fail(Code::kInvalidOptions, "{} is no directory", path.string());
    const DirectoryLock& lock = locks_.emplace_back(path);
    const replica::Directory directory(lock.directory());
    const bool has_log = AddLog(directory.log), has_kept_log = AddLog(directory.kept);
    if ((has_log || has_kept_log) && !fs::exists(directory.behind)) with_log.insert(lock.Owner());
  }
  if (logs_.empty()) return;
  KeepLogsThatAgree();
  const std::vector<MemberId> voters = logs_.front().index.config().Voters();
  const size_t heard = std::ranges::count_if(voters, [&](auto& id) { return with_log.count(id); });
  // A log may be old or have lost its end with no sign of that, so a majority proves nothing.
  if (heard < voters.size()) {
    doubt_ = fmt::format("the directories have the whole logs of only {} of the {} voters", heard,
                         voters.size());
  }
}

bool StoppedMembers::AddLog(const fs::path& directory) try {
  if (!fs::exists(directory)) return false;
  log::Disk& disk = log::Disk::ReadOnly();
  log::Scanned scanned = log::Scan(disk, directory, kMaxPosition, false);
  const bool has_end = !scanned.lost_tail;
  raft::LogIndex index = scanned.contents.index;
  if (!index.config().founded()) return false;
  auto opened = std::make_unique<log::Log>(disk, directory, std::move(scanned), 0);
  logs_.emplace_back(std::move(opened), std::move(index));
  return has_end;
} catch (const Error& error) {
  if (error.code() == Code::kUnsupportedFormat) throw;
  LogWarning("{} is left out: {}", directory.string(), error.what());
  return false;
}

// An older log may end in entries that were never committed, or before the newest one begins.
void StoppedMembers::KeepLogsThatAgree() {
  std::ranges::sort(logs_, std::greater(), [](const FoundLog& each) {
    return std::pair(each.index.last().term, each.index.last().position);
  });
  std::vector<FoundLog> others = std::exchange(logs_, {});
  const uint64_t set_id = others.front().index.config().set_id;
  Position begin = others.front().index.base().position;
  for (FoundLog& other : others) {
    const raft::LogIndex& index = other.index;
    if (index.config().set_id != set_id) FailTwoSets();
    const auto agrees = [&](Position position) {
      return index.TermAt(position) && IsLogged(position, index.HistoryAt(position));
    };
    const Position last = index.last().position;
    other.agrees_to = logs_.empty() || agrees(last) ? last : begin;
    if (!logs_.empty() && !agrees(other.agrees_to)) continue;
    begin = std::min(begin, index.base().position);
    logs_.push_back(std::move(other));
  }
}

// A store from before set version 7 has no id, and may not know its term.
bool StoppedMembers::IsLogged(Position position, const History& history) const {
  return std::ranges::any_of(logs_, [&](const FoundLog& each) {
    if (position > each.agrees_to || !each.index.TermAt(position)) return false;
    const History logged = each.index.HistoryAt(position);
    if (history.id != 0 || logged.id != 0) return history.id == logged.id;
    return history.term == 0 || logged.term == 0 || history == logged;
  });
}

std::vector<raft::Entry> StoppedMembers::ReadAfter(Position position) const {
  for (const FoundLog& each : logs_) {
    if (position >= each.agrees_to) continue;
    try {
      std::vector<raft::Entry> entries = each.log->Read(position + 1, each.agrees_to, kReadBytes);
      if (!entries.empty()) return entries;
    } catch (const Error& error) {
      LogWarning("another log is tried: {}", error.what());
    }
  }
  return {};
}

SalvageInput StoppedMembers::OpenStores() {
  SalvageInput input{
      .read_after = [this](Position position, const History&) { return ReadAfter(position); }};
  for (const DirectoryLock& lock : locks_) {
    for (const fs::path& path : StoresIn(replica::Directory(lock.directory()))) {
      try {
        input.stores.push_back(std::make_unique<store::DamagedStore>(path));
      } catch (const Error& error) {
        if (error.code() == Code::kUnsupportedFormat) throw;
        LogWarning("{} is left out: {}", path.string(), error.what());
      }
    }
  }
  // A store that is ahead of every log has no way to meet those at other positions.
  const store::DamagedStore* ahead = FindStoreAhead(input);
  const auto end = ahead != nullptr ? std::optional(ahead->records()) : std::nullopt;
  if (end) {
    doubt_ = fmt::format("{} is ahead of every log", ahead->directory().string());
    input.end = end->position;
    input.set_version = kNewestSetVersion;
  } else if (!logs_.empty()) {
    input.end = logs_.front().index.last().position;
    input.set_version = logs_.front().index.config().set_version;
  }
  std::erase_if(input.stores, [&](const auto& store) {
    const Position position = store->records().position;
    const History& history = store->records().history;
    if (end ? position == end->position && history == end->history : IsLogged(position, history)) {
      return false;
    }
    LogWarning("{} is left out: no log fits it at position {}", store->directory().string(),
               position);
    return true;
  });
  return input;
}

// The furthest, if it is past the end of the newest log.
const store::DamagedStore* StoppedMembers::FindStoreAhead(const SalvageInput& input) const {
  const store::DamagedStore* ahead = nullptr;
  Position furthest = logs_.empty() ? 0 : logs_.front().index.last().position;
  for (const std::unique_ptr<store::DamagedStore>& store : input.stores) {
    const uint64_t set_id = store->records().history.set_id;
    if (!logs_.empty() && set_id != logs_.front().index.config().set_id) continue;
    if (ahead != nullptr && set_id != 0 && set_id != ahead->records().history.set_id) FailTwoSets();
    if (store->records().position <= furthest) continue;
    ahead = store.get();
    furthest = ahead->records().position;
  }
  return ahead;
}

}  // namespace underway::member
