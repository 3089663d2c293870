#include "archive/archiver.h"

#include <deque>
#include <future>

#include "archive/clock_witness.h"
#include "archive/folder.h"
#include "archive/instant.h"
#include "archive/slicer.h"
#include "archive/source.h"
#include "base/logging.h"
#include "base/pool.h"
#include "bson/fields.h"
#include "member/directory_lock.h"

namespace underway::archive {
namespace {

using namespace std::chrono_literals;

constexpr auto kPoll = 25ms;
constexpr auto kRetryPause = 200ms;
constexpr auto kBaseRetryPause = 2s;  // Each try makes a member flush.
constexpr auto kGapRetryPause = 2s;
constexpr auto kWarningInterval = 10s;
constexpr auto kReportInterval = 5s;
constexpr std::chrono::milliseconds kLongestUpkeepPause = 1min;
constexpr uint64_t kLeastLogForBase = 1 << 30;

// A member that is behind may not know the user yet, so a refusal must last.
constexpr auto kRefusalPatience = 3s;
bool NeedsOperator(const Error& error) {
  return error.code() == Code::kInvalidOptions || error.code() == Code::kUnauthorized ||
         error.code() == Code::kAuthenticationFailed || error.code() == Code::kCommandNotFound ||
         error.code() == Code::kUnsupportedFormat;
}

bool IsUnreadable(const Error& error) { return error.code() == Code::kFileStreamFailed; }

class Archiver {
 public:
  Archiver(const Options& options, const Folder& folder, const Contents& contents)
      : options_(options),
        folder_(folder),
        topology_(std::make_shared<client::Topology>(options.uri)),
        guard_(contents.bases().empty() ? "" : contents.bases().back().set_id),
        log_source_(topology_, guard_, "", stop_.get_token()),
        heads_(contents.Heads()),
        base_source_(topology_, guard_,
                     contents.bases().empty() ? "" : contents.bases().back().member,
                     stop_.get_token()),
        gap_source_(topology_, guard_, "", stop_.get_token()),
        needs_base_(contents.bases().empty()) {
    if (!needs_base_) TakeNextHead();
  }

  void Run(const std::function<bool()>& stopped) {
    auto log = std::async(std::launch::async, [this] {
      Repeat("save the log", log_source_, kRetryPause, &Archiver::FollowLog);
      slicer_.Save();
    });
    auto gaps = std::async(std::launch::async, [this] {
      Repeat("fill a gap", gap_source_, kGapRetryPause, &Archiver::FillGap);
      gap_slicer_.Save();
    });
    auto bases = std::async(std::launch::async, [this] {
      Repeat("take a base", base_source_, kBaseRetryPause, &Archiver::KeepBases);
    });
    while (!stop_.stop_requested() && !stopped()) {
    }
    stop_.request_stop();
    log.get();
    bases.get();
    gaps.get();
  }

 private:
  void Repeat(std::string_view what, Source& source, Clock::duration pause,
              void (Archiver::*step)()) {
    Deadline warn_at;
    Deadline give_up = kNoDeadline;
    while (!stop_.stop_requested()) {
      try {
        folder_.RequireInPlace();
        (this->*step)();
        give_up = kNoDeadline;
      } catch (const std::exception& failure) {
        if (stop_.stop_requested()) return;
        const auto* error = dynamic_cast<const Error*>(&failure);
        const Deadline now = Clock::now();
        const bool refused = error != nullptr && NeedsOperator(*error);
        give_up = refused ? std::min(give_up, now + kRefusalPatience) : kNoDeadline;
        if (now >= give_up) {
          stop_.request_stop();
          throw;
        }
        if (now >= warn_at) {
          LogWarning("cannot {}, and will try again: {}", what, failure.what());
          warn_at = now + kWarningInterval;
        }
        source.OnFailure();
        Sleep(stop_.get_token(), pause);
      }
    }
  }

  // --- The log's thread ---

