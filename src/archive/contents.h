// What an archive holds, and what can be restored from that. No I/O.
//
// A restore to a time takes a base, and the entries after it that were stamped before that time.
// Bases and slices are joined only by position and history id, never by time or by name. So the
// entries that a force has undone are never mixed with those that took their positions.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "archive/remote_checkpoint.h"

namespace underway::archive {

// An idle set logs its time every 1 to 1.5 s. A longer step is an outage, or a jump of the clock.
inline constexpr int64_t kLongestStepMs = 5000;

// Names an entry, and all those before it. See base/history.h.
struct Point {
  uint64_t history = 0;
  Position position = 0;

  auto operator<=>(const Point&) const = default;
};

// A checkpoint of a member's store.
struct Base {
  Point point;
  int64_t time_ms = 0;  // No entry in it was written later.
  std::string set_id;
  std::string member;
  std::vector<SavedFile> files;
  std::string name;  // Of its manifest.
};

// Consecutive entries, all with the history id of the last.
struct Slice {
  Point before;
  Point last;
  int64_t time_ms = 0;  // Every later entry was written at this time or after it.
  uint64_t bytes = 0;
  uint64_t checksum = 0;
};

// Where an unbroken log ends.
struct Head {
  Point point;
  int64_t time_ms = 0;
  std::optional<Position> next_base;  // That it falls short of.
};

// It includes both ends.
struct Range {
  int64_t earliest_ms = 0;
  int64_t latest_ms = 0;

  bool operator==(const Range&) const = default;
};

// Times about which the archiver saw more than the log shows. See clock_witness.h.
struct Doubt {
  enum Kind : uint8_t {
    kPassedTwice,  // The clock showed them, was put back in an outage, and passed them again.
    kFreeze,       // The clock's step over them may have taken that long.
  };

  Range times;
  Kind kind = kPassedTwice;
};

class Contents {
 public:
  Contents(std::vector<Base> bases, std::vector<Slice> slices);

  const std::vector<Base>& bases() const { return bases_; }  // Oldest first.
  const std::vector<Slice>& slices() const { return slices_; }

  // The unbroken log after `point`, up to the first slice that reaches `until_ms`. A slice may
  // begin with entries that come before its turn.
  std::vector<const Slice*> LogAfter(Point point, int64_t until_ms = INT64_MAX) const;
  // Oldest first. The last follows the newest base.
  std::vector<Head> Heads() const;
  // In order, with a gap between any two.
  std::vector<Range> Ranges() const;
  // The times between those, and after them as far as any slice goes.
  std::vector<Range> Gaps() const;
  // Those from which the time can be restored, best first.
  std::vector<const Base*> BasesFor(int64_t time_ms) const;

  struct Expired {
    std::vector<const Base*> bases;
    std::vector<const Slice*> slices;
    int64_t before_ms = 0;  // An earlier base has expired, even if its manifest is damaged.
  };
  // What no restore needs to a time within `keep_ms` of the latest. No machine's clock counts, so
  // an archive that has stopped growing also stops expiring. Nor does a step count for more than
  // kLongestStepMs.
  Expired ExpiredAfter(int64_t keep_ms) const;

 private:
  const Slice* Next(Point point) const;
  int64_t GoBack(int64_t from_ms, int64_t by_ms) const;

  std::vector<Base> bases_;
  std::vector<Slice> slices_;              // By their last points.
  std::map<Point, size_t> new_histories_;  // The slices that begin one, by the point before.
};

}  // namespace underway::archive
