// Cuts a key range into pieces of like size, by halving it until RocksDB's estimates are small.
#include <algorithm>

#include "base/operation.h"
#include "store/rocks.h"
#include "store/snapshot.h"

namespace underway::store {
namespace {

// Estimates count whole blocks, so they say little below this.
constexpr uint64_t kLeastPieceBytes = 16 << 10;
constexpr int kMaxHalvings = 512;

// Keys are read as fractions in base 256.
std::string Midpoint(std::string_view low, std::string_view high) {
  const auto digit = [](std::string_view key, size_t i) {
    return i < key.size() ? static_cast<uint8_t>(key[i]) : 0;
  };
  std::string middle(std::max(low.size(), high.size()) + 1, '\0');
  int carry = 0;
  for (size_t i = middle.size(); i-- > 0; carry >>= 8) {
    carry += digit(low, i) + digit(high, i);
    middle[i] = static_cast<char>(carry);
  }
  for (char& byte : middle) {
    carry = carry << 8 | static_cast<uint8_t>(byte);
    byte = static_cast<char>(carry >> 1);
    carry &= 1;
  }
  middle.erase(middle.find_last_not_of('\0') + 1);
  return middle;
}

class Splitter {
 public:
  Splitter(const Snapshot& snapshot, Prefix prefix, uint64_t piece_bytes)
      : snapshot_(snapshot), prefix_(prefix), piece_bytes_(piece_bytes) {}

  // Not by recursion: ThreadSanitizer keeps each distinct stack, which here took tens of gigabytes.
  void Walk(const KeyRange& whole) {
    std::vector<std::pair<KeyRange, int>> left = {{whole, 0}};  // The last comes next.
    while (!left.empty()) {
      const auto [range, halvings] = std::move(left.back());
      left.pop_back();
      const uint64_t bytes = snapshot_.StoredBytes(prefix_, range);
      if (bytes > piece_bytes_ / 4 && halvings < kMaxHalvings) {
        const std::string middle = Midpoint(range.begin, range.end);
        if (range.begin < middle && middle < range.end) {
          left.emplace_back(KeyRange{middle, range.end}, halvings + 1);
          left.emplace_back(KeyRange{range.begin, middle}, halvings + 1);
          continue;
        }
      }
      if (filled_ > 0 && filled_ + bytes / 2 > piece_bytes_) {
        points.push_back(range.begin);
        filled_ = 0;
      }
      filled_ += bytes;
    }
  }

  std::vector<std::string> points;

 private:
  const Snapshot& snapshot_;
  Prefix prefix_;
  uint64_t piece_bytes_;
  uint64_t filled_ = 0;
};

// From the first key of `range` to its last, if it has any. Where many tombstones lie at an end, it
// is the whole range instead: whoever reads the pieces must step over those too.
std::optional<KeyRange> Hull(const Snapshot& snapshot, Prefix prefix, const KeyRange& range) {
  Operation short_reads;
  short_reads.SetInline(!range.begin.empty());
  const Operation::Scope scope(short_reads);
  const std::string base = PrefixBytes(prefix);
  try {
    const Cursor first(snapshot, prefix.family, base, range, Direction::kForward, Access::kCached);
    if (!first.Valid()) return std::nullopt;
    const Cursor last(snapshot, prefix.family, base, range, Direction::kBackward, Access::kCached);
    return KeyRange{std::string(first.key()), std::string(last.key())};
  } catch (const TooLongForInline&) {
    const std::string section_end = PrefixEnd(range.begin.substr(0, 1));
    return KeyRange{range.begin, range.end.empty() ? section_end : range.end};
  }
}

}  // namespace

std::vector<std::string> Snapshot::SplitPoints(Prefix prefix, const KeyRange& range,
                                               size_t parts) const {
  const std::optional<KeyRange> held = parts < 2 ? std::nullopt : Hull(*this, prefix, range);
  if (!held) return {};
  Splitter splitter(*this, prefix, std::max(StoredBytes(prefix, *held) / parts, kLeastPieceBytes));
  splitter.Walk(*held);
  return std::move(splitter.points);
}

std::vector<std::string> CollectionView::SplitPoints(const KeyRange& range, size_t parts) const {
  const std::string section(1, static_cast<char>(Section::kData));
  const KeyRange entries{section + range.begin, range.end.empty() ? "" : section + range.end};
  std::vector<std::string> points =
      snapshot_->SplitPoints(layout().live.documents().prefix, entries, parts);
  for (std::string& point : points) point.erase(0, section.size());
  return points;
}

}  // namespace underway::store
