// Private to the store: makes flushes and compactions give way to requests. RocksDB has no
// hook for that, but it shows a collector of table properties every key that it writes.
#pragma once

#include <rocksdb/table_properties.h>

#include <optional>

#include "base/background.h"
#include "base/courtesy.h"

namespace underway::store {

class Courteous : public rocksdb::TablePropertiesCollectorFactory {
 public:
  const char* Name() const override { return kName; }
  rocksdb::TablePropertiesCollector* CreateTablePropertiesCollector(Context /*context*/) override {
    return new Collector;
  }

 private:
  static constexpr const char* kName = "underway.courteous";
  static constexpr size_t kBytesPerOffer = 8 << 10;
  static constexpr size_t kBytesPerKey = 64;
  // Writes stall if this work falls behind, so on saturated cores it takes its full share.
  static constexpr double kKeep = 1;

  class Collector : public rocksdb::TablePropertiesCollector {
   public:
    const char* Name() const override { return kName; }
    rocksdb::Status AddUserKey(const rocksdb::Slice& /*key*/, const rocksdb::Slice& value,
                               rocksdb::EntryType /*type*/, rocksdb::SequenceNumber /*sequence*/,
                               uint64_t /*file_size*/) override {
      bytes_ += kBytesPerKey + value.size();
      if (bytes_ >= kBytesPerOffer) {
        bytes_ = 0;
        if (!background_) background_.emplace(Background::kUpkeep);
        OfferCore(kKeep);
      }
      return {};
    }
    rocksdb::Status Finish(rocksdb::UserCollectedProperties* /*properties*/) override {
      background_.reset();
      return {};
    }
    rocksdb::UserCollectedProperties GetReadableProperties() const override { return {}; }

   private:
    size_t bytes_ = 0;
    std::optional<Background> background_;
  };
};

}  // namespace underway::store
