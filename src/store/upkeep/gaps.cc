#include "store/upkeep/gaps.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"
#include "bson/key.h"

namespace underway::store {
namespace {

using Gap = Gaps::Gap;

constexpr size_t kMaxGaps = 16;  // In a slot.
constexpr size_t kMaxKeptPuts = 2048;
constexpr size_t kMaxKeptKeyBytes = 256;
// A watch makes puts dearer, so it ends once no cursor seems to need it.
constexpr uint64_t kMaxPutsWithoutReport = 1 << 20;
// A prime, so that each index gets its turn however many a document has.
constexpr uint32_t kDeletesPerSample = 2039;
constexpr size_t kMaxSamples = 256;

bool Holds(const Gap& gap, std::string_view key) { return gap.begin <= key && key < gap.end; }

void Trim(std::vector<Gap>& gaps) {
  std::erase_if(gaps, [](const Gap& gap) { return gap.begin >= gap.end; });
  if (gaps.size() > kMaxGaps) gaps.resize(kMaxGaps);
}

void Split(std::vector<Gap>& gaps, std::string_view key) {
  const auto filled = std::ranges::find_if(gaps, [&](const Gap& gap) { return Holds(gap, key); });
  if (filled == gaps.end()) return;
  Gap rest{std::string(key) + '\0', std::exchange(filled->end, std::string(key)), filled->since};
  gaps.push_back(std::move(rest));
  Trim(gaps);
}

}  // namespace

Gaps::Slot& Gaps::SlotOf(std::string_view key) {
  return slots_[LoadBigEndian32(key.data()) % slots_.size()];
}

// A put either sees `watched` or is seen in `last_put`.
void Gaps::Slot::Watch() {
  puts_since_report = 0;
  if (watched.exchange(true)) return;
  puts_after = last_put;
  gaps = std::make_shared<std::vector<Gap>>();
}

void Gaps::NotePut(std::string_view key, Epoch epoch) {
  Slot& slot = SlotOf(key);
  if (slot.last_put != epoch) slot.last_put = epoch;
  if (!slot.watched) return;
  const std::lock_guard lock(slot.mutex);
  if (!slot.watched) return;
  if (++slot.puts_since_report > kMaxPutsWithoutReport) {
    slot.watched = false;
    slot.gaps = nullptr;
    slot.puts = {};
    return;
  }
  if (key.size() > kMaxKeptKeyBytes) {
    slot.puts_after = epoch;
  } else {
    slot.puts.emplace_back(epoch, key);
  }
  if (slot.puts.size() > kMaxKeptPuts) {
    slot.puts_after = std::max(slot.puts_after, slot.puts.front().first);
    slot.puts.pop_front();
  }
  if (std::ranges::none_of(*slot.gaps, [&](const Gap& gap) { return Holds(gap, key); })) return;
  auto gaps = std::make_shared<std::vector<Gap>>(*slot.gaps);
  Split(*gaps, key);
  slot.gaps = std::move(gaps);
}

void Gaps::NoteLayer(const Layer::Index& keys, Epoch epoch) {
  for (auto first = keys.begin(); first != keys.end();
       first = keys.lower_bound(bson::PrefixEnd(first->first.substr(0, sizeof(Prefix::id))))) {
    Slot& slot = SlotOf(first->first);
    const std::lock_guard lock(slot.mutex);
    slot.last_put = slot.puts_after = epoch;
    if (!slot.watched) continue;
    auto gaps = std::make_shared<std::vector<Gap>>();
    for (const Gap& gap : *slot.gaps) {
      const auto begin = keys.lower_bound(gap.begin);
      const auto end = keys.lower_bound(gap.end);
      gaps->push_back(gap);
      if (begin == end) continue;
      gaps->back().end = begin->first;
      gaps->push_back({std::string(std::prev(end)->first) + '\0', gap.end, gap.since});
    }
    Trim(*gaps);
    slot.gaps = std::move(gaps);
  }
}

void Gaps::NoteDelete(std::string_view key) {
  thread_local uint32_t deletes = 0;
  if (++deletes % kDeletesPerSample != 0) return;
  const std::lock_guard lock(samples_mutex_);
  if (samples_.size() == kMaxSamples) samples_.pop_front();
  samples_.emplace_back(key);
  has_samples_ = true;
}

std::deque<std::string> Gaps::TakeSamples() {
  const std::lock_guard lock(samples_mutex_);
  has_samples_ = false;
  return std::exchange(samples_, {});
}

Gaps::List Gaps::Near(std::string_view key) {
  Slot& slot = SlotOf(key);
  if (!slot.watched.load(std::memory_order_relaxed)) return nullptr;
  const std::lock_guard lock(slot.mutex);
  return slot.gaps;
}

void Gaps::Watch(std::string_view key) {
  Slot& slot = SlotOf(key);
  const std::lock_guard lock(slot.mutex);
  slot.Watch();
}

void Gaps::Report(const Gap& gap) {
  Slot& slot = SlotOf(gap.begin);
  const std::lock_guard lock(slot.mutex);
  slot.Watch();
  if (gap.since < slot.puts_after) return;
  std::vector<Gap> gaps = {gap};
  for (auto put = slot.puts.rbegin(); put != slot.puts.rend() && put->first > gap.since; ++put) {
    Split(gaps, put->second);
  }
  // What others know beyond it stays known.
  for (const Gap& known : *slot.gaps) {
    if (known.begin < gap.begin)
      gaps.push_back({known.begin, std::min(known.end, gap.begin), known.since});
    if (known.end > gap.end)
      gaps.push_back({std::max(known.begin, gap.end), known.end, known.since});
  }
  Trim(gaps);
  slot.gaps = std::make_shared<std::vector<Gap>>(std::move(gaps));
}

}  // namespace underway::store
