// Reads one key range of many runs as one sorted sequence without repeats. One thread. Throws
// DamagedSegment.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/short_bytes.h"
#include "sort/run_set.h"

namespace underway::sort {

class RunReader {
 public:
  // Starts at the first key of `range`. Past its end, keys may be left out.
  RunReader(const SegmentFiles& files, const Run& run, const Range& range, uint64_t ahead_bytes);

  bool valid() const { return valid_; }
  void Next();

  std::string_view key() const { return key_.view(); }
  std::string_view value() const { return value_; }
  // The bytes that key() shares with the key before it.
  size_t shared() const { return shared_; }

 private:
  bool NextBlock();

  const SegmentFiles& files_;
  uint64_t ahead_bytes_;
  std::vector<Segment> segments_;  // Those that meet the range.
  size_t opened_ = 0;
  std::string_view begin_;  // Of the range, until the reader has reached it.
  std::unique_ptr<SegmentReader> segment_;
  const char* at_ = nullptr;
  const char* block_end_ = nullptr;
  bool valid_ = true;
  ByteBuffer key_;
  size_t shared_ = 0;
  std::string_view value_;
};

// A tree of losers with offset-value codes: each entry carries where and how it first differs from
// the last one to beat it, so most matches compare two integers and never look at the keys.
class Merger {
 public:
  // `files` must outlive it.
  Merger(const SegmentFiles& files, std::span<const Run> runs, const Range& range);
  Merger(const Merger&) = delete;
  Merger& operator=(const Merger&) = delete;

  bool Valid() const { return valid_; }
  void Next();
  std::string_view key() const { return readers_[winner_.reader].key(); }
  std::string_view value() const { return readers_[winner_.reader].value(); }
  // At least this many bytes of key() are those of the key before it.
  size_t shared() const { return shared_; }

 private:
  struct Player {
    uint64_t code;  // Of two with the same base, the lesser key has the lesser or an equal code.
    size_t reader;
  };

  Player Build(size_t node);
  void Play(Player& stays, Player& rises) const;
  void BreakTie(Player& stays, Player& rises) const;
  void CheckEnd();

  const std::string end_;
  Fence fence_{end_};
  std::vector<RunReader> readers_;
  std::vector<Player> losers_;  // Node i has children 2i and 2i + 1; reader r is leaf size() + r.
  Player winner_{};
  size_t shared_ = 0;
  bool valid_ = false;
};

// At most `parts` - 1 keys that cut the runs into ranges of like size. They are quantiles of the
// entries themselves, which end in a document key, so skew and few distinct values do not matter.
std::vector<std::string> SplitRuns(const SegmentFiles& files, std::span<const Run> runs,
                                   size_t parts);

}  // namespace underway::sort
