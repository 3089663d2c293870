// Private to the store: makes the column file of one table from that table's records. One thread.
//
// It never throws. After a failure it does nothing more, and the table stays uncovered.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/short_bytes.h"
#include "column/writer.h"
#include "store/columns/files.h"

namespace underway::store {

class ColumnOutput {
 public:
  // `name` is the file's until ColumnFiles::Add takes it. By default it is a new one.
  explicit ColumnOutput(ColumnFiles& files, std::string name = NewName());
  // Removes the file unless ColumnFiles::Add has taken it.
  ~ColumnOutput();

  // Every record in the table's order, with its whole key. No value is a tombstone. `table_bytes`
  // is about where the record lies.
  void Add(std::string_view key, std::optional<std::string_view> value, uint64_t table_bytes);
  // In its place, for a record that is an overlay.
  void AddOverlay(std::string_view key, std::string_view overlay, uint64_t table_bytes);
  // Once the table is complete. Syncs the file, and sets written() unless the table needs none.
  void Finish(const std::filesystem::path& table, uint64_t table_bytes);

  const std::optional<std::string>& written() const { return written_; }
  uint64_t records() const { return records_; }

 private:
  static std::string NewName();
  bool IsNewRow(std::string_view key);
  void FlushIfFull();
  void Flush();
  void Abandon(const Error& cause);

  ColumnFiles& files_;
  const std::string name_;
  std::optional<column::Writer> writer_;
  std::string unwritten_;
  std::optional<engine::FileWriter> file_;
  ByteBuffer last_key_;
  uint64_t records_ = 0;
  std::optional<std::string> written_;
};

}  // namespace underway::store
