#include "log/contents.h"

#include <fmt/core.h>

#include <algorithm>

namespace underway::log {
namespace {

// Each start opens a segment, so the number of small ones needs a bound of its own.
constexpr uint64_t kSmallSegmentBytes = 16 << 10;
constexpr size_t kMostSmallSegments = 256;
constexpr uint64_t kTrimStepBytes = 256 << 20;

}  // namespace

void Contents::AddSegment(Segment segment, const Frame& frame, const Opening& opening) {
  if (segments.empty() || opening.previous == 0) {
    segments.clear();
    extents_.clear();
    index = raft::LogIndex(opening.base);
  }
  segment.bytes = frame.size();
  segment.base = opening.base.point.position;
  segments.push_back(std::move(segment));
  state = opening.state;
  nonce = opening.nonce;
  sequence = frame.sequence;
}

bool Contents::AddFrame(const Frame& frame, std::string_view plain) {
  Segment& segment = segments.back();
  if (frame.type == FrameType::kState) {
    state = raft::DecodeHardState(frame.body);
  } else {
    std::string unpacked;
    if (frame.type != FrameType::kCompressedEntries) {
      plain = frame.body;
    } else if (plain.empty()) {
      plain = unpacked = Decompress(frame.body);
    }
    const uint64_t saved = plain.size() - std::min(plain.size(), frame.body.size());
    const std::vector<raft::Entry> entries = DecodeEntries({nullptr, plain});
    if (entries.empty()) return false;
    const Position first = entries.front().position;
    const Position last = index.last().position;
    if (!CutAt(first)) return false;
    for (const raft::Entry& entry : entries) index.Append(entry);

    const Extent* open = extents_.empty() ? nullptr : &extents_.back();
    if (first <= last || open == nullptr || open->segment != segment.number ||
        open->offset + open->bytes != segment.bytes ||
        open->bytes + segment.saved - open->saved_before + frame.size() + saved > kExtentBytes) {
      extents_.push_back({.first = first,
                          .segment = segment.number,
                          .offset = segment.bytes,
                          .saved_before = segment.saved});
    }
    extents_.back().end = first + entries.size();
    extents_.back().bytes += frame.size();
    segment.saved += saved;
  }
  segment.bytes += frame.size();
  sequence = frame.sequence;
  return true;
}

bool Contents::CutAt(Position first) {
  const Position last = index.last().position;
  if (first <= index.base().position || first > last + 1) return false;
  if (first > last) return true;
  while (!extents_.empty() && extents_.back().first >= first) extents_.pop_back();
  if (!extents_.empty()) extents_.back().end = std::min(extents_.back().end, first);
  for (Segment& segment : segments) segment.base_replaced |= segment.base >= first;
  return true;
}

std::string Contents::Summarize() const {
  const Segment& segment = segments.back();
  const std::vector<Extent> own = ExtentsOf(segment);
  std::string out;
  for (const uint64_t number : {segment.number, segment.bytes, own.size()}) PutVarint(out, number);
  if (own.empty()) return out;
  PutVarint(out, own.front().first.number());
  for (const Extent& extent : own) {
    for (const uint64_t number : {extent.end - extent.first, extent.offset, extent.bytes}) {
      PutVarint(out, number);
    }
  }
  for (const raft::Entry& landmark : index.Landmarks(own.front().first)) {
    std::string entry;
    PutEntries(entry, {&landmark, 1});
    PutBytes(out, entry);
  }
  return out.size() <= kSummaryLimitBytes ? out : "";
}

bool Contents::AddSummary(std::string_view summary) {
  Reader reader(summary);
  const SummaryHead head(reader);
  segments.back().bytes = head.bytes;
  const uint64_t count = reader.Varint();
  if (count == 0) return true;
  Position next(reader.Varint());
  if (!CutAt(next)) return false;
  for (uint64_t i = 0; i < count; ++i, next = extents_.back().end) {
    extents_.push_back(
        {next, next + reader.Varint(), head.number, reader.Varint(), reader.Varint()});
  }
  while (!reader.done()) {
    const raft::Entry landmark = DecodeEntries({nullptr, reader.Bytes()}).at(0);
    index.ExtendTo(std::max(index.last().position, landmark.position - 1));
    index.Append(landmark);
  }
  index.ExtendTo(next - 1);
  return true;
}

void Contents::DropSegments(size_t count) {
  segments.erase(segments.begin(), segments.begin() + count);
  const Segment& oldest = segments.front();
  while (!extents_.empty() && extents_.front().segment < oldest.number) extents_.pop_front();
  index.Compact(oldest.base);
}

const Extent* Contents::Find(Position position) const {
  const auto found = std::ranges::upper_bound(extents_, position, {}, &Extent::end);
  return found != extents_.end() && found->first <= position ? &*found : nullptr;
}

std::vector<Extent> Contents::ExtentsOf(const Segment& segment) const {
  const auto own = std::ranges::equal_range(extents_, segment.number, {}, &Extent::segment);
  return {own.begin(), own.end()};
}

const Segment& Contents::SegmentOf(const Extent& extent) const {
  return *std::ranges::lower_bound(segments, extent.segment, {}, &Segment::number);
}

size_t Contents::Droppable(Position limit, uint64_t keep_bytes) const {
  uint64_t kept_bytes = 0;
  size_t kept_small = 0;
  for (const Segment& segment : segments) {
    kept_bytes += segment.plain_bytes();
    kept_small += segment.plain_bytes() < kSmallSegmentBytes;
  }
  const uint64_t all_bytes = kept_bytes;
  size_t count = 0;
  for (size_t i = 0; i < segments.size(); ++i) {
    const Segment& segment = segments[i];
    if (kept_bytes < keep_bytes && kept_small < kMostSmallSegments) break;
    if (!segment.base_replaced && segment.base <= limit) {
      count = i;
      if (all_bytes - kept_bytes >= kTrimStepBytes) break;
    }
    kept_bytes -= segment.plain_bytes();
    kept_small -= segment.plain_bytes() < kSmallSegmentBytes;
  }
  return count;
}

uint64_t Contents::BytesAfter(Position position) const {
  const Extent* extent = Find(std::max(position, index.base().position) + 1);
  if (extent == nullptr) return 0;
  uint64_t bytes = 0;
  for (const Segment& segment : segments) {
    if (segment.number >= extent->segment) bytes += segment.plain_bytes();
  }
  return bytes - extent->offset - extent->saved_before;
}

std::string SegmentName(uint64_t number) { return fmt::format("{:016x}.log", number); }

}  // namespace underway::log
