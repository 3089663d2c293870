// Sorts the entries of a build's indexes from rows of columns, with a RowBuffer for each. Any entry
// that those do not take goes to the SortBuffer, and Drain merges all of them. One thread.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>

#include "job/entry_maker.h"
#include "job/row_buffer.h"
#include "store/key_order.h"

namespace underway::job {

class RowSorter {
 public:
  static constexpr size_t kMostSlots = 16;

  // Null unless it could serve every target. The arguments must outlive it, and it takes its memory
  // from `others`. `paths` are Targets::Paths.
  static std::unique_ptr<RowSorter> For(const Targets& targets, std::span<const std::string> paths,
                                        sort::SortBuffer& others);

  struct Batch {
    // The slots that need nothing more of that row.
    uint64_t DoneSlots(uint32_t r) const;

    uint32_t rows = 0;  // From the scan's on. The last is not deleted.
    uint32_t documents = 0;
    RowMask unfinished = 0;                  // The caller must make their other entries.
    std::array<RowMask, kMostSlots> missed;  // By slot, if any row is unfinished.
  };
  // Looks at up to `most` documents from the scan's on, or at none. It does not move the scan.
  // Documents must come in the order of their keys, and only while it is not full.
  Batch Take(const store::DocumentScan& scan, uint32_t most);

  bool full() const { return full_; }
  // About those of their entries.
  uint64_t bytes() const { return bytes_; }

  // As SortBuffer::Drain, for all of the buffers.
  void Drain(auto visit) {
    auto buffer = buffers_.begin();
    std::span<const RowBuffer::Entry> made;
    const auto has_next = [&] {
      while (made.empty() && buffer != buffers_.end()) {
        made = buffer->NextEntries();
        if (made.empty()) ++buffer;
      }
      return !made.empty();
    };
    const auto visit_first = [&](size_t count) {
      const size_t value_size = buffer->value_size();
      for (const RowBuffer::Entry key : made.first(count)) {
        visit(PaddedKey{key}, std::string_view(key.end(), value_size));
      }
      made = made.subspan(count);
    };
    room_.others.Drain([&](PaddedKey key, std::string_view value) {
      const auto precedes = [&](std::string_view own) {
        return store::CompareBytes(own, key.bytes) < 0;
      };
      while (has_next() && precedes(made.front())) {
        visit_first(precedes(made.back()) ? made.size() : 1);
      }
      visit(key, value);
    });
    while (has_next()) visit_first(made.size());
    room_.words = bytes_ = 0;
    full_ = false;
  }

 private:
  explicit RowSorter(sort::SortBuffer& others) : room_{others} {}

  RowBuffer::Room room_;
  std::deque<RowBuffer> buffers_;  // By slot.
  bool full_ = false;
  uint64_t bytes_ = 0;
  uint64_t served_ = 0, missed_ = 0;  // Rows, in each slot.
};

}  // namespace underway::job
