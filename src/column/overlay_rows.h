// The rows of a group that are overlays. They have no values in its columns.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace underway::column {

class OverlayRowsWriter {
 public:
  // Rows ascend. An empty overlay says that only the table can tell.
  void Add(uint32_t row, std::string_view overlay);
  // Makes the last one empty.
  void LeaveLastToTable();

  bool empty() const { return rows_.empty(); }
  size_t bytes() const { return overlays_.size(); }
  std::string Encode() const;

 private:
  std::vector<int64_t> rows_, sizes_;
  std::string overlays_;
};

class OverlayRows {
 public:
  struct Row {
    uint32_t number;
    uint32_t size;
    size_t at;
  };

  OverlayRows() = default;
  // kPaddingBytes must follow `stored`.
  OverlayRows(std::string_view stored, uint32_t group_rows);

  // Those from this row on.
  std::span<const Row> From(uint32_t row) const;
  // Empty if only the table can tell.
  std::string_view overlay(const Row& row) const { return {&overlays_[row.at], row.size}; }

 private:
  std::vector<Row> rows_;
  std::string overlays_;
};

}  // namespace underway::column