  void FollowLog() {
    if (!head_) FollowNewBase();
    // While a slice cannot be written, no more is read.
    const bool more = head_ && (slicer_.full() || ReadLog(*head_));
    if (slicer_.due()) slicer_.Save();
    const int64_t latest_ms = slicer_.saved_clock_ms();
    if (latest_ms != reported_ms_ && !needs_base_ && heads_.empty() && Clock::now() >= report_at_) {
      Report(reported_ms_ = latest_ms);
    }
    if (!more) Sleep(stop_.get_token(), kPoll);
  }

  void FollowNewBase() {
    const std::lock_guard lock(mutex_);
    head_ = std::exchange(begun_base_, std::nullopt);
    if (!head_ || !in_doubt_) return;
    in_doubt_->next_base = head_->point.position;
    fillable_.push_back(*std::exchange(in_doubt_, std::nullopt));
  }

  // Returns whether more can be read at once.
  bool ReadLog(Head& head) try {
    log_source_.Choose();
    Batch batch = log_source_.ReadAfter(head.point);
    std::ranges::copy(witness_.Watch(batch), std::back_inserter(unsaved_doubts_));
    for (; !unsaved_doubts_.empty(); unsaved_doubts_.pop_back()) {
      folder_.AddDoubt(unsaved_doubts_.back());
    }
    for (const Doubt& doubt : witness_.TakeRefuted()) folder_.RemoveDoubt(doubt);
    if (batch.entries.empty()) return false;
    slicer_.Append(head, batch);
    if (head.next_base && head.point.position >= *head.next_base) TakeNextHead();
    return batch.more;
  } catch (const Error& error) {
    if (error.code() != Code::kChangeStreamHistoryLost) throw;
    slicer_.Save();
    const bool in_doubt = client::IsHistoryInDoubt(error);
    LogWarning(
        "the archive has a gap, since {}. The times from {} until the next base cannot be "
        "restored{}",
        error.what(), FormatInstant(head.time_ms + 1),
        in_doubt ? " until that member returns" : "");
    const std::lock_guard lock(mutex_);
    if (head.next_base) {
      if (in_doubt) fillable_.push_back(head);
      TakeNextHead();
      return true;
    }
    if (in_doubt) in_doubt_ = head;
    head_.reset();
    begun_base_.reset();
    needs_base_ = true;
    ++gaps_;
    return false;
  }

  void TakeNextHead() {
    slicer_.Save();
    head_ = heads_.front();
    heads_.erase(heads_.begin());
  }

  // So that the set can raise the alarm even if this process is gone.
  void Report(int64_t latest_ms) try {
    const client::TopologyView view = topology_->Current();
    if (!view.leader) return;
    report_at_ = Clock::now() + kReportInterval;
    log_source_.client().RunOn(
        view.servers[*view.leader].address, "admin",
        client::Command("reportArchive", latest_ms).Add("maxTimeMS", 500).Finish());
  } catch (const Error& error) {
    LogInfo("the set has not heard how far the archive reaches: {}", error.what());
  }

  // --- The gaps' thread ---

  // Each gap has its turn, until it is filled or every member says that its log is lost.
  void FillGap() {
    if (!filling_) {
      const std::lock_guard lock(mutex_);
      if (!fillable_.empty()) {
        filling_ = fillable_.front();
        fillable_.pop_front();
      }
    }
    if (!filling_) return void(Sleep(stop_.get_token(), kGapRetryPause));
    Head& head = *filling_;
    try {
      gap_source_.Choose();
      while (head.point.position < head.next_base.value()) {
        if (gap_slicer_.due()) gap_slicer_.Save();
        Batch batch = gap_source_.ReadAfter(head.point);
        if (batch.entries.empty()) Fail(Code::kNotPrimaryOrSecondary, "the member is behind");
        gap_slicer_.Append(head, batch);
      }
      gap_slicer_.Save();
      LogInfo("filled a gap of the archive, up to {}", FormatInstant(head.time_ms));
    } catch (const Error& error) {
      const bool in_doubt = client::IsHistoryInDoubt(error);
      if (!in_doubt && error.code() != Code::kChangeStreamHistoryLost) throw;
      gap_slicer_.Save();
      if (in_doubt) {
        Sleep(stop_.get_token(), kGapRetryPause);
        const std::lock_guard lock(mutex_);
        fillable_.push_back(head);
      } else {
        LogWarning("the gap from {} stays, since {}", FormatInstant(head.time_ms + 1),
                   error.what());
      }
    }
    filling_.reset();
  }

