// Ranges of keys that cursors have found to hold only tombstones, so that later cursors jump over
// them. A queue's consumer would otherwise step over every deleted job at each poll, until a
// compaction. In memory only. Thread-safe.
//
// Invariant: no key of a gap is live at any epoch from its `since` on. A put splits the gap that it
// falls in before any snapshot can see it.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "engine/value_cache.h"
#include "store/layers/layer.h"

namespace underway::store {

using engine::Epoch;

// Every key here begins with a Prefix.
class Gaps {
 public:
  struct Gap {
    std::string begin;
    std::string end;  // Not in the gap.
    Epoch since = 0;
  };
  // Tombstones near a key, which a cursor has stepped over all the same.
  struct Clutter {
    Family family;
    std::string key;
    uint64_t tombstones = 0;
  };

  // `epoch` is the first that shows the put.
  void NotePut(std::string_view key, Epoch epoch);
  // As if each of these keys were put, in a time that does not grow with their number.
  void NoteLayer(const Layer::Index& keys, Epoch epoch);
  // Keeps a sample of the deleted keys, near which gaps may have opened.
  void NoteDelete(std::string_view key);
  bool has_samples() const { return has_samples_; }
  std::deque<std::string> TakeSamples();

  // Until then, its prefix has no gaps.
  bool IsWatched(std::string_view key) { return SlotOf(key).watched; }
  void Watch(std::string_view key);
  // The first gap of `snapshot` that a cursor meets on its way from one edge to another, in either
  // direction. An edge lies just before its key.
  bool Find(std::string_view from, std::string_view to, Epoch snapshot, Gap& found);
  // Begins to watch, and keeps as much of the gap as no later put has filled.
  void Report(const Gap& gap);
  // Those of a range whose tombstones are gone, since a jump costs a seek. An empty end is none.
  void Forget(std::string_view begin, std::string_view end);

  // For the Tidier. Only a bounded number of keys are kept.
  void NoteClutter(Family family, std::string_view key, uint64_t tombstones);
  std::vector<Clutter> TakeClutter();

 private:
  struct Known {
    std::string end;
    Epoch since;
    // Each piece costs a scan a seek, so after a few splits only the first piece stays.
    int splits_left;
  };
  using Map = std::map<std::string, Known, std::less<>>;  // By their beginnings. Disjoint.

  // Shared by some prefixes. While it is not watched, a put costs no lock.
  struct alignas(64) Slot {
    void Watch();

    std::atomic<Epoch> last_put = 0;
    std::atomic<bool> watched = false;
    std::mutex mutex;  // Guards the rest.
    Map gaps;
    std::string hand;                                // Gaps are evicted in turn, from here on.
    std::deque<std::pair<Epoch, std::string>> puts;  // All those after `puts_after`.
    Epoch puts_after = 0;
    uint64_t puts_since_report = 0;
  };

  Slot& SlotOf(std::string_view key);
  // The caller of each holds the slot's lock.
  static Map::iterator FirstEndingAfter(Slot& slot, std::string_view key);
  void Add(Slot& slot, std::string begin, Known rest);
  Map::iterator Erase(Slot& slot, Map::iterator gap);
  void Cut(Slot& slot, std::string_view begin, std::string_view end);
  void Fill(Slot& slot, std::string_view key);
  void Evict(Slot& slot, std::string_view spared);

  std::array<Slot, 256> slots_;
  std::atomic<uint64_t> bytes_ = 0;  // Of all gaps.

  std::mutex samples_mutex_;  // Also guards the clutter.
  std::deque<std::string> samples_;
  std::atomic<bool> has_samples_ = false;
  std::vector<Clutter> clutter_;
  uint64_t clutter_notes_ = 0;  // That found it full.
};

}  // namespace underway::store
