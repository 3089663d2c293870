#include "engine/partitioner.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"

namespace underway::engine {
namespace {

constexpr uint64_t kSharedTableBytes = 1 << 20;
// Shorter keys in a table's index take a small part of the table's own size.
constexpr size_t kLongSeparatorBytes = 128;
constexpr size_t kMostIndexBytes = 16 << 20;
// A table's first and last key stay in memory, so it must hold more than a few of the longest.
constexpr size_t kLeastSeparators = 4;

thread_local std::span<const std::string> thread_cuts;
thread_local uint64_t thread_least_cut_bytes = 0;

class Partitioner final : public rocksdb::SstPartitioner {
 public:
  explicit Partitioner(Partitioning::PrefixIds building) : building_(std::move(building)) {}

  const char* Name() const override { return "underway.partitioner"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
    if (FillsIndex(request) || PassesCut(request)) return rocksdb::kRequired;
    const uint32_t last = LoadBigEndian32(request.prev_user_key->data());
    const uint32_t next = LoadBigEndian32(request.current_user_key->data());
    if (last == next) return rocksdb::kNotRequired;
    const auto building = building_.lower_bound(last);
    const bool spans = building != building_.end() && building->first <= next;
    return spans || request.current_output_file_size >= kSharedTableBytes ? rocksdb::kRequired
                                                                          : rocksdb::kNotRequired;
  }

  bool CanDoTrivialMove(const rocksdb::Slice& smallest, const rocksdb::Slice& largest) override {
    return LoadBigEndian32(smallest.data()) == LoadBigEndian32(largest.data());
  }

 private:
  bool PassesCut(const rocksdb::PartitionerRequest& request) {
    bool passes = false;
    while (!cuts_.empty() && cuts_[0] <= request.current_user_key->ToStringView()) {
      passes = cuts_[0] > request.prev_user_key->ToStringView();
      cuts_ = cuts_.subspan(1);
    }
    return passes && request.current_output_file_size >= least_cut_bytes_;
  }

  // The file grows when a block ends, which RocksDB learns as it adds the key after that block.
  bool FillsIndex(const rocksdb::PartitionerRequest& request) {
    const uint64_t file_bytes = request.current_output_file_size;
    const uint64_t before = std::exchange(file_bytes_, file_bytes);
    const rocksdb::Slice& key = *request.current_user_key;
    const size_t shared =
        key.size() < kLongSeparatorBytes ? 0 : key.difference_offset(*request.prev_user_key);
    const size_t separator = std::exchange(shared_, shared);
    if (file_bytes < before) index_bytes_ = 0;
    if (file_bytes <= before || separator < kLongSeparatorBytes) return false;
    index_bytes_ += separator;
    return index_bytes_ >= std::max(kMostIndexBytes, kLeastSeparators * separator);
  }

  const Partitioning::PrefixIds building_;
  std::span<const std::string> cuts_ = thread_cuts;  // Those still ahead.
  const uint64_t least_cut_bytes_ = thread_least_cut_bytes;
  uint64_t file_bytes_ = 0;
  size_t shared_ = 0;       // By the keys of the last request.
  size_t index_bytes_ = 0;  // Of this table's long separators.
};

}  // namespace

Partitioning::Cuts::Cuts(std::span<const std::string> keys, uint64_t least_bytes) {
  thread_cuts = keys;
  thread_least_cut_bytes = least_bytes;
}

Partitioning::Cuts::~Cuts() { thread_cuts = {}; }

void Partitioning::SetBuilding(PrefixIds building) {
  const std::lock_guard lock(mutex_);
  building_ = std::move(building);
}

Partitioning::PrefixIds Partitioning::building() const {
  const std::lock_guard lock(mutex_);
  return building_;
}

std::unique_ptr<rocksdb::SstPartitioner> Partitioning::CreatePartitioner(
    const rocksdb::SstPartitioner::Context& /*context*/) const {
  const std::lock_guard lock(mutex_);
  return std::make_unique<Partitioner>(building_);
}

}  // namespace underway::engine
