#include "write/rules/block_limits.h"

namespace underway::write {

void BlockLimits::Enforce(const catalog::Catalog& catalog, Writer& writer) {
  const Clock::time_point now = Clock::now();
  auto before = std::exchange(seen_, {});
  for (const auto& [name, block] : catalog.write_blocks) {
    if (!block.limit_ms) continue;
    const std::pair key(name, block.epoch);
    const Clock::time_point since = seen_[key] = before.try_emplace(key, now).first->second;
    if ((now - since) / std::chrono::milliseconds(1) < *block.limit_ms) continue;
    const auto is_unchanged = [key](const catalog::Catalog& latest) {
      const catalog::WriteBlock* found = latest.write_blocks.Find(key.first);
      if (found == nullptr || found->epoch != key.second || !found->limit_ms)
        Fail(Code::kUserWritesBlocked, "the write block has changed");
    };
    writer.Change(catalog::SetWriteBlock{name}, [](const auto&) {}, is_unchanged);
  }
}

}  // namespace underway::write
