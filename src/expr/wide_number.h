// A fixed-point number of unlimited range, to which additions are exact and so commute.
//
// It is kept as a few 128-bit columns, with carries deferred until it is read.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

namespace underway::expr {

class WideNumber {
 public:
  // The magnitude is the sum of digits[i] * base^(first_place + i). The last digit is not zero.
  struct Digits {
    bool negative = false;
    int first_place = 0;
    std::vector<uint32_t> digits;

    // Goes on for up to `more` places. If there is still a remainder, the lowest digit is not zero.
    void Divide(int64_t base, int64_t divisor, int more);
  };

  // Adds amount * base^place. With amounts below 2^85, a column takes 2^42 additions.
  void Add(int place, __int128 amount) {
    auto column = columns_.begin();
    while (column != columns_.end() && column->place < place) ++column;
    if (column != columns_.end() && column->place == place) {
      column->amount += amount;
    } else {
      columns_.insert(column, {amount, place});
    }
  }

  void Add(const WideNumber& other) {
    for (const Column& column : other.columns_) Add(column.place, column.amount);
  }

  // `first_place` is the lowest place ever added to.
  Digits Read(int64_t base) const;

  size_t HeapBytes() const { return (columns_.capacity() - 1) * sizeof(Column); }

 private:
  struct Column {
    __int128 amount;
    int place;
  };

  bool Carry(int64_t base, Digits& out) const;

  absl::InlinedVector<Column, 1> columns_;  // by ascending place
};

}  // namespace underway::expr
