#include "engine/compaction_outputs.h"

#include <algorithm>

namespace underway::engine {
namespace {

constexpr std::chrono::seconds kLongestStandstill{60};
constexpr std::chrono::seconds kLongestDeletion{2};

}  // namespace

void CompactionOutputs::Add(int job, const std::string& table_path, uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  Output& output = running_[job];
  if (output.first_table.empty()) output.first_table = table_path.substr(table_path.rfind('/') + 1);
  output.bytes += bytes;
  output.stale_at = Clock::now() + kLongestStandstill;
}

void CompactionOutputs::Forget(int job) {
  const std::lock_guard lock(mutex_);
  running_.erase(job);
}

uint64_t CompactionOutputs::Bytes(uint64_t free_bytes,
                                  const std::function<bool(std::string_view)>& has_ended) {
  const std::lock_guard lock(mutex_);
  const Deadline now = Clock::now();
  std::erase_if(running_, [now](const auto& each) { return each.second.stale_at < now; });
  uint64_t bytes = 0;
  for (auto& [job, output] : running_) {
    if (!output.ended && has_ended(output.first_table)) {
      output.ended = true;
      output.stale_at = now + kLongestDeletion;
    }
    if (!output.ended) output.free_without = free_bytes + output.bytes;
    // Once its room has come back, it never counts again.
    output.bytes = std::min(output.bytes, std::max(output.free_without, free_bytes) - free_bytes);
    bytes += output.bytes;
  }
  return bytes;
}

}  // namespace underway::engine
