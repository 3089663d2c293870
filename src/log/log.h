// The durable log: entries, term and vote, in checksummed segment files that are recycled.
//
// Invariant: what Commit has returned from survives any crash, and a crash during Commit leaves a
// prefix of its writes. After a failed sync every later change throws: a second sync can succeed
// without the data.
//
// One thread changes it. The const methods are for any thread, and see only what is durable.
#pragma once

#include <filesystem>
#include <mutex>
#include <span>
#include <vector>

#include "log/scan.h"

namespace underway::log {

// A segment that the log is about to drop. Its extents hold only committed entries.
struct OldSegment {
  Segment segment;
  std::filesystem::path path;
  Position first = 0;  // Of its entries, or else of the next segment's.
  std::vector<Extent> extents;
  uint64_t next_salt = 0;
};

class Log {
 public:
  // Takes up what Scan found. Call Begin or Reset before Commit.
  Log(Disk& disk, std::filesystem::path directory, Scanned scanned, uint64_t segment_bytes);

  // Opens a new segment, so that nothing is ever written after a torn frame.
  void Begin(uint64_t nonce);
  // Like Begin, but the log is then empty and continues after `base`. Term and vote stay.
  void Reset(uint64_t nonce, const raft::LogBase& base);
  // Like Begin, and takes over the nonce, term, vote and sequence of the log that it will replace.
  void Succeed(const Log& old);
  void OnDirectoryMoved(std::filesystem::path directory);

  // Writes and syncs. If it throws Code::kOutOfDiskSpace, the same call may be repeated.
  // It compresses entries for about `compress_time` at most, and returns what it spent.
  struct Times {
    Clock::duration compressing;
    Clock::duration delay;  // Of the sync, beyond what a disk with bandwidth to spare takes.
  };
  Times Commit(std::span<const raft::Write> writes, Clock::duration compress_time = {});

  // Drops some old segments, keeping every entry after `limit` and at least `keep_bytes`.
  // Freeing their files takes long, and is left to the thread that destroys the result.
  std::vector<Segment> Trim(Position limit, uint64_t keep_bytes);
  // Drops this many of the segments that Droppable gave. Their files are linked elsewhere, so they
  // are not recycled.
  void Release(size_t count);
  // Moves the file in, to be overwritten as a segment. False if there are enough such spares.
  bool Recycle(const std::filesystem::path& path);
  // Gives back the space of the segments that wait to be recycled.
  void RemoveSpares();
  // The base that Trim would leave. Nothing if it would drop no segment.
  std::optional<Position> TrimPoint(Position limit, uint64_t keep_bytes) const;
  // The segments that Trim would drop with no `keep_bytes`, oldest first.
  std::vector<OldSegment> Droppable(Position limit) const;
  // The first base at or after `position` that a trim could leave.
  std::optional<Position> SegmentEnd(Position position) const;

  // Entries from `first` to at most `last`, stopping once `max_bytes` are reached. Empty if the
  // first is not held. Throws Code::kDataCorruptionDetected if its bytes have changed, and then
  // the next Scan reads every segment.
  std::vector<raft::Entry> Read(Position first, Position last, size_t max_bytes) const;

  raft::LogIndex index() const;
  Position base() const;  // Its entries follow this.
  raft::HardState state() const;
  uint64_t nonce() const;
  uint64_t first_salt() const;  // Names the oldest segment.
  uint64_t sequence() const;    // Rises with every change of entries, term or vote.
  uint64_t BytesAfter(Position position) const;

 private:
  void OpenSegment(const Opening& opening, uint64_t after_sequence);
  Opening Continuation(uint64_t nonce) const;
  // Returns how long it compressed.
  Clock::duration Encode(std::span<const raft::Write> writes, Clock::duration compress_time);
  template <class Action>
  void Syncing(Action sync);
  void Pad();
  void RemoveUnused();
  std::vector<Segment> Drop(size_t count, bool recycle);
  std::vector<raft::Entry> ReadFrom(Position first) const;

  Disk& disk_;
  std::filesystem::path directory_;
  const uint64_t segment_bytes_;
  uint64_t next_number_;
  uint64_t file_bytes_ = 0;  // Of the last segment, whatever it holds.
  std::vector<std::string> spares_;
  std::vector<std::string> unused_;
  std::string buffer_;              // The frames of one Commit,
  std::vector<size_t> starts_;      // where each begins,
  std::vector<std::string> plain_;  // and its body before compression, if it is compressed.
  bool failed_ = false;

  mutable std::mutex mutex_;  // The changing thread reads contents_ and directory_ without it.
  Contents contents_;
};

}  // namespace underway::log
