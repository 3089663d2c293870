#include "engine/compaction_outputs.h"

namespace underway::engine {
namespace {

constexpr std::chrono::seconds kLongestStandstill{60};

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

uint64_t CompactionOutputs::Bytes(const std::function<bool(std::string_view)>& has_ended) {
  const std::lock_guard lock(mutex_);
  std::erase_if(running_, [&, now = Clock::now()](const auto& each) {
    return each.second.stale_at < now || has_ended(each.second.first_table);
  });
  uint64_t bytes = 0;
  for (const auto& [job, output] : running_) bytes += output.bytes;
  return bytes;
}

}  // namespace underway::engine
