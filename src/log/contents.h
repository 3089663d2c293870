// What a log holds and where: built from its frames, by recovery and by the writer alike.
// No I/O; not thread-safe.
#pragma once

#include <deque>
#include <memory>

#include "base/coding.h"
#include "log/disk.h"
#include "log/extent.h"
#include "log/frame.h"

namespace underway::log {

struct Segment {
  uint64_t plain_bytes() const { return bytes + saved; }

  uint64_t number = 0;
  std::shared_ptr<File> file;
  uint64_t salt = 0;
  uint64_t bytes = 0;  // Up to the end of its last intact frame.
  // By compression. Limits count bytes before that, since they stand for time and work. It is 0 in
  // a segment that was taken from its summary.
  uint64_t saved = 0;
  Position base = 0;  // Where the log ended when this segment opened.
  // The entry at `base` has since been replaced, so the log can never begin at this segment.
  bool base_replaced = false;
};

inline constexpr size_t kSummaryLimitBytes = 64 << 10;

// The start of a summary.
struct SummaryHead {
  explicit SummaryHead(Reader& reader) : number(reader.Varint()), bytes(reader.Varint()) {}

  uint64_t number;  // Of the segment that it describes.
  uint64_t bytes;
};

class Contents {
 public:
  // `segment` gives the number, file and salt.
  void AddSegment(Segment segment, const Frame& frame, const Opening& opening);
  // Adds the next frame of the last segment. False if its entries do not join those before.
  // `plain` is its body before compression, if the caller has that.
  [[nodiscard]] bool AddFrame(const Frame& frame, std::string_view plain = {});
  // What the frames of the last segment have added, so that a start need not read them. Empty if
  // that would take more than kSummaryLimitBytes.
  std::string Summarize() const;
  // Stands for AddFrame of every frame. False if the entries do not join those before.
  [[nodiscard]] bool AddSummary(std::string_view summary);
  // Forgets the first `count` segments.
  void DropSegments(size_t count);

  // The extent that holds `position`, or null.
  const Extent* Find(Position position) const;
  std::vector<Extent> ExtentsOf(const Segment& segment) const;
  const Segment& SegmentOf(const Extent& extent) const;
  // How many segments can go while keeping every entry after `limit`, and at least `keep_bytes`.
  // It stops near kTrimStepBytes, since writes wait while segments are removed.
  size_t Droppable(Position limit, uint64_t keep_bytes) const;
  // Roughly the bytes that hold the entries after `position`.
  uint64_t BytesAfter(Position position) const;

  std::deque<Segment> segments;
  raft::HardState state;
  raft::LogIndex index;
  uint64_t nonce = 0;
  uint64_t sequence = 0;  // Of the last frame.

 private:
  // Makes way for entries from `first`. False if they would not join those before.
  bool CutAt(Position first);

  std::deque<Extent> extents_;
};

std::string SegmentName(uint64_t number);

}  // namespace underway::log
