// Gives new tables whole filters while the cache can keep all of a family's,
// and partitioned ones after that. Tables of both kinds read alike.
//
// A read that misses the cache of values asks a dozen filters, and a whole one in a third of the
// time. But it is loaded whole too, which can be megabytes for each read once they do not fit.
#pragma once

#include <rocksdb/cache.h>
#include <rocksdb/table.h>

#include <atomic>
#include <memory>

#include "engine/pin_choice.h"

namespace underway::engine {

class FilterChoice : public rocksdb::TableFactory {
 public:
  FilterChoice(rocksdb::BlockBasedTableOptions options, bool reads_filters)
      : whole_(NewFactory(options, /*partitioned=*/false, reads_filters)),
        partitioned_(NewFactory(options, /*partitioned=*/true, reads_filters)),
        most_keys_(options.block_cache->GetCapacity() / kCacheBytesPerKey) {}

  void SetKeyCount(uint64_t keys) { fit_ = keys <= most_keys_; }
  const TableFactory& chosen() const { return fit_ ? *whole_ : *partitioned_; }

  const char* Name() const override { return "underway.filters"; }
  const Customizable* Inner() const override { return whole_.get(); }

  using TableFactory::NewTableReader;
  rocksdb::Status NewTableReader(const rocksdb::ReadOptions& read,
                                 const rocksdb::TableReaderOptions& options,
                                 std::unique_ptr<rocksdb::RandomAccessFileReader>&& file,
                                 uint64_t bytes, std::unique_ptr<rocksdb::TableReader>* reader,
                                 bool prefetch) const override {
    return whole_->NewTableReader(read, options, std::move(file), bytes, reader, prefetch);
  }
  rocksdb::TableBuilder* NewTableBuilder(const rocksdb::TableBuilderOptions& options,
                                         rocksdb::WritableFileWriter* file) const override {
    return chosen().NewTableBuilder(options, file);
  }

 private:
  static constexpr uint64_t kCacheBytesPerKey = 5;  // So filters take a quarter of it at most.

  static TableFactory* NewFactory(rocksdb::BlockBasedTableOptions& options, bool partitioned,
                                  bool reads_filters) {
    options.partition_filters = partitioned;
    return new PinChoice(options, reads_filters);
  }

  const std::unique_ptr<TableFactory> whole_, partitioned_;
  const uint64_t most_keys_;
  std::atomic<bool> fit_ = false;
};

}  // namespace underway::engine
