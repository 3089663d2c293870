#include "log/scan.h"

#include <algorithm>
#include <charconv>
#include <limits>

#include "base/error.h"

namespace underway::log {
namespace {

constexpr uint64_t kEverything = std::numeric_limits<uint64_t>::max();
constexpr size_t kUsualOpeningBytes = 8 << 10;
constexpr int kReadTries = 3;

bool Reads(const File& file, uint64_t offset) try {
  return !file.Read(offset, 1).empty();
} catch (const Error&) {
  return false;
}

// A segment and its first frame, which is missing if that is damaged.
struct Head {
  Segment segment;
  std::optional<Opening> opening;
  std::string_view summary;  // If not empty, it stands for the other frames.
};

std::optional<Opening> ReadOpening(Segment& segment) {
  std::string bytes = ReadOrNothing(*segment.file, 0, kUsualOpeningBytes);
  if (bytes.size() >= kFrameHeaderBytes) {
    const size_t size = ClaimedFrameSize(bytes);
    if (size > bytes.size()) bytes = ReadOrNothing(*segment.file, 0, size);
  }
  segment.salt = SaltOf(bytes).value_or(0);
  const std::optional<Frame> frame = ParseFrame(bytes, segment.salt);
  if (!frame || frame->type != FrameType::kOpening) return std::nullopt;
  return DecodeOpening(frame->body);
}

std::vector<Head> ReadHeads(Disk& disk, const std::filesystem::path& directory, bool from_device) {
  std::vector<Head> heads;
  for (const std::string& name : disk.List(directory)) {
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number, 16);
    if (name != SegmentName(number)) continue;
    heads.push_back({{.number = number, .file = disk.Open(directory / name)}});
  }
  // A crashed process may have left its last write or rename in the cache alone.
  if (!heads.empty()) heads.back().segment.file->Sync();
  disk.SyncDirectory(directory);
  for (Head& head : heads) {
    if (from_device) head.segment.file->DropCache();
    head.opening = ReadOpening(head.segment);
  }
  return heads;
}

// Gives a summary to each segment that has one and is not among the last `read_bytes`.
void ChooseSummaries(std::vector<Head>& heads, uint64_t read_bytes) {
  uint64_t newer_bytes = 0;
  for (size_t i = heads.size(); i-- > 1;) {
    if (!heads[i].opening || heads[i].opening->summary.empty()) continue;
    Head& before = heads[i - 1];
    Reader reader(heads[i].opening->summary);
    const SummaryHead summary(reader);
    newer_bytes += summary.bytes;
    if (newer_bytes > read_bytes && summary.number == before.segment.number &&
        summary.bytes <= before.segment.file->Size()) {
      before.summary = heads[i].opening->summary;
    }
  }
}

enum class Outcome {
  kWhole,
  kDamaged,   // A frame that was synced is missing.
  kUnjoined,  // Its entries replace the log's base: a crash cut a trim short at such a segment.
};

// Adds the segment's frames, up to sequence `end` if the next segment gives one.
Outcome AddSegment(Contents& contents, const Head& head, std::optional<uint64_t> end) {
  if (!head.opening) return Outcome::kDamaged;
  if (!head.summary.empty()) {
    contents.AddSegment(head.segment, {.sequence = *end}, *head.opening);
    return contents.AddSummary(head.summary) ? Outcome::kWhole : Outcome::kUnjoined;
  }
  const uint64_t salt = head.segment.salt;
  const std::string bytes = ReadOrNothing(*head.segment.file, 0, kEverything);
  std::optional<Frame> frame = ParseFrame(bytes, salt);
  if (!frame) return Outcome::kDamaged;
  contents.AddSegment(head.segment, *frame, *head.opening);
  while (contents.sequence != end) {
    const std::string_view rest = std::string_view(bytes).substr(contents.segments.back().bytes);
    frame = ParseFrame(rest, salt);
    if (!frame || frame->sequence != contents.sequence + 1) {
      const bool torn = !end && !ProvesSynced(rest, salt, contents.sequence + 1);
      return torn ? Outcome::kWhole : Outcome::kDamaged;
    }
    if (!contents.AddFrame(*frame)) return Outcome::kUnjoined;
  }
  return Outcome::kWhole;
}

// Where the segment before heads[next] ends, by that one's account.
std::optional<uint64_t> EndBefore(const std::vector<Head>& heads, size_t next) {
  if (next == heads.size() || !heads[next].opening) return std::nullopt;
  return heads[next].opening->previous;
}

// The first segment from `from` at which the log can begin and still hold all that is needed.
size_t FindRestart(const std::vector<Head>& heads, size_t from, Position unneeded) {
  const auto usable = [unneeded](const Head& head) {
    return head.opening && head.opening->base.point.position <= unneeded;
  };
  return std::find_if(heads.begin() + from, heads.end(), usable) - heads.begin();
}

}  // namespace

std::string ReadOrNothing(File& file, uint64_t offset, size_t size) {
  for (int tries = 0; tries < kReadTries; ++tries) {
    try {
      return file.Read(offset, std::min<uint64_t>(size, file.Size()));
    } catch (const Error&) {
      file.DropCache();
      if (!Reads(file, 0) && !Reads(file, file.Size() - 1)) throw;
    }
  }
  return {};
}

Scanned Scan(Disk& disk, const std::filesystem::path& directory, Position unneeded,
             bool from_device, uint64_t read_bytes) {
  std::vector<Head> heads = ReadHeads(disk, directory, from_device);
  Scanned scanned;
  if (std::ranges::count(disk.List(directory), kSuspectName) > 0) {
    scanned.unused.emplace_back(kSuspectName);
  } else {
    ChooseSummaries(heads, read_bytes);
  }
  size_t next = 0;
  for (size_t i = 0; i < heads.size(); ++i) {
    if (heads[i].opening && heads[i].opening->previous == 0) next = i;
  }
  while (next < heads.size()) {
    const Head& head = heads[next++];
    const Outcome outcome = AddSegment(scanned.contents, head, EndBefore(heads, next));
    if (outcome == Outcome::kWhole) continue;
    // There may be more damage, and the log may now end where a summary gives no term or vote.
    if (read_bytes != kEverything) return Scan(disk, directory, unneeded, from_device, kEverything);
    next = FindRestart(heads, next, unneeded);
    scanned.lost_tail = next == heads.size();
    if (scanned.damage.empty() && (scanned.lost_tail || outcome == Outcome::kDamaged)) {
      scanned.damage = directory / SegmentName(head.segment.number);
    }
    if (!scanned.lost_tail) scanned.contents = {};
  }

  Contents& contents = scanned.contents;
  for (const Head& head : heads) {
    const uint64_t number = head.segment.number;
    scanned.next_number = number + 1;
    const bool beyond = contents.segments.empty() || number > contents.segments.back().number;
    if (beyond || number < contents.segments.front().number) {
      scanned.unused.push_back(SegmentName(number));
    }
    // An earlier segment may hold another set's term, which this log has given up.
    if (beyond && scanned.lost_tail && head.opening &&
        head.opening->state.term > contents.state.term) {
      contents.state = head.opening->state;
    }
  }
  // Whatever was lost may have been committed, so this disk must not help to found a new set.
  contents.state.knows_commit |= scanned.lost_tail;
  return scanned;
}

}  // namespace underway::log
