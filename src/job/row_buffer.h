// Sorts rows of columns as numbers, and makes their entries only afterwards. One thread.
//
// A SortBuffer writes each key, reads it back to pack it into a word, and reads it again at a
// random place once the words are sorted. That was most of a build's time. But the rows of most
// collections are alike: each indexed field has one type, and the fields have one order. Such a row
// becomes a record of a fixed size. Its first word packs the leading fields: an integer or a date
// takes the bits of its range, and another value those of its rank among the distinct ones. The
// remaining bytes of the key follow as they are. Any other entry goes to the SortBuffer, and Drain
// merges both.
//
// Invariant: Drain gives exactly the entries that EntryMaker would have made, in the same order.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "index/keys.h"
#include "sort/dictionary.h"
#include "sort/sort_buffer.h"
#include "store/documents/document_scan.h"
#include "store/key_order.h"

namespace underway::job {

class RowBuffer {
 public:
  // The arguments must outlive it. It takes its memory from `others`. The index has no filter and
  // no collation, and its fields are the scans' paths.
  RowBuffer(sort::SortBuffer& others, uint8_t slot, const index::KeyGenerator& generator);

  // Takes up to `most` documents from the scan's on, while they are alike. Returns how many, and
  // leaves the scan at the last. Documents must come in the order of their keys.
  uint32_t Take(store::DocumentScan& scan, uint32_t most);

  bool full() const { return count_ != 0 && count_ == capacity_; }
  // About those of their entries.
  uint64_t bytes() const { return count_ * entry_bytes_; }

  // As SortBuffer::Drain, for both buffers.
  void Drain(auto visit) {
    const size_t others = others_.size();
    Sort();
    const auto visit_next = [&] {
      const std::string_view key = KeyAt(next_);
      visit(PaddedKey{key}, std::string_view(key.end(), 1 + hint_.size()));
      ++next_;
    };
    others_.Drain([&](PaddedKey key, std::string_view value) {
      const auto precedes = [&](size_t i) { return store::CompareBytes(KeyAt(i), key.bytes) < 0; };
      while (HasNext() && precedes(next_)) {
        for (const size_t end = precedes(made_ - 1) ? made_ : next_ + 1; next_ < end;) visit_next();
      }
      visit(key, value);
    });
    while (HasNext()) visit_next();
    Clear(others);
  }

 private:
  static constexpr size_t kBatch = 64;  // Rows are taken, and entries made, a field at a time.

  // What the rows have in common in one field.
  struct Field {
    bson::Type type;
    bool descending;
    bool narrow;  // It is a 64-bit integer that 32 bits would hold, which the hint must say.
    // In the batch that is being taken.
    const column::Slot* slots = nullptr;
    const char* bytes = nullptr;
    uint16_t rank = 0;
  };
  // The same for one that is packed.
  struct Packed {
    std::optional<sort::Dictionary> numbers;  // None for an integer or a date.
    int64_t least = INT64_MAX, most = INT64_MIN;
    // Once sorted.
    int bits = 0, shift = 0;
    ByteBuffer key_bytes;
    std::vector<std::string_view> keys;  // Of the numbered values, by rank. They are padded.
  };

  bool Plan(store::DocumentScan& scan);
  bool PlanFields(store::DocumentScan& scan);
  void PlanPacking(std::span<const uint32_t> rows, const column::Group& group);
  size_t MostRestBytes(std::span<const uint32_t> rows, const column::Group& group, size_t skipped);
  uint32_t Bind(const column::Group& group, uint32_t first, uint32_t rows);
  uint32_t PutRests(const column::Keys& keys, uint32_t first, size_t skipped, uint32_t rows);
  bool PutNumbers(uint32_t rows);
  uint64_t* row(size_t number) { return others_.lent() + number * row_words(); }
  size_t row_words() const { return std::max<size_t>(packed_.size(), 1) + rest_words_; }

  static std::vector<uint16_t> Rank(const Field& field, Packed& packed);
  void Sort();
  bool HasNext() { return next_ < made_ || MakeEntries(); }
  bool MakeEntries();
  std::string_view KeyAt(size_t i) const {
    return {entries_.view().data() + i * entry_room_, key_sizes_[i]};
  }
  void Clear(size_t others);

  sort::SortBuffer& others_;
  const uint8_t slot_;
  const index::KeyGenerator& generator_;
  // What earlier rows have taught.
  bool useful_ = true;
  size_t most_packed_;

  // The plan, which lasts until Drain. There is none while `capacity_` is 0.
  std::vector<Field> fields_;
  std::vector<size_t> order_;  // Of the fields in their documents, unless that does not matter.
  std::string hint_;
  std::vector<Packed> packed_;
  size_t rest_words_ = 0;
  size_t entry_bytes_ = 0;
  size_t capacity_ = 0;
  bool outgrown_ = false;  // The packed fields have no room for more values.

  // A row is a word for each packed field, and then its rest. Sort makes them records.
  size_t count_ = 0;
  ByteBuffer rest_;

  size_t drained_ = 0;  // Records.
  ByteBuffer entries_;  // Of a batch, each in `entry_room_` bytes.
  size_t entry_room_ = 0;
  std::array<uint32_t, kBatch> key_sizes_{};
  size_t made_ = 0, next_ = 0;
};

}  // namespace underway::job
