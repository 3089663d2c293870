#include "engine/partitioner.h"

#include "base/coding.h"

namespace underway::engine {
namespace {

constexpr uint64_t kSharedTableBytes = 1 << 20;

class Partitioner final : public rocksdb::SstPartitioner {
 public:
  explicit Partitioner(Partitioning::PrefixIds building) : building_(std::move(building)) {}

  const char* Name() const override { return "underway.partitioner"; }

  rocksdb::PartitionerResult ShouldPartition(const rocksdb::PartitionerRequest& request) override {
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
  const Partitioning::PrefixIds building_;
};

}  // namespace

void Partitioning::SetBuilding(PrefixIds building) {
  const std::lock_guard lock(mutex_);
  building_ = std::move(building);
}

std::unique_ptr<rocksdb::SstPartitioner> Partitioning::CreatePartitioner(
    const rocksdb::SstPartitioner::Context& /*context*/) const {
  const std::lock_guard lock(mutex_);
  return std::make_unique<Partitioner>(building_);
}

}  // namespace underway::engine
