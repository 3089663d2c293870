// The unit of a segment file; docs/formats.md has the layout.
//
// Every frame of a segment opens with that segment's random salt, which also seeds its checksum. So
// neither what a recycled file held before nor a user's bytes can pass for a frame.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "raft/effects.h"
#include "raft/log_index.h"

namespace underway::log {

enum class FrameType : uint8_t {
  kOpening = 1,            // First in each segment: all that earlier segments established.
  kState = 2,              // Term and vote.
  kEntries = 3,            // Consecutive entries. They replace any at or after the first.
  kCompressedEntries = 4,  // In the log itself from set version 7 on.
  kIndex = 5,              // Only in the history.
};

inline constexpr size_t kFrameHeaderBytes = 38;

struct Frame {
  uint64_t sequence = 0;  // Counts every frame that the log has ever held.
  uint64_t synced = 0;    // The last sequence that was durable when this frame was written.
  FrameType type = FrameType::kState;
  std::string_view body;

  size_t size() const { return kFrameHeaderBytes + body.size(); }
};

// Reserves a header at the end of `out` and returns its offset. Append the body, then SealFrame.
size_t BeginFrame(std::string& out);
void SealFrame(std::string& out, size_t start, uint64_t salt, const Frame& header);

// The frame at `at`, unchecked: for bytes that this process has just sealed.
Frame ViewFrame(const char* at);

// The salt of the frame that `bytes` begin with, if they are long enough to hold one.
std::optional<uint64_t> SaltOf(std::string_view bytes);

// The size of the frame whose header `bytes` begin with, by that unchecked header.
size_t ClaimedFrameSize(std::string_view bytes);

// The intact frame that `bytes` begin with. Throws Code::kUnsupportedFormat for a newer one.
std::optional<Frame> ParseFrame(std::string_view bytes, uint64_t salt);

// Whether any intact frame in `bytes` was written after `sequence` had become durable. If so, a
// frame missing at `sequence` was damaged, not torn by a crash.
bool ProvesSynced(std::string_view bytes, uint64_t salt, uint64_t sequence);

// The body of a kOpening frame. With it, the log can begin at this segment.
struct Opening {
  uint64_t nonce = 0;  // The boot nonce of the process that wrote the segment.
  // The sequence at which the segment before ends. 0 if the log begins here.
  uint64_t previous = 0;
  raft::HardState state;
  raft::LogBase base;
  std::string summary;  // Of the segment before, if any: see Contents::Summarize.
};

void PutOpening(std::string& out, const Opening& opening);
Opening DecodeOpening(std::string_view body);

// The body of a kEntries frame. The decoded entries share `body`.
void PutEntries(std::string& out, std::span<const raft::Entry> entries);
std::vector<raft::Entry> DecodeEntries(const raft::Payload& body);

// The body of a kCompressedEntries frame is that of a kEntries frame, under zstd.
void PutCompressed(std::string& out, std::string_view bytes);
std::string Decompress(std::string_view body);

}  // namespace underway::log
