// Sorts one index's rows of columns as numbers, and makes their entries only afterwards. One
// thread.
//
// A SortBuffer writes each key, reads it back to pack it into a word, and reads it again at a
// random place once the words are sorted. That was most of a build's time. But the rows of most
// collections are alike: each indexed field has one type, and the fields have one order. Such a row
// becomes a record of a fixed size. Its first word packs the leading fields: a number or a date
// takes the bits of its range, and another value those of its rank among the distinct ones. The
// remaining bytes of the key follow as they are. Other rows are left to the caller.
//
// Invariant: it gives exactly the entries that EntryMaker would have made, in their order.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/keys.h"
#include "job/rows.h"
#include "sort/dictionary.h"
#include "sort/sort_buffer.h"

namespace underway::job {

class RowBuffer {
 public:
  // The memory of several buffers, in equal parts. The first that needs it borrows it.
  struct Room {
    sort::SortBuffer& others;
    size_t parts = 0;
    size_t words = 0;  // Of each. 0 until it is borrowed.
  };

  // The first three must outlive it. The index has no collation, and its fields are the scan's
  // paths from `first_path` on.
  RowBuffer(Room& room, uint8_t slot, const index::KeyGenerator& generator, size_t first_path,
            std::optional<RowFilter> filter);

  // Returns those of the rows that it has taken, or that the index leaves out.
  RowMask Take(const Rows& rows, RowMask documents);

  uint8_t slot() const { return slot_; }
  bool full() const { return outgrown_ || (capacity_ != 0 && count_ + Rows::kMost > capacity_); }
  // About those of their entries.
  uint64_t bytes() const { return count_ * entry_bytes_; }

  // A padded key, which its value follows.
  using Entry = std::string_view;
  // The next few in order, until the next call. With none, the buffer is empty again.
  std::span<const Entry> NextEntries();
  size_t value_size() const { return 1 + hint_.size(); }

 private:
  static constexpr size_t kBatch = Rows::kMost;  // Entries too are made a field at a time.

  struct Field {
    size_t path;
    bool descending;
    // What the rows have in common. A variant is whatever else of a number its hint depends on.
    bson::Type type = bson::Type::kMissing;
    uint64_t variant = 0;
    RowValues values;  // Of the batch at hand.
  };
  // The same for one that is packed.
  struct Packed {
    std::optional<sort::Dictionary> numbers;  // None for a number or a date.
    int64_t least = INT64_MAX, most = INT64_MIN;
    // Once sorted.
    int bits = 0, shift = 0;
    ByteBuffer key_bytes;
    std::vector<std::string_view> keys;  // Of the numbered values, by rank. They are padded.
  };

  void Gather(const Rows& rows);
  RowMask Alike(const Rows& rows) const;
  bool Plan(const Rows& rows);
  bool PlanFields(std::span<const Rows> sample);
  bool TakePattern(const Rows& rows);
  void ForEachAlike(std::span<const Rows> sample, const auto& visit);
  void PlanPacking(std::span<const Rows> sample);
  size_t UsualRestBytes(std::span<const Rows> sample);
  RowMask PutRests(const Rows& rows, RowMask alike);
  bool PutNumbers(RowMask rows);
  uint64_t* row(size_t number) {
    return room_.others.lent() + part_ * room_.words + number * row_words();
  }
  size_t row_words() const { return std::max<size_t>(packed_.size(), 1) + rest_words_; }

  static std::vector<uint16_t> Rank(const Field& field, Packed& packed);
  void Sort();
  void WriteFields(size_t field, std::span<char*> ends, const uint64_t* records) const;

  Room& room_;
  const size_t part_;
  const uint8_t slot_;
  const index::KeyGenerator& generator_;
  std::optional<RowFilter> filter_;
  std::vector<Field> fields_;
  // What earlier rows have taught.
  size_t most_packed_;
  int64_t rows_until_plan_ = 0;

  // The plan, which lasts until it is empty again. There is none while `capacity_` is 0.
  std::vector<size_t> order_;  // Of the fields in their documents, unless that does not matter.
  std::string hint_;
  std::vector<Packed> packed_;
  size_t rest_words_ = 0;
  size_t entry_bytes_ = 0;
  size_t capacity_ = 0;
  bool outgrown_ = false;  // The packed fields have no room for more values.

  // A row is a word for each packed field, and then its rest. Sort makes them records.
  size_t count_ = 0;

  size_t drained_ = 0;  // Records.
  ByteBuffer entries_;  // Of a batch, each in `entry_room_` bytes.
  size_t entry_room_ = 0;
  std::array<Entry, kBatch> made_;
};

}  // namespace underway::job
