// Documents, first in and first out. What does not fit in its memory waits on disk.
#pragma once

#include <optional>
#include <string>

#include "base/memory_account.h"
#include "bson/value.h"
#include "query/sort.h"
#include "query/temporary_file.h"

namespace underway::aggregate {

class Queue {
 public:
  explicit Queue(const query::SortOptions& options) : options_(options) {}

  void Push(bson::View document);
  // Valid until Front is called after a Pop.
  bson::View Front();
  void Pop();

  int64_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  size_t bytes() const { return memory_.bytes(); }

 private:
  const query::SortOptions options_;
  // The documents are those of `front_` past `taken_`, of the file past `read_`, and of `back_`.
  std::string front_;
  size_t taken_ = 0;
  std::optional<query::TemporaryFile> file_;  // chunks, each after its size
  uint64_t read_ = 0;
  std::string back_;
  int64_t size_ = 0;
  MemoryCharge memory_;
};

}  // namespace underway::aggregate
