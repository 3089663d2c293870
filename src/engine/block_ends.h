// Where the blocks of a table end.
//
// A table's index holds, for each block, a key as long as what the neighbours at its end share. It
// is built in memory, several times over, and its top is read whole. So a block runs on while its
// keys share a long prefix, as those of a compound index over a long string do.
#pragma once

#include <rocksdb/flush_block_policy.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <memory>
#include <string>

namespace underway::engine {

class BlockEnds final : public rocksdb::FlushBlockPolicyFactory {
 public:
  const char* Name() const override { return "BlockEnds"; }

  rocksdb::FlushBlockPolicy* NewFlushBlockPolicy(
      const rocksdb::BlockBasedTableOptions& options,
      const rocksdb::BlockBuilder& block) const override {
    return new Policy(rocksdb::FlushBlockBySizePolicyFactory().NewFlushBlockPolicy(options, block),
                      options.block_restart_interval);
  }

  // Whether a full block of so many entries and encoded bytes takes a key that shares `shared` with
  // its last.
  static bool RunsOn(size_t shared, size_t entries, size_t bytes) {
    return shared >= kLongBytes && entries < kMostEntries && bytes < kMostEntries * shared &&
           bytes < std::max(kMostBytes, kLeastShares * shared);
  }

 private:
  static constexpr size_t kLongBytes = 512;
  // A read decodes a whole block, so even such a one is bounded.
  static constexpr size_t kMostEntries = 64;
  static constexpr size_t kMostBytes = 4 << 20;
  // But keys of megabytes must not each get a block, and so a copy in the index.
  static constexpr size_t kLeastShares = 3;

  class Policy final : public rocksdb::FlushBlockPolicy {
   public:
    Policy(rocksdb::FlushBlockPolicy* by_size, size_t restart_interval)
        : by_size_(by_size), restart_interval_(restart_interval) {}

    // Whether the block ends before this entry.
    bool Update(const rocksdb::Slice& key, const rocksdb::Slice& value) override {
      size_t shared = 0;
      if (key.size() > kLongBytes) {
        shared = key.difference_offset(last_);
        last_.assign(key.data(), key.size());
      } else {
        last_.clear();
      }
      const bool ends = !RunsOn(shared, entries_, bytes_) && by_size_->Update(key, value);
      if (ends) entries_ = bytes_ = 0;
      if (shared != 0 && entries_ % restart_interval_ == 0) shared = 0;  // It is stored whole.
      ++entries_;
      bytes_ += key.size() - shared + value.size();
      return ends;
    }

   private:
    const std::unique_ptr<rocksdb::FlushBlockPolicy> by_size_;
    const size_t restart_interval_;
    std::string last_;  // The last key, if that was long.
    size_t entries_ = 0;
    size_t bytes_ = 0;
  };
};

}  // namespace underway::engine
