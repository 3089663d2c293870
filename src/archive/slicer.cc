#include "archive/slicer.h"

#include "effect/entry.h"

namespace underway::archive {
namespace {

// An idle set stamps an entry every 1 to 1.5 s, so the archive then trails by under 2 s.
constexpr std::chrono::milliseconds kSliceInterval{750};
constexpr size_t kSliceBytes = 32 << 20;  // Before compression.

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
  if (begins_setback) Save();  // See setback.h.
  if (stamp && !effect::HasLateStamp(data) && stamp->wall_ms != head.time_ms) {
    if (head.time_ms == stood_ms_) Save();
    head.time_ms = stamp->wall_ms;
  }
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
  folder_.AddSlice(slice_, pending_);
  pending_.clear();
  pending_bytes_ = 0;
  saved_at_ = Clock::now();
  saved_clock_ms_ = clock_ms_;
}

}  // namespace underway::archive
