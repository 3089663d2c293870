// A count that many threads add to without sharing a cache line at each addition. It lags by up to
// about a hundred.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace underway::write {

class RoughCount {
 public:
  void Add() {
    static std::atomic<size_t> threads = 0;
    thread_local const size_t shard = threads++ % kShards;
    if (++shards_[shard].count % kStep == 0) total_.count += kStep;
  }
  uint64_t value() const { return total_.count; }

 private:
  static constexpr size_t kShards = 16;
  static constexpr uint64_t kStep = 8;

  struct alignas(64) Cell {
    std::atomic<uint64_t> count = 0;
  };

  std::array<Cell, kShards> shards_;
  Cell total_;
};

}  // namespace underway::write
