// Where the blocks of a table with index keys end.
//
// A table's index holds, for each block, a key as long as what the neighbours at its end share. It
// is built in memory, several times over, and its top is pinned there. So a block runs on while
// its keys share a long prefix, as those of a compound index over a long string do.
#pragma once

#include <rocksdb/flush_block_policy.h>

#include <memory>
#include <string>

namespace underway::engine {

class BlockEnds final : public rocksdb::FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return "BlockEnds"; }

  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& block) const override {
    return new Policy(rocksdb::FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, block));
  }

  // Whether a full block of so many entries and bytes takes a key that shares `shared` with its
  // last.
  static bool RunsOn(size_t shared, size_t entries, size_t bytes) {
    return shared >= kLongBytes && entries < kMostEntries && bytes < kMostBytes;
  }

 private:
  static constexpr size_t kLongBytes = 512;
  // A read decodes a whole block, so even such a one is bounded.
  static constexpr size_t kMostEntries = 64;
  static constexpr size_t kMostBytes = 4 << 20;

  class Policy final : public rocksdb::FlushBlockPolicy {
   public:
    explicit Policy(rocksdb::FlushBlockPolicy* by_size) : by_size_(by_size) {}

    // Whether the block ends before this entry.
    bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
      const bool is_long = key.size() > kLongBytes;
      const bool alike = is_long && !prefix_.empty() && key.starts_with(prefix_);
      if (!alike) prefix_.assign(key.data(), is_long ? kLongBytes : 0);
      const bool runs_on = alike && RunsOn(prefix_.size(), entries_, bytes_);
      const bool ends = !runs_on && by_size_->Update(key, value);
      if (ends) entries_ = bytes_ = 0;
      ++entries_;
      bytes_ += key.size() + value.size();
      return ends;
    }

   private:
    const std::unique_ptr<rocksdb::FlushBlockPolicy> by_size_;
    std::string prefix_;  // Of the last key, if that was long.
    size_t entries_ = 0;
    size_t bytes_ = 0;
  };
};

}  // namespace underway::engine
