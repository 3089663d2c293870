#include "replica/copy/transfer.h"

#include <algorithm>
#include <future>

#include "base/error.h"
#include "base/logging.h"
#include "base/pool.h"

namespace underway::replica {
namespace {

using namespace std::chrono_literals;

constexpr auto kRetryInterval = 500ms;
constexpr auto kPollInterval = 50ms;
// A silence is borne for as long as the copy has taken so far, and at least this.
constexpr Clock::duration kLeastPatience = 10s;
constexpr size_t kLaggingChunks = 16;  // Full chunks of log in a row.

bool MayPass(Code code) {
  return code == Code::kSocketException || code == Code::kNetworkTimeout ||
         code == Code::kHostUnreachable || code == Code::kHostNotFound ||
         code == Code::kProtocolError || code == Code::kInterruptedAtShutdown;
}

bool FillsChunk(const std::vector<raft::Entry>& entries) {
  size_t bytes = 0;
  for (const raft::Entry& entry : entries) bytes += raft::Weight(entry);
  return bytes >= kChunkBytes;
}

}  // namespace

Transfer::Transfer(Resources& resources, const Handshake& handshake, const Download& download,
                   const raft::SnapshotNeed& need)
    : resources_(resources), handshake_(handshake), download_(download), need_(need) {
  sources_.push_back({download.donor(), true});
  const auto add = [&](const MemberId& member) {
    if (member == resources.options.self) return;
    if (std::find_if(sources_.begin() + 1, sources_.end(), [&](const Source& source) {
          return source.member == member;
        }) == sources_.end()) {
      sources_.push_back({member});
    }
  };
  for (const MemberId& member : need.donors) add(member);
  const raft::LogIndex index = download.spool()->index();
  for (const raft::ConfigMember& member : index.config().members) add(member.id);
  resources.spooled = index.last().position;
}

// Whichever half fails stops the other.
template <class Half>
bool Transfer::RunHalf(Half half) {
  try {
    if (std::invoke(half, this)) return true;
  } catch (const std::exception&) {
    failed_ = true;
    throw;
  }
  failed_ = true;
  return false;
}

bool Transfer::Run() try {
  std::future<bool> spooled = std::async(std::launch::async, [this] {
    NameThread("spool");
    return RunHalf(&Transfer::SpoolLog);
  });
  has_files_ = RunHalf(&Transfer::FetchCheckedFiles);
  const bool whole = spooled.get();
  if (whole || damaged_) CloseCheckpoint();
  return whole;
} catch (const Error& error) {
  // Both halves have ended.
  if (error.code() == Code::kOutOfDiskSpace) download_.DropIfSpoolIsInTheWay();
  throw;
}

void Transfer::CloseCheckpoint() try {
  RemoteCheckpoints(handshake_.Dial(download_.donor(), Lane::kCopy)).Close(download_.manifest().id);
} catch (const Error& error) {
  LogInfo("{} keeps its checkpoint for a while: {}", download_.donor(), error.what());
}

bool Transfer::CalledOff() {
  return resources_.node.Use([](raft::Node& node) { return node.copy_called_off(); });
}

RemoteCheckpoints Transfer::Dial(const MemberId& member) {
  return {handshake_.Dial(member, Lane::kCopy), [this] { return CalledOff(); }};
}

bool Transfer::GoesOn() { return !failed_ && !CalledOff(); }

bool Transfer::Rest(Clock::duration duration) {
  return resources_.threads.Sleep(duration) && GoesOn();
}

bool Transfer::Persist(Deadline& give_up_at) {
  if (give_up_at == kNoDeadline) {
    give_up_at = Clock::now() + std::max(download_.TimeSpent(), kLeastPatience);
  }
  return Clock::now() < give_up_at && Rest(kRetryInterval);
}

// By the log so far. One that was removed is not waited for.
bool Transfer::DonorIsMember() const {
  const raft::LogIndex index = download_.spool()->index();
  return std::ranges::count(index.config().members, download_.donor(), &raft::ConfigMember::id) > 0;
}

bool Transfer::FetchCheckedFiles() try {
  if (!download_.CheckFetchedFiles([this] { return Rest(0s); }) || !FetchFiles()) return false;
  download_.CheckWhole();
  return true;
} catch (const Error& error) {
  if (error.code() != Code::kDataCorruptionDetected) throw;
  LogError("the copy from {} is damaged, and is dropped: {}", download_.donor(), error.what());
  download_.Abandon();
  damaged_ = true;
  return false;
}

bool Transfer::FetchFiles() {
  if (download_.HasFiles()) return true;
  Deadline give_up_at = kNoDeadline;
  const auto go_on = [&] {
    give_up_at = kNoDeadline;
    while (log_lags_ && Rest(kPollInterval)) continue;
    return GoesOn();
  };
  do {
    try {
      RemoteCheckpoints remote = Dial(download_.donor());
      return download_.FetchFiles(remote, go_on);
    } catch (const Error& error) {
      if (error.code() == Code::kDataCorruptionDetected) throw;
      if (give_up_at == kNoDeadline || !MayPass(error.code())) {
        LogWarning("the copy from {} was interrupted: {}", download_.donor(), error.what());
      }
      if (error.code() == Code::kOutOfDiskSpace) throw;
      if (!MayPass(error.code())) return false;
    }
  } while (DonorIsMember() && Persist(give_up_at));
  return false;
}

bool Transfer::SpoolLog() {
  do {
    for (const Source& source : sources_) {
      try {
        return SpoolFrom(source);
      } catch (const Error& error) {
        log_lags_ = false;
        const Code code = error.code();
        if (code == Code::kOutOfDiskSpace || code == Code::kFileStreamFailed) throw;
        if (code == Code::kNoSuchKey) trimmed_.insert(source.member);
        if (!Rest(0s)) return false;
      }
    }
  } while (2 * trimmed_.size() < sources_.size() && Persist(give_up_log_at_));
  if (Rest(0s)) LogWarning("no member can send the log after entry {}", resources_.spooled.load());
  return false;
}

// Throws once this source fails.
bool Transfer::SpoolFrom(const Source& source) {
  log::Log& spool = *download_.spool();
  RemoteCheckpoints remote = Dial(source.member);
  const auto fetch = [&, set_id = spool.index().config().set_id](raft::LogPoint after) {
    return source.by_checkpoint ? remote.ReadLog(download_.manifest().id, after)
                                : remote.ReadCommitted(set_id, after);
  };
  raft::LogPoint last = spool.index().last();
  auto next = std::async(std::launch::deferred, fetch, last);
  for (size_t full_chunks = 0; !failed_;) {
    const raft::Write write{.entries = next.get()};
    if (!write.entries.empty()) {
      if (write.entries.front().position != last.position + 1) {
        Fail(Code::kProtocolError, "it sent entries out of order");
      }
      last = {write.entries.back().term, write.entries.back().position};
    }
    // While there is more, the next chunk travels as this one is written.
    const bool more = FillsChunk(write.entries);
    next = std::async(more ? std::launch::async : std::launch::deferred, fetch, last);
    if (!write.entries.empty()) spool.Commit({&write, 1});
    resources_.spooled = last.position;
    full_chunks = more ? full_chunks + 1 : 0;
    log_lags_ = full_chunks >= kLaggingChunks;
    if (!more && has_files_) {
      if (last.position >= need_.at_least && last.term >= need_.least_term) return true;
      Fail(Code::kOperationFailed, "it is too far behind");
    }
    trimmed_.clear();
    give_up_log_at_ = kNoDeadline;
    if (!more && !Rest(kPollInterval)) break;
  }
  return false;
}

}  // namespace underway::replica
