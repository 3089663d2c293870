#include "store/upkeep/gaps.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/coding.h"
#include "bson/key.h"

namespace underway::store {
namespace {

constexpr uint64_t kMostBytes = 8 << 20;  // About 40,000 gaps.
constexpr uint64_t kBytesPerGap = 144;    // Besides its keys.
constexpr size_t kSureGaps = 16;          // For each slot, whatever the others take.
constexpr int kSplits = 4;
constexpr int kMostNewerGaps = 16;  // That a search passes, since its snapshot is too old for them.
constexpr size_t kMaxKeptPuts = 2048;
constexpr size_t kMaxKeptKeyBytes = 256;
// A watch makes puts dearer, so it ends once no cursor seems to need it.
constexpr uint64_t kMaxPutsWithoutReport = 1 << 20;
// A prime, so that each index gets its turn however many a document has.
constexpr uint32_t kDeletesPerSample = 2039;
constexpr size_t kMaxSamples = 256;

uint64_t BytesOf(const auto& gap) {
  return kBytesPerGap + gap.first.size() + gap.second.end.size();
}

}  // namespace

Gaps::Slot& Gaps::SlotOf(std::string_view key) {
  return slots_[LoadBigEndian32(key.data()) % slots_.size()];
}

// A put either sees `watched` or is seen in `last_put`.
void Gaps::Slot::Watch() {
  puts_since_report = 0;
  if (!watched.exchange(true)) puts_after = last_put;
}

Gaps::Map::iterator Gaps::FirstEndingAfter(Slot& slot, std::string_view key) {
  const auto after = slot.gaps.upper_bound(key);
  return after != slot.gaps.begin() && std::prev(after)->second.end > key ? std::prev(after)
                                                                          : after;
}

void Gaps::Add(Slot& slot, std::string begin, Known rest) {
  if (begin >= rest.end) return;
  const auto [gap, added] = slot.gaps.emplace(std::move(begin), std::move(rest));
  CHECK(added);
  bytes_ += BytesOf(*gap);
}

Gaps::Map::iterator Gaps::Erase(Slot& slot, Map::iterator gap) {
  bytes_ -= BytesOf(*gap);
  return slot.gaps.erase(gap);
}

// Leaves no gap in the range. What is known beyond it stays known.
void Gaps::Cut(Slot& slot, std::string_view begin, std::string_view end) {
  for (auto gap = FirstEndingAfter(slot, begin); gap != slot.gaps.end() && gap->first < end;) {
    auto [first, rest] = std::pair<std::string, Known>(*gap);
    gap = Erase(slot, gap);
    const bool splits = first < begin && end < rest.end;
    if (splits) --rest.splits_left;
    if (first < begin)
      Add(slot, std::move(first), {std::string(begin), rest.since, rest.splits_left});
    if (!splits || rest.splits_left >= 0) Add(slot, std::string(end), std::move(rest));
  }
}

void Gaps::Fill(Slot& slot, std::string_view key) {
  const auto gap = FirstEndingAfter(slot, key);
  if (gap != slot.gaps.end() && gap->first <= key) Cut(slot, key, std::string(key) + '\0');
}

void Gaps::Evict(Slot& slot, std::string_view spared) {
  while (bytes_ > kMostBytes && slot.gaps.size() > kSureGaps) {
    auto gap = slot.gaps.upper_bound(slot.hand);
    if (gap == slot.gaps.end()) gap = slot.gaps.begin();
    slot.hand = gap->first;
    if (gap->first != spared) Erase(slot, gap);
  }
}

void Gaps::NotePut(std::string_view key, Epoch epoch) {
  Slot& slot = SlotOf(key);
  if (slot.last_put != epoch) slot.last_put = epoch;
  if (!slot.watched) return;
  const std::lock_guard lock(slot.mutex);
  if (!slot.watched) return;
  if (++slot.puts_since_report > kMaxPutsWithoutReport) {
    slot.watched = false;
    while (!slot.gaps.empty()) Erase(slot, slot.gaps.begin());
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
  Fill(slot, key);
  Evict(slot, {});
}

void Gaps::NoteLayer(const Layer::Index& keys, Epoch epoch) {
  for (auto first = keys.begin(); first != keys.end();) {
    const auto past = keys.lower_bound(bson::PrefixEnd(first->first.substr(0, sizeof(Prefix::id))));
    Slot& slot = SlotOf(first->first);
    const std::lock_guard lock(slot.mutex);
    slot.last_put = slot.puts_after = epoch;
    std::vector<std::pair<std::string_view, std::string_view>> filled;
    for (auto gap = FirstEndingAfter(slot, first->first);
         gap != slot.gaps.end() && gap->first <= std::prev(past)->first; ++gap) {
      const auto begin = keys.lower_bound(gap->first);
      const auto end = keys.lower_bound(gap->second.end);
      if (begin != end) filled.emplace_back(begin->first, std::prev(end)->first);
    }
    for (const auto& [least, most] : filled) Cut(slot, least, std::string(most) + '\0');
    first = past;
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

void Gaps::Watch(std::string_view key) {
  Slot& slot = SlotOf(key);
  const std::lock_guard lock(slot.mutex);
  slot.Watch();
}

bool Gaps::Find(std::string_view from, std::string_view to, Epoch snapshot, Gap& found) {
  if (from == to) return false;
  const bool forward = from < to;
  Slot& slot = SlotOf(std::min(from, to));
  const std::lock_guard lock(slot.mutex);
  auto next = forward ? FirstEndingAfter(slot, from) : slot.gaps.lower_bound(from);
  for (int passed = 0; passed <= kMostNewerGaps; ++passed) {
    if (next == (forward ? slot.gaps.end() : slot.gaps.begin())) break;
    const auto& [begin, rest] = forward ? *next++ : *--next;
    if (forward ? begin >= to : rest.end <= to) break;
    if (rest.since > snapshot) continue;
    found.begin = begin;
    found.end = rest.end;
    found.since = rest.since;
    return true;
  }
  return false;
}

void Gaps::Report(const Gap& gap) {
  Slot& slot = SlotOf(gap.begin);
  const std::lock_guard lock(slot.mutex);
  slot.Watch();
  if (gap.since < slot.puts_after) return;
  Cut(slot, gap.begin, gap.end);
  Add(slot, gap.begin, {gap.end, gap.since, kSplits});
  for (auto put = slot.puts.rbegin(); put != slot.puts.rend() && put->first > gap.since; ++put) {
    if (put->second >= gap.begin && put->second < gap.end) Fill(slot, put->second);
  }
  Evict(slot, gap.begin);
}

void Gaps::Forget(std::string_view begin, std::string_view end) {
  for (Slot& slot : slots_) {
    const std::lock_guard lock(slot.mutex);
    for (auto gap = slot.gaps.lower_bound(begin);
         gap != slot.gaps.end() && (end.empty() || gap->second.end <= end);) {
      gap = Erase(slot, gap);
    }
  }
}

void Gaps::NoteClutter(Family family, std::string_view key, uint64_t tombstones) {
  const std::lock_guard lock(samples_mutex_);
  if (clutter_.size() < kMaxSamples) {
    clutter_.push_back({family, std::string(key.substr(0, kMaxKeptKeyBytes)), tombstones});
  } else {  // The keys so far stand for the rest.
    clutter_[clutter_notes_++ % kMaxSamples].tombstones += tombstones;
  }
}

std::vector<Gaps::Clutter> Gaps::TakeClutter() {
  const std::lock_guard lock(samples_mutex_);
  return std::exchange(clutter_, {});
}

}  // namespace underway::store
