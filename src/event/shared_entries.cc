#include "event/shared_entries.h"

#include <algorithm>
#include <span>

namespace underway::event {

DecodedEntry::DecodedEntry(std::string_view payload, std::shared_ptr<const void> owner)
    : owner(std::move(owner)), entry(effect::Decode(payload, effect::Superseded::kKept)) {
  std::span<effect::Writes> parts;
  if (auto* transaction = std::get_if<effect::Transaction>(&entry.body)) parts = transaction->parts;
  if (auto* writes = std::get_if<effect::Writes>(&entry.body)) parts = {writes, 1};
  if (auto* tick = std::get_if<effect::Tick>(&entry.body)) parts = tick->events_ahead;
  size_t bytes = payload.size();
  for (effect::Writes& part : parts) {
    std::ranges::sort(part.all_withdrawn);
    bytes += part.writes.capacity() * sizeof(effect::Write);
  }
  memory.Set(bytes);
}

SharedEntries::Pointer SharedEntries::Get(Position position, absl::FunctionRef<Pointer()> decode) {
  const std::lock_guard lock(mutex_);
  if (Pointer found = in_use_[position].lock()) return found;
  std::erase_if(in_use_, [](const auto& each) { return each.second.expired(); });
  Pointer decoded = decode();
  in_use_[position] = decoded;
  return decoded;
}

}  // namespace underway::event
