// Sorted runs of (key, document) records in one unnamed file, and their merge.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bson/value.h"
#include "query/temporary_file.h"

namespace underway::query {

class Spill {
 public:
  // The merge holds a record and a buffer for each run, so runs are limited too.
  static constexpr size_t kMaxRuns = 256;

  explicit Spill(std::string_view directory) : file_(directory) {}

  // In order of key within a run.
  void Add(std::string_view key, std::string_view document);
  void EndRun();

  // After the last run: the least record left, the earliest among equals. Valid until the next.
  std::optional<bson::View> Next();

  size_t MemoryBytes() const;

 private:
  struct Run {
    uint64_t offset;  // of what is still in the file
    uint64_t end;
    std::string buffer;
    size_t taken = 0;  // of the buffer
    std::string_view key;
    std::string_view document;
  };

  void Flush();
  void Fill(Run& run, size_t bytes) const;
  bool Read(Run& run) const;

  TemporaryFile file_;
  std::string pending_;
  std::vector<Run> runs_;
  std::vector<Run*> heap_;
  bool merging_ = false;
};

}  // namespace underway::query
