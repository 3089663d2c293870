// One column of one group of rows: what its documents hold at one path.
//
// Columns form a tree. The root has a slot for each row. A field's column has a slot for each
// document in its parent, and the column of elements has one for each element of its parent's
// arrays. A slot is missing, holds a scalar, points into the children, or is unfit: something is
// there, and only the stored document says what.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/short_bytes.h"
#include "bson/value.h"

namespace underway::column {

inline constexpr auto kUnfit = static_cast<bson::Type>(32);
inline constexpr size_t kMaxElements = 255;
inline constexpr size_t kMaxValueBytes = 255;

struct Slot {
  // A scalar's offset in the column's bytes, a document's slot in the columns of its fields, or an
  // array's first slot in the column of elements.
  uint32_t at = 0;
  uint16_t rank = 0;  // Ascends with the order of the fields in one document.
  bson::Type type = bson::Type::kMissing;
  uint8_t size = 0;  // A scalar's bytes, or an array's elements.
};

struct Column {
  Column() = default;
  // `stored` must be followed by kPaddingBytes.
  Column(std::string_view stored, size_t slot_count);

  bson::Value scalar(Slot slot) const {
    return {slot.type, {bytes.view().data() + slot.at, slot.size}};
  }

  std::vector<Slot> slots;
  ByteBuffer bytes;
  uint32_t documents = 0;
  uint32_t elements = 0;
};

// Slots are given in ascending order. Those left out are missing, and cost nothing.
class ColumnWriter {
 public:
  // `value` has at most kMaxValueBytes.
  void AddScalar(uint32_t slot, uint16_t rank, bson::Value value) {
    value_bytes_ += value.bytes().size();
    switch (value.type()) {
      case bson::Type::kInt32:
        numbers_.push_back(value.AsInt32());
        break;
      case bson::Type::kInt64:
      case bson::Type::kDate:
      case bson::Type::kTimestamp:
        numbers_.push_back(value.AsInt64());
        break;
      case bson::Type::kString:
        AddBytes(value.AsString());
        break;
      default:
        return AddOtherScalar(slot, rank, value);
    }
    Mark(slot, rank, value.type());
  }
  // Each returns Slot::at.
  uint32_t AddDocument(uint32_t slot, uint16_t rank) {
    Mark(slot, rank, bson::Type::kDocument);
    return documents_++;
  }
  uint32_t AddArray(uint32_t slot, uint16_t rank, uint32_t elements) {
    Mark(slot, rank, bson::Type::kArray);
    numbers_.push_back(elements);
    elements_ += elements;
    return elements_ - elements;
  }
  void AddUnfit(uint32_t slot, uint16_t rank) {
    Mark(slot, rank, kUnfit);
    ++unfit_;
  }

  uint32_t unfit() const { return unfit_; }
  uint64_t value_bytes() const { return value_bytes_; }

  std::string Encode() const;

 private:
  void Mark(uint32_t slot, uint16_t rank, bson::Type type) {
    const int64_t tag = rank << 8 | static_cast<int>(type);
    if (slot != next_slot_ || tag != tag_) [[unlikely]] {
      StartRun(slot, tag);
    }
    ++run_lengths_.back();
    next_slot_ = slot + 1;
  }
  void AddBytes(std::string_view bytes) {
    sizes_.push_back(static_cast<int64_t>(bytes.size()));
    bytes_.append(bytes);
  }
  void StartRun(uint32_t slot, int64_t tag);
  void AddOtherScalar(uint32_t slot, uint16_t rank, bson::Value value);

  // A run is a number of adjacent slots of one type and rank, after a gap of missing ones.
  std::vector<int64_t> run_gaps_, run_types_, run_ranks_, run_lengths_;
  int64_t tag_ = 0;
  uint32_t next_slot_ = 0;

  std::vector<int64_t> numbers_;
  std::vector<int64_t> wide_;  // Kept apart, as they would widen the blocks of `numbers_`.
  std::vector<int64_t> sizes_;
  ByteBuffer bytes_;

  uint32_t documents_ = 0;
  uint32_t elements_ = 0;
  uint32_t unfit_ = 0;
  uint64_t value_bytes_ = 0;
};

}  // namespace underway::column
