#include "engine/overlay_sizes.h"

#include <utility>

#include "base/coding.h"

namespace underway::engine {
namespace {

constexpr const char* kName = "underway.overlays";  // Also of the property.

class Collector : public rocksdb::TablePropertiesCollector {
 public:
  const char* Name() const override { return kName; }
  // `file_size` is where the key's block begins.
  rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& value,
                             rocksdb::EntryType type, rocksdb::SequenceNumber /*sequence*/,
                             uint64_t file_size) override {
    const uint64_t ended = file_size - std::exchange(block_start_, file_size);
    if (ended != 0 && std::exchange(block_has_overlay_, false)) sizes_.block_bytes += ended;
    if (type != rocksdb::kEntryMerge) return {};
    block_has_overlay_ = true;
    sizes_.value_bytes += value.size();
    return {};
  }
  rocksdb::Status Finish(rocksdb::UserCollectedProperties* properties) override {
    if (sizes_.value_bytes == 0) return {};
    std::string& stored = (*properties)[kName];
    PutVarint(stored, sizes_.value_bytes);
    PutVarint(stored, sizes_.block_bytes);
    return {};
  }
  rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

 private:
  OverlaySizes sizes_;
  uint64_t block_start_ = 0;
  bool block_has_overlay_ = false;
};

class Collectors : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kName; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new Collector;
  }
};

}  // namespace

OverlaySizes OverlaySizes::Of(const rocksdb::TableProperties& table) {
  const auto found = table.user_collected_properties.find(kName);
  if (found == table.user_collected_properties.end()) return {};
  Reader in(found->second);
  return {table.num_merge_operands, in.Varint(), in.Varint()};
}

std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> NewOverlaySizeCollectors() {
  return std::make_shared<Collectors>();
}

}  // namespace underway::engine
