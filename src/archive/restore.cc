#include "archive/restore.h"

#include <algorithm>
#include <deque>
#include <future>

#include "archive/instant.h"
#include "archive/setback.h"
#include "base/logging.h"
#include "base/pool.h"
#include "effect/entry.h"
#include "log/disk.h"
#include "member/restore.h"
#include "raft/config.h"
#include "replica/apply_thread.h"
#include "replica/directory.h"
#include "replica/restored_store.h"

namespace underway::archive {
namespace {

namespace fs = std::filesystem;
using Log = std::vector<const Slice*>;

constexpr int kReaders = 8;  // Files that are read at once.
constexpr size_t kSlicesAhead = 3;

// Calls `read` for each of `items`, which point to slices or files, on several threads.
template <class Item>
void ReadAll(const std::vector<const Item*>& items, std::string_view phase,
             const Progress& progress, const auto& read) {
  uint64_t total = 0;
  for (const Item* item : items) total += item->bytes;
  std::atomic<uint64_t> done = 0;
  Pool("archive", kReaders - 1).ParallelFor(items.size(), [&](size_t i) {
    read(*items[i]);
    progress(phase, done += items[i]->bytes, total);
  });
}

void CopyBase(const Folder& folder, const Base& base, const fs::path& store,
              const Progress& progress) {
  std::vector<const SavedFile*> files;
  for (const SavedFile& file : base.files) {
    files.push_back(&file);
    replica::MakeDirectory((store / file.name).parent_path());
  }
  ReadAll(files, "copy", progress, [&](const SavedFile& file) {
    const auto out = log::Disk::Real().Open(store / file.name);
    uint64_t offset = 0;
    folder.ReadFile(file, [&](std::string_view block) {
      out->Write(std::exchange(offset, offset + block.size()), block);
    });
  });
}

// Applies the entries that were stamped before a time, or those up to `last` if that is given.
class Replay {
 public:
  Replay(replica::StateMachine& machine, const Base& base, int64_t time_ms,
         std::optional<Position> last)
      : machine_(machine),
        history_(machine.AppliedHistory()),
        time_ms_(time_ms),
        last_(last),
        exact_ms_(base.time_ms) {}

  void Apply(std::span<const raft::Entry> entries) {
    if (ended_) return;  // A late stamp can end it before the last slice.
    const Position applied = machine_.AppliedPosition();
    if (entries.empty() || entries.front().position > applied + 1 ||
        entries.back().position < applied) {
      Fail(Code::kDataCorruptionDetected, "the archive's log lacks entry {}", applied + 1);
    }
    entries = entries.subspan(applied + 1 - entries.front().position);
    const auto end =
        std::ranges::find_if(entries, [&](const auto& entry) { return !Takes(entry); });
    replica::ApplyEntries({entries.begin(), end}, history_, machine_);
  }

  // Of the last configuration taken, or 0.
  int set_version() const { return set_version_; }

  // Returns the text of the restored directory's origin.
  std::string Finish(const Slice& last) {
    if (late_) {
      Fail(Code::kInvalidOptions,
           "the set could not tell the time around {}, since it could not compare a majority's "
           "clocks. Try {} or {}",
           FormatInstant(time_ms_), FormatInstant(exact_ms_), FormatInstant(last.time_ms + 1));
    }
    machine_.Sync();
    return fmt::format("{}\n{}",
                       replica::Origin(fmt::format("{:016x}", history_.set_id), history_.term),
                       std::max<uint64_t>(seconds_, time_ms_ / 1000));
  }

 private:
  bool Takes(const raft::Entry& entry) {
    if (entry.kind == raft::EntryKind::kConfig) {
      set_version_ = raft::DecodeConfig(entry.payload.bytes()).set_version;
    }
    if (entry.kind != raft::EntryKind::kData) return true;
    const Stamp stamp = effect::StampOf(entry.payload.bytes()).value_or(Stamp());
    ended_ = last_ ? entry.position > *last_ : stamp.wall_ms >= time_ms_;
    if (ended_) return false;
    late_ = effect::HasLateStamp(entry.payload.bytes());
    if (!late_) exact_ms_ = stamp.wall_ms;
    seconds_ = stamp.ClusterTime(entry.position) >> kSecondsShift;
    return true;
  }

