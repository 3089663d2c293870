#include "write/transactions/history.h"

#include <algorithm>

#include "write/tail.h"

namespace underway::write {
namespace {

size_t HashOf(std::string_view slot) { return std::hash<std::string_view>()(slot); }

}  // namespace

void History::Stop() {
  recording_ = false;
  Clear();
}

void History::Clear() {
  const std::lock_guard lock(mutex_);
  generations_.clear();
  forgotten_ = 0;
}

void History::Add(const Batch& batch) {
  if (!recording_) return;
  const std::lock_guard lock(mutex_);
  const auto put = [&](std::string_view slot) {
    if (IsDocumentSlot(slot)) Put(slot, batch.position);
  };
  for (const Item& item : batch.items) put(item.slot);
  if (!batch.piece_items) return;
  for (const auto& [slot, value] : *batch.piece_items) put(slot);
}

void History::Add(std::span<const std::string> slots, Position position) {
  const std::lock_guard lock(mutex_);
  for (const std::string& slot : slots) Put(slot, position);
}

void History::Put(std::string_view slot, Position position) {
  if (generations_.empty() || generations_.back().written.size() == kGenerationSlots) {
    if (generations_.size() == kMaxGenerations) {
      forgotten_ = std::max(forgotten_, generations_.front().newest);
      generations_.pop_front();
    }
    generations_.emplace_back();
  }
  Generation& generation = generations_.back();
  Position& written = generation.written[HashOf(slot)];
  written = std::max(written, position);
  generation.newest = std::max(generation.newest, position);
}

void History::Trim(Position position) {
  const std::lock_guard lock(mutex_);
  while (!generations_.empty() && generations_.front().newest <= position) generations_.pop_front();
}

Position History::WrittenAfter(std::string_view slot, Position position) const {
  const size_t hash = HashOf(slot);
  const std::lock_guard lock(mutex_);
  Position last = forgotten_;
  for (const Generation& generation : generations_) {
    if (generation.newest <= position) continue;
    const auto found = generation.written.find(hash);
    if (found != generation.written.end()) last = std::max(last, found->second);
  }
  return last > position ? last : 0;
}

}  // namespace underway::write
