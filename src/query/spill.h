// Sorted runs of (key, document) records in one unnamed file, and their merge.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/memory_account.h"
#include "bson/value.h"
#include "query/temporary_file.h"

namespace underway::query {

class Spill {
 public:
  static constexpr uint64_t kMaxBytes = uint64_t{25} << 30;

  explicit Spill(std::string_view directory) : file_(directory) {}

  // In order of key within a run.
  void Add(std::string_view key, std::string_view document);
  void EndRun();

  // After the last run: the least record left, the earliest among equals. Valid until the next.
  std::optional<bson::View> Next();

  size_t MemoryBytes() const { return memory_.bytes(); }

 private:
  // Only the record that is being returned need be whole in its buffer. The others have their keys.
  struct Run {
    std::string_view key() const;

    uint64_t offset;  // of what is still in the file
    uint64_t end;
    std::string buffer;
    size_t taken = 0;  // of the buffer
    size_t key_size = 0;
    size_t document_size = 0;
  };

  void Flush();
  void Fill(Run& run, size_t bytes);
  bool Read(Run& run);

  TemporaryFile file_;
  std::string pending_;
  std::vector<Run> runs_;
  std::vector<Run*> heap_;
  bool merging_ = false;
  MemoryCharge memory_;
};

}  // namespace underway::query