  replica::StateMachine& machine_;
  History history_;
  const int64_t time_ms_;
  const std::optional<Position> last_;
  int64_t exact_ms_;  // The last stamp taken that was not late.
  bool ended_ = false;
  bool late_ = false;  // The last write taken may have begun after the time.
  uint64_t seconds_ = 0;
  int set_version_ = 0;
};

// The next slices are read while one is applied, since decompressing takes longer than applying.
void ReplayLog(const Folder& folder, const Log& log, Replay& replay, const Progress& progress) {
  uint64_t done = 0, total = 0;
  for (const Slice* slice : log) total += slice->bytes;
  const auto read = [&](size_t i) { return folder.ReadSlice(*log[i]); };
  std::deque<std::future<std::vector<raft::Entry>>> next;
  for (size_t i = 0, begun = 0; i < log.size(); ++i) {
    for (; begun < log.size() && begun <= i + kSlicesAhead; ++begun) {
      next.push_back(std::async(std::launch::async, read, begun));
    }
    const std::vector<raft::Entry> entries = next.front().get();
    next.pop_front();
    replay.Apply(entries);
    progress("replay", done += log[i]->bytes, total);
  }
}

void RestoreFrom(const Folder& folder, const Base& base, const Log& log, int64_t time_ms,
                 std::optional<Position> last, const fs::path& directory,
                 const Progress& progress) {
  int set_version = 0;
  member::Restore(directory,
                  {.copy = [&](const fs::path& store) { CopyBase(folder, base, store, progress); },
                   .replay =
                       [&](replica::StateMachine& machine) {
                         Replay replay(machine, base, time_ms, last);
                         ReplayLog(folder, log, replay, progress);
                         set_version = replay.set_version();
                         return replay.Finish(*log.back());
                       },
                   .set_version = &set_version});
}

}  // namespace

std::string Describe(const std::vector<Range>& ranges) {
  std::string text;
  for (const Range& range : ranges) {
    text += fmt::format("{}the times from {} to {}", text.empty() ? "" : ", and ",
                        FormatInstant(range.earliest_ms), FormatInstant(range.latest_ms));
  }
  return text.empty() ? "nothing yet" : text;
}

void Restore(const Folder& folder, int64_t time_ms, const fs::path& directory,
             const Progress& progress) {
  const Contents contents = folder.Scan([](const Error& error) { LogWarning("{}", error.what()); });
  const std::vector<const Base*> bases = contents.BasesFor(time_ms);
  if (bases.empty()) {
    Fail(Code::kInvalidOptions, "{} is out of range: the archive restores {}",
         FormatInstant(time_ms), Describe(contents.Ranges()));
  }
  const std::optional<Position> last = LastBeforeSetbackTime(folder, contents, *bases[0], time_ms);
  for (auto base = bases.begin();; ++base) {
    Log log = contents.LogAfter((*base)->point, last ? INT64_MAX : time_ms);
    std::erase_if(log, [&](const Slice* slice) { return last && slice->before.position > *last; });
    // An older base would need these too, and copying one can take hours.
    ReadAll(log, "check", progress, [&](const Slice& slice) { folder.CheckSlice(slice); });
    try {
      return RestoreFrom(folder, **base, log, time_ms, last, directory, progress);
    } catch (const Error& error) {
      if (error.code() != Code::kDataCorruptionDetected || base + 1 == bases.end()) throw;
      LogWarning("{}, so an older base is used", error.what());
    }
  }
}

Contents Verify(const Folder& folder, DoubtFinder& doubts, const Folder::OnDamage& on_damage,
                const Progress& progress) {
  const Contents contents = folder.Scan(on_damage);
  std::mutex mutex;
  std::map<uint64_t, Error> failures;  // By the checksum of a slice, or the identity of a file.
  const auto check = [&](uint64_t key, const auto& read) {
    try {
      read();
    } catch (const Error& error) {
      const std::lock_guard lock(mutex);
      failures.emplace(key, error);
    }
  };

  std::set<uint64_t> identities;
  std::vector<const SavedFile*> files;
  for (const Base& base : contents.bases()) {
    for (const SavedFile& file : base.files) {
      if (identities.insert(file.identity).second) files.push_back(&file);
    }
  }
  ReadAll(files, "bases", progress,
          [&](const SavedFile& file) { check(file.identity, [&] { folder.ReadFile(file, {}); }); });
  Log log;
  for (const Slice& slice : contents.slices()) log.push_back(&slice);
  ReadAll(log, "log", progress, [&](const Slice& slice) {
    check(slice.checksum, [&] { doubts.Add(slice, folder.ReadSlice(slice)); });
  });

  // What an archiver has pruned meanwhile is not lost, so only what is still listed counts.
  const Contents now = folder.Scan([](const Error&) {});
  std::set<uint64_t> reported;
  const auto failed = [&](uint64_t key) {
    const auto found = failures.find(key);
    if (found != failures.end() && reported.insert(key).second) on_damage(found->second);
    return found != failures.end();
  };
  std::vector<Base> bases = now.bases();
  std::erase_if(bases, [&](const Base& base) {
    return std::ranges::count_if(base.files, failed, &SavedFile::identity) != 0;
  });
  std::vector<Slice> slices = now.slices();
  std::erase_if(slices, [&](const Slice& slice) { return failed(slice.checksum); });
  return {std::move(bases), std::move(slices)};
}

}  // namespace underway::archive
