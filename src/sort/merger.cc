#include "sort/merger.h"

#include <algorithm>
#include <limits>

namespace underway::sort {
namespace {

constexpr uint64_t kRepeat = 0;
constexpr uint64_t kExhausted = std::numeric_limits<uint64_t>::max();
constexpr uint64_t kMaxOffset = std::numeric_limits<uint32_t>::max();
constexpr size_t kSamplesPerPart = 64;
constexpr size_t kMostSampledSegments = 512;

// For each run. It waits in the kernel's cache, so the sum is bounded too.
uint64_t ReadAheadBytes(size_t runs) {
  constexpr uint64_t kAllRunsBytes = 64 << 20;
  return std::clamp<uint64_t>(kAllRunsBytes / runs, 2 * kBlockBytes, 16 * kBlockBytes);
}

// The code of a key that shares `shared` bytes with a base that is not greater.
uint64_t CodeOf(std::string_view key, size_t shared) {
  if (shared == key.size()) return kRepeat;
  return (kMaxOffset - shared) << 8 | static_cast<uint8_t>(key[shared]);
}

size_t SharedIn(uint64_t code) { return kMaxOffset - (code >> 8); }

// The block's checksum has vouched for the bytes.
size_t ReadVarint(const char*& at) {
  size_t value = static_cast<uint8_t>(*at++);
  if (value < 0x80) [[likely]] {
    return value;
  }
  value &= 0x7f;
  for (int shift = 7;; shift += 7) {
    const size_t byte = static_cast<uint8_t>(*at++);
    value |= (byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
}

}  // namespace

RunReader::RunReader(const SegmentFiles& files, const Run& run, const Range& range,
                     uint64_t ahead_bytes)
    : files_(files), ahead_bytes_(ahead_bytes), begin_(range.begin) {
  for (const Segment& segment : run.segments) {
    if (segment.keys.end > range.begin && segment.keys.begin < range.end) {
      segments_.push_back(segment);
    }
  }
  do {
    Next();
  } while (valid_ && key() < range.begin);
  begin_ = {};
}

bool RunReader::NextBlock() {
  for (;;) {
    const std::string_view block = segment_ ? segment_->Next() : std::string_view();
    at_ = block.data();
    block_end_ = block.data() + block.size();
    if (!block.empty()) return true;

    segment_.reset();
    if (opened_ == segments_.size()) return false;
    const Segment& next = segments_[opened_++];
    segment_ = std::make_unique<SegmentReader>(files_, next, ahead_bytes_);
    if (next.keys.begin < begin_) segment_->Seek(begin_);
  }
}

void RunReader::Next() {
  const bool new_block = at_ == block_end_;
  if (new_block && !NextBlock()) {
    valid_ = false;
    return;
  }
  const size_t kept = ReadVarint(at_);
  const size_t added = ReadVarint(at_);
  const size_t value_size = ReadVarint(at_);
  // A block's first key is stored whole.
  shared_ = new_block ? SharedPrefix(key(), {at_, added}) : kept;
  key_.resize(kept);
  key_.append({at_, added});
  value_ = {at_ + added, value_size};
  at_ += added + value_size;
  // Many runs take turns, more than the processor can follow.
  __builtin_prefetch(at_);
}

Merger::Merger(const SegmentFiles& files, std::span<const Run> runs, const Range& range)
    : end_(range.end) {
  readers_.reserve(runs.size());
  for (const Run& run : runs) {
    if (!readers_.emplace_back(files, run, range, ReadAheadBytes(runs.size())).valid())
      readers_.pop_back();
  }
  if (readers_.empty()) return;
  losers_.resize(readers_.size());
  winner_ = Build(1);
  CheckEnd();
}

Merger::Player Merger::Build(size_t node) {
  if (node >= readers_.size()) {
    const size_t reader = node - readers_.size();
    return {CodeOf(readers_[reader].key(), 0), reader};
  }
  losers_[node] = Build(2 * node);
  Player rises = Build(2 * node + 1);
  Play(losers_[node], rises);
  return rises;
}

// Leaves the lesser key in `rises`, and the other in `stays` with a code relative to the lesser.
inline void Merger::Play(Player& stays, Player& rises) const {
  if (stays.code == rises.code) return BreakTie(stays, rises);
  // Without a branch: the outcome is a coin toss.
  const uint64_t swap = -static_cast<uint64_t>(stays.code < rises.code);
  const uint64_t codes = (stays.code ^ rises.code) & swap;
  const uint64_t readers = (stays.reader ^ rises.reader) & swap;
  stays = {stays.code ^ codes, stays.reader ^ readers};
  rises = {rises.code ^ codes, rises.reader ^ readers};
}

void Merger::BreakTie(Player& stays, Player& rises) const {
  if (stays.code == kRepeat || stays.code == kExhausted) return;
  std::string_view greater = readers_[stays.reader].key();
  std::string_view lesser = readers_[rises.reader].key();
  const size_t shared = SharedPrefix(greater, lesser, SharedIn(stays.code));
  if (CodeOf(greater, shared) < CodeOf(lesser, shared)) {
    std::swap(stays.reader, rises.reader);
    std::swap(greater, lesser);
  }
  stays.code = CodeOf(greater, shared);
}

void Merger::Next() {
  Player rises = winner_;
  do {
    RunReader& reader = readers_[rises.reader];
    reader.Next();
    rises.code = reader.valid() ? CodeOf(reader.key(), reader.shared()) : kExhausted;
    for (size_t node = (losers_.size() + rises.reader) / 2; node > 0; node /= 2) {
      Play(losers_[node], rises);
    }
  } while (rises.code == kRepeat);
  winner_ = rises;
  shared_ = SharedIn(rises.code);
  CheckEnd();
}

void Merger::CheckEnd() { valid_ = winner_.code != kExhausted && fence_.Admits(key(), shared_); }

std::vector<std::string> SplitRuns(const SegmentFiles& files, std::span<const Run> runs,
                                   size_t parts) {
  if (parts <= 1) return {};
  // Blocks are of like size, so every n-th block's first key is a fair sample.
  // So are the segments whose random ids divide by some number.
  size_t segments = 0;
  for (const Run& run : runs) segments += run.segments.size();
  const size_t divisor = segments / kMostSampledSegments + 1;
  const size_t every = RawBytes(runs) / divisor / kBlockBytes / (parts * kSamplesPerPart) + 1;
  std::vector<std::string> samples;
  size_t seen = 0;
  for (const Run& run : runs) {
    for (const Segment& segment : run.segments) {
      if (segment.id % divisor != 0) continue;
      for (SegmentReader::Block& block : SegmentReader(files, segment).ReadIndex()) {
        if (++seen % every == 0) samples.push_back(std::move(block.separator));
      }
    }
  }
  std::ranges::sort(samples);
  std::vector<std::string> cuts;
  for (size_t i = 1; i < parts && !samples.empty(); ++i) {
    cuts.push_back(samples[i * samples.size() / parts]);
  }
  return cuts;
}

}  // namespace underway::sort
