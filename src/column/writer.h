// Writes the column file of one table, as the table is written or read. One thread.
//
// A field of short values always has its column, since any of them may be indexed, and in a small
// document they are most of the bytes. Prose and long lists have theirs, cheapest first, while the
// group is within its share of the table. Of any other field the file says which rows hold it, so
// that a scan reads only those from the table, unless they are most.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "bson/value.h"
#include "column/keys.h"
#include "column/limits.h"
#include "column/overlay_rows.h"

namespace underway::column {

class Tree;
struct Extent;

class Writer {
 public:
  // `append` takes the file's bytes, a group at a time. What it throws passes through.
  Writer(std::function<void(std::string_view)> append, Limits limits);
  ~Writer();

  // Keys strictly ascend. A row without a document is a tombstone. `table_bytes` is about where
  // the row lies in the table.
  void Add(std::string_view key, std::optional<bson::View> document, uint64_t table_bytes);
  // The same for a row that is an overlay.
  void AddOverlay(std::string_view key, std::string_view overlay, uint64_t table_bytes);
  // The table has older versions of the last row. A scan needs those if it is an overlay.
  void AddOlderVersion();
  // The rows that follow have other shapes.
  void StartCollection() { new_collection_ = true; }
  // A reader must present the same `identity`.
  void Finish(uint64_t identity, uint64_t table_bytes);

 private:
  void StartRow(std::string_view key, uint64_t table_bytes);
  void StartGroup(std::string_view key);
  void EndGroup(uint64_t table_bytes);
  Extent WriteGroup(uint64_t table_bytes);

  const std::function<void(std::string_view)> append_;
  const Limits limits_;
  uint64_t file_bytes_ = 0;
  std::string index_;

  std::unique_ptr<Tree> tree_;
  bool new_collection_ = true;
  uint32_t groups_of_tree_ = 0;

  OverlayRowsWriter overlays_;
  bool last_is_overlay_ = false;
  KeysWriter keys_;
  uint32_t rows_ = 0;
  uint32_t most_rows_ = 0;
  uint64_t key_bytes_ = 0;
  uint64_t document_bytes_ = 0;
  uint64_t table_start_ = 0;
};

}  // namespace underway::column
