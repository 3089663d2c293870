// The committed entries that the log has trimmed, kept for readers of past changes. Nothing else
// depends on them, so a failure here may cost history and never more.
//
// Invariant: the files are a chain that ends at the log's first segment. Each names the random salt
// of the segment after it, so the files of another log, or from before a gap, are never read.
//
// Thread-safe, but only one thread at a time may call Follow, Keep, Shrink or Clear.
#pragma once

#include <atomic>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>

#include "log/log.h"

namespace underway::log {

class History {
 public:
  // Disposes of a file that has left the history.
  using Discard = std::function<void(const std::filesystem::path&)>;
  // Runs one step of compression, which writes `written` bytes. False calls the work off.
  using Pace = std::function<bool(size_t written, const std::function<void()>& step)>;

  // `directory` is on the log's file system, and is made when it is first needed.
  History(std::filesystem::path directory, const Log& log, Discard discard);

  // Drops every file unless they end where `log` begins.
  void Follow(const Log& log);
  // Links the log's oldest segment into the chain. The log must then drop it without recycling it.
  void Keep(const OldSegment& segment, int64_t now_ms);
  // Drops the oldest file if all take over `max_bytes`, or if it was kept before `oldest_ms`.
  // Returns whether it did.
  bool Shrink(uint64_t max_bytes, int64_t oldest_ms);
  void Clear();
  // Compresses the newest raw file, which has the longest left to live. False if there is none.
  bool CompressOne(const Pace& pace);

  // The entries of one extent, from `first` on. Empty if `first` is not held. Throws
  // Code::kDataCorruptionDetected if its bytes have changed.
  std::vector<raft::Entry> Read(Position first) const;
  uint64_t bytes() const { return bytes_; }
  // Whether CompressOne may have work.
  bool may_have_raw() const { return may_have_raw_; }

 private:
  struct Item {
    std::string Name() const;
    static std::optional<Item> Parse(const std::string& name);

    Position first = 0;
    Position end = 0;
    uint64_t salt = 0;
    uint64_t next_salt = 0;
    int64_t kept_ms = 0;
    bool compressed = false;

    uint64_t bytes = 0;
    bool tried = false;  // To compress it. One that failed stays raw.
  };

  void Adopt(uint64_t next_salt);
  // The place of the item that holds `position`. It needs the lock.
  std::optional<size_t> Find(Position position) const;

  const std::filesystem::path directory_;
  const Discard discard_;
  std::atomic<uint64_t> bytes_ = 0;
  std::atomic<bool> may_have_raw_ = false;

  mutable std::mutex mutex_;  // Also held to open or rename a file, so that its item still exists.
  std::deque<Item> items_;    // Oldest first.
};

}  // namespace underway::log
