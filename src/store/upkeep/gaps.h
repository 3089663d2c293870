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
#include <memory>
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
  using List = std::shared_ptr<const std::vector<Gap>>;

  // `epoch` is the first that shows the put.
  void NotePut(std::string_view key, Epoch epoch);
  // As if each of these keys were put, in a time that does not grow with their number.
  void NoteLayer(const Layer::Index& keys, Epoch epoch);
  // Keeps a sample of the deleted keys, near which gaps may have opened.
  void NoteDelete(std::string_view key);
  bool has_samples() const { return has_samples_; }
  std::deque<std::string> TakeSamples();

  // The gaps near `key`, or null unless its prefix is watched.
  List Near(std::string_view key);
  // Begins to watch, and keeps as much of the gap as no later put has filled.
  void Report(const Gap& gap);
  void Watch(std::string_view key);

 private:
  // Shared by some prefixes. While it is not watched, a put costs no lock.
  struct alignas(64) Slot {
    void Watch();

    std::atomic<Epoch> last_put = 0;
    std::atomic<bool> watched = false;
    std::mutex mutex;
    List gaps;  // Disjoint. The one that was reported last comes first.
    std::deque<std::pair<Epoch, std::string>> puts;  // All those after `puts_after`.
    Epoch puts_after = 0;
    uint64_t puts_since_report = 0;
  };

  Slot& SlotOf(std::string_view key);

  std::array<Slot, 256> slots_;

  std::mutex samples_mutex_;
  std::deque<std::string> samples_;
  std::atomic<bool> has_samples_ = false;
};

}  // namespace underway::store
