// Opens a table with the top of its index and filter pinned in the cache, as long as there is room.
//
// Pinning saves each read some lookups. But the tops grow with the data and with the length of its
// keys, and the cache goes past its capacity rather than give up what is pinned.
#pragma once

#include <rocksdb/cache.h>
#include <rocksdb/table.h>

#include <memory>

namespace underway::engine {

class PinChoice : public rocksdb::TableFactory {
 public:
  PinChoice(const rocksdb::BlockBasedTableOptions& options, bool reads_filters)
      : writing_(rocksdb::NewBlockBasedTableFactory(options)),
        pinning_(NewFactory(options, /*pins=*/true, reads_filters)),
        plain_(NewFactory(options, /*pins=*/false, reads_filters)),
        cache_(options.block_cache) {}

  const char* Name() const override { return "underway.pins"; }
  const Customizable* Inner() const override { return writing_.get(); }
  bool IsDeleteRangeSupported() const override { return true; }

  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read,
                                 const rocksdb::TableReaderOptions& options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file,
                                 uint64_t bytes, std::unique_ptr<rocksdb::TableReader>* reader,
                                 bool prefetch) const override {
    // Asking the cache what is pinned would walk all of it.
    const bool overfull = cache_->GetUsage() > cache_->GetCapacity() + cache_->GetCapacity() / 8;
    return (overfull ? plain_ : pinning_)
        ->NewTableReader(read, options, std::move(file), bytes, reader, prefetch && !overfull);
  }
  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    return writing_->NewTableBuilder(options, file);
  }

 private:
  static TableFactory* NewFactory(rocksdb::BlockBasedTableOptions options, bool pins,
                                  bool reads_filters) {
    if (!reads_filters) options.filter_policy = nullptr;
    options.pin_top_level_index_and_filter = pins;
    options.pin_l0_filter_and_index_blocks_in_cache = pins;  // Every miss asks each such file.
    return rocksdb::NewBlockBasedTableFactory(options);
  }

  const std::unique_ptr<TableFactory> writing_, pinning_, plain_;
  const std::shared_ptr<rocksdb::Cache> cache_;
};

}  // namespace underway::engine
