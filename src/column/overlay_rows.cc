#include "column/overlay_rows.h"

#include <algorithm>
#include <utility>

#include "column/packing.h"

namespace underway::column {

void OverlayRowsWriter::Add(uint32_t row, std::string_view overlay) {
  rows_.push_back(row);
  sizes_.push_back(std::ssize(overlay));
  overlays_.append(overlay);
}

void OverlayRowsWriter::LeaveLastToTable() {
  overlays_.resize(overlays_.size() - std::exchange(sizes_.back(), 0));
}

std::string OverlayRowsWriter::Encode() const {
  std::string out;
  PutIntegers(out, rows_);
  PutIntegers(out, sizes_);
  PutCompressed(out, overlays_);
  return out;
}

OverlayRows::OverlayRows(std::string_view stored, uint32_t group_rows) {
  Reader in(stored);
  const std::vector<int64_t> rows = TakeIntegers(in);
  const std::vector<int64_t> sizes = TakeIntegers(in);
  overlays_ = TakeCompressed(in);
  if (rows.size() != sizes.size()) Damaged();
  rows_.reserve(rows.size());
  size_t at = 0;
  for (size_t i = 0; i < rows.size(); at += sizes[i++]) {
    if (rows[i] <= (i == 0 ? -1 : rows[i - 1]) || rows[i] >= group_rows ||
        static_cast<uint64_t>(sizes[i]) > overlays_.size() - at) {
      Damaged();
    }
    rows_.push_back({static_cast<uint32_t>(rows[i]), static_cast<uint32_t>(sizes[i]), at});
  }
}

std::span<const OverlayRows::Row> OverlayRows::From(uint32_t row) const {
  return {std::ranges::lower_bound(rows_, row, {}, &Row::number), rows_.end()};
}

}  // namespace underway::column