  // --- The bases' thread ---

  void KeepBases() {
    bool sees_all = true;  // Otherwise the base that is left out may be the one to keep.
    bool has_damage = false;
    const Contents contents = folder_.Scan([&](const Error& error) {
      LogWarning("{}", error.what());
      has_damage = true;
      sees_all &= !IsUnreadable(error);
    });
    // Pruning comes first, since the new base may need its room.
    const Contents::Expired expired = contents.ExpiredAfter(options_.keep.count());
    // A damaged base has expired only once a sound one reaches back far enough without it.
    if (has_damage &&
        (contents.bases().empty() || expired.before_ms < contents.bases()[0].time_ms)) {
      sees_all = false;
    }
    if (sees_all && folder_.Remove(expired)) folder_.RemoveUnusedFiles();
    if (needs_base_ || IsBaseDue(contents)) {
      try {
        TakeBase();
      } catch (const Error& error) {
        // After any other failure, the next try may use those files.
        if (error.code() == Code::kOutOfDiskSpace) folder_.RemoveUnusedFiles();
        throw;
      }
      folder_.RemoveUnusedFiles();
    }
    const Deadline until = Clock::now() + std::min(options_.base_interval / 4, kLongestUpkeepPause);
    while (Sleep(stop_.get_token(), kPoll) && !needs_base_ && Clock::now() < until) {
    }
  }

  // A base is also due once replaying would be most of a restore, or a slice has gone missing.
  bool IsBaseDue(const Contents& contents) const {
    if (contents.bases().empty()) return true;
    const Base& base = contents.bases().back();
    uint64_t base_bytes = 0, log_bytes = 0;
    int64_t reached_ms = base.time_ms;
    for (const SavedFile& file : base.files) base_bytes += file.bytes;
    for (const Slice* slice : contents.LogAfter(base.point)) {
      log_bytes += slice->bytes;
      reached_ms = slice->time_ms;
    }
    // A listing can miss a slice that is added meanwhile, and show the next.
    constexpr int64_t kListingMs = 10'000;
    const auto is_cut_off = [&](const Slice& slice) {
      return slice.time_ms > reached_ms + kListingMs;
    };
    return reached_ms - base.time_ms >= options_.base_interval.count() ||
           log_bytes > std::max(base_bytes, kLeastLogForBase) ||
           std::ranges::any_of(contents.slices(), is_cut_off);
  }

  void TakeBase() {
    const int gaps = gaps_;
    const OnBlock go_on = [&](std::string_view) {
      if (stop_.stop_requested() || gaps != gaps_)
        Fail(Code::kInterrupted, "the log after it is lost");
    };
    Base base{.member = base_source_.Choose()};
    client::Client& client = base_source_.client();
    client.Leader();  // Without one, a member refuses as if the user lacked the right.
    const bson::Document opened = DespiteOverload([&] {
      return client.RunOn(base.member, "admin", client::Command("openCheckpoint", 1).Finish());
    });
    RemoteCheckpoint checkpoint(client, base.member, opened);
    if (IsTruthy(opened["unconfirmed"]))
      Fail(Code::kNotPrimaryOrSecondary, "{} has no leader", base.member);
    base.point = {
        static_cast<uint64_t>(bson::Optional(opened, "history", bson::ToInteger).value_or(0)),
        Position(static_cast<uint64_t>(ToInteger(Field(opened, "position"))))};
    if (base.point.history == 0) {
      Fail(Code::kUnsupportedFormat,
           "an archive needs release 0.6.1 or later: upgrade every member first");
    }
    // The next stamp bounds its time, even if its own last one is late.
    for (Point point = base.point; base.time_ms == 0; go_on({})) {
      const Batch batch = base_source_.ReadAfter(point);
      point = batch.last;
      base.time_ms = batch.time_ms;
      base.set_id = batch.set_id;
      if (!batch.more) Sleep(stop_.get_token(), kPoll);
    }
    if (const std::lock_guard lock(mutex_); gaps == gaps_) begun_base_ = {base.point, base.time_ms};

    LogInfo("taking a base of {} MiB from {}", checkpoint.bytes() >> 20, base.member);
    const uint64_t fetched = FetchFiles(checkpoint, go_on);
    base.files = checkpoint.files();
    folder_.AddBase(base);
    LogInfo("saved a base, of which {} MiB were new. It restores the times from {}", fetched >> 20,
            FormatInstant(base.time_ms + 1));
    if (const std::lock_guard lock(mutex_); gaps == gaps_) needs_base_ = false;
  }

