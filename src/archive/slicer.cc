#include "archive/slicer.h"

#include "archive/setback.h"
#include "effect/entry.h"

namespace underway::archive {
namespace {

// An idle set stamps an entry every 1 to 1.5 s, so the archive then trails by under 2 s.
constexpr std::chrono::milliseconds kSliceInterval{750};
constexpr size_t kSliceBytes = 32 << 20;  // Before compression.
// On a slow disk a slice may span this many times what saving one takes, so as to catch up.
constexpr int64_t kLeastCatchUpSpeed = 10;

}  // namespace

bool Slicer::full() const { return pending_bytes_ >= kSliceBytes; }

bool Slicer::due() const { return full() || Clock::now() >= saved_at_ + kSliceInterval; }

void Slicer::Append(Head& head, Batch& batch) {
  if (batch.last.history != head.point.history) Save();
  for (raft::Entry& entry : batch.entries) Append(head, batch.last.history, std::move(entry));
}

void Slicer::Append(Head& head, uint64_t history, raft::Entry entry) {
  const std::string_view data = entry.kind == raft::EntryKind::kData ? entry.payload.bytes() : "";
  const std::optional<Stamp> stamp = effect::StampOf(data);
  const std::optional<int64_t> setback = effect::SetbackOf(data);
  const bool begins_setback = setback && stamp->wall_ms != stood_ms_;
  const bool late = stamp && effect::HasLateStamp(data);
  const bool moves_on = stamp && !late && stamp->wall_ms != head.time_ms;
  const bool too_long = moves_on && stamp->wall_ms - began_ms_ >
                                        std::max(kTwoTicksMs, kLeastCatchUpSpeed * last_save_ms_);
  // These cuts let names show which slices must be read. See MayBeIrregular.
  if (begins_setback || (late && !has_late_) ||
      (moves_on && (has_late_ || head.time_ms == stood_ms_)) || too_long)
    Save();
  has_late_ |= late;
  if (pending_.empty()) began_ms_ = head.time_ms;
  if (moves_on) head.time_ms = stamp->wall_ms;
  if (begins_setback) stood_ms_ = stamp->wall_ms;
  if (setback || head.time_ms != stood_ms_) clock_ms_ = setback.value_or(head.time_ms);
  if (pending_.empty()) slice_.before = head.point;
  slice_.last = head.point = {history, entry.position};
  slice_.time_ms = head.time_ms;
  pending_bytes_ += sizeof entry + entry.payload.bytes().size();
  pending_.push_back(std::move(entry));
}

void Slicer::Save() {
  if (pending_.empty()) return;
  const Clock::time_point start = Clock::now();
  folder_.AddSlice(slice_, pending_);
  pending_.clear();
  pending_bytes_ = 0;
  has_late_ = false;
  saved_at_ = Clock::now();
  last_save_ms_ = (saved_at_ - start) / std::chrono::milliseconds(1);
  saved_clock_ms_ = clock_ms_;
}

}  // namespace underway::archive