  // A file that an earlier base has is read again, so that its damage does not pass to this one.
  uint64_t FetchFiles(RemoteCheckpoint& checkpoint, const OnBlock& go_on) const {
    const std::map<uint64_t, uint64_t> stored = folder_.StoredFiles();
    uint64_t fetched = 0, missing = 0;
    for (const SavedFile& file : checkpoint.files()) {
      missing += stored.contains(file.identity) ? 0 : file.bytes;
    }
    for (size_t number = 0; number < checkpoint.files().size(); ++number) {
      SavedFile& file = checkpoint.files()[number];
      if (const auto found = stored.find(file.identity); found != stored.end()) {
        checkpoint.KeepOpen();
        try {
          file.checksum = found->second;
          folder_.ReadFile(file, go_on);
          continue;
        } catch (const Error& error) {
          if (error.code() != Code::kDataCorruptionDetected) throw;
          LogWarning("{}, so it is fetched again", error.what());
        }
      }
      // Without a base, the log is of no use.
      folder_.RequireRoomForBase(std::max(missing, file.bytes), /*spares_log=*/!needs_base_);
      missing -= stored.contains(file.identity) ? 0 : file.bytes;
      checkpoint.Fetch(number, folder_.BeginFile(file), go_on);
      folder_.AddFile(file);
      fetched += file.bytes;
    }
    return fetched;
  }

  const Options& options_;
  const Folder& folder_;
  const std::shared_ptr<const client::Topology> topology_;
  SetGuard guard_;
  std::stop_source stop_;

  Source log_source_;
  // A base can be saved before the log that leads to it, so a start may find several to go on from.
  std::vector<Head> heads_;
  std::optional<Head> head_;      // Empty in a gap. It includes the pending entries.
  std::optional<Head> in_doubt_;  // Where that gap began, if an absent member may fill it.
  Slicer slicer_{folder_};
  ClockWitness witness_;
  std::vector<Doubt> unsaved_doubts_;
  int64_t reported_ms_ = 0;
  Deadline report_at_;

  Source base_source_;

  Source gap_source_;
  std::optional<Head> filling_;
  Slicer gap_slicer_{folder_};

  std::mutex mutex_;           // Held to change the rest.
  std::deque<Head> fillable_;  // Each has a next base.
  std::optional<Head> begun_base_;
  std::atomic<bool> needs_base_;  // No finished base leads to the head.
  std::atomic<int> gaps_ = 0;
};

}  // namespace

void Run(const Options& options, const std::function<bool()>& stopped) {
  member::KeepFilesPrivate();  // It holds every database, and the users' credentials.
  Folder folder(options.directory);
  const member::DirectoryLock lock(options.directory);
  folder.Prepare();
  const Contents contents = folder.Scan([](const Error& error) {
    if (IsUnreadable(error)) throw Error(error);  // It may be the one that names the set.
    LogWarning("{}", error.what());
  });
  Archiver archiver(options, folder, contents);
  archiver.Run(stopped);
}

}  // namespace underway::archive
