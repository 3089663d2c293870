// How much larger a collection is in the format that it should migrate to.
//
// It errs high, since a member that has freed its old copy cannot turn back. So new bytes of keys
// are taken not to compress, and documents to compress only as well as they do in a random order.
//
// A sample says whether a turn is worth asking for. It can miss a few documents that hold most of
// the entries, so the old copy is freed only once every document has been measured.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <random>

#include "engine/dense_block.h"
#include "store/snapshot.h"

namespace underway::job {

// Of the live copy, with its indexes.
uint64_t LiveBytes(const store::CollectionView& collection);

// Of documents in a table, before set version 9 and from then on.
struct PackedBytes {
  double lz4 = 0, dense = 0;
};

// Adds up the growth of documents that it is shown in their present order, and all that their index
// entries will take: in the runs, each of which holds a repeated key anew, or in the new copy. One
// thread.
class GrowthMeter {
 public:
  struct Sum {
    // The long rests of an index's keys, after what neighbours share at their start.
    struct Rests {
      uint64_t plain = 0, compressed = 0;
    };

    uint64_t bytes = 0;                    // With those rests uncompressed.
    std::map<store::Prefix, Rests> rests;  // Leaving any out errs high.
  };

  // `collection` must outlive it.
  explicit GrowthMeter(const store::CollectionView& collection);

  void Add(bson::View document);
  Sum Finish();
  // By how much the collection grows at most, given the sum of all its meters.
  static uint64_t Growth(const store::CollectionView& collection, const Sum& sum);

 private:
  void AddEntries(bson::View document);
  void EndRun();

  const store::CollectionView& collection_;
  uint64_t key_bytes_ = 0;
  std::map<store::Prefix, Sum::Rests> rests_;
  store::DocumentKey key_;
  store::Entries entries_;
  // The latest index keys, with their indexes. A real run is larger, and so shares more.
  std::vector<std::pair<store::Prefix, std::string>> run_;
  size_t run_bytes_ = 0;
  // The rest is of the documents that share a block with others, and so compress by their order.
  std::mt19937_64 random_;
  std::vector<std::string> mixed_;  // Chosen evenly, in a random order.
  std::string block_;
  engine::DenseCoder coder_{engine::DenseCoder::Of::kRun};
  PackedBytes in_order_;
  uint64_t documents_ = 0, bytes_ = 0;
};

// Keeps each sample for a while, since it takes a few hundred reads. Thread-safe.
class CopySizes {
 public:
  uint64_t Growth(const store::CollectionView& collection);
  // The same for a migration that has not begun. It keeps nothing.
  static uint64_t GrowthTo(const store::CollectionView& collection, const catalog::Format& to);
  // Growth gives no less than this, until the collection or its indexes have shrunk.
  void SetMeasured(const store::CollectionView& collection, uint64_t growth);

 private:
  struct Sample {
    Clock::time_point taken = Clock::now();
    size_t targets = 0;
    int64_t bytes = 0;              // Of the collection's BSON.
    double disorder = 1;            // The factor by which the stored documents grow.
    double keys_per_stored = 0;     // New bytes of keys, for each stored byte of documents.
    double most_keys_per_bson = 0;  // The same for each byte of BSON, at the worst place.
  };

  struct Measure {
    Clock::time_point taken = Clock::now();
    size_t targets = 0;
    int64_t bytes = 0;
    uint64_t growth = 0;
  };

  static Sample Take(const store::CollectionView& collection, const catalog::Format& to);
  static uint64_t Scale(const Sample& sample, const store::CollectionView& collection);
  uint64_t Measured(const store::CollectionView& collection);

  std::mutex mutex_;
  std::map<catalog::JobId, Measure> measures_;
  std::map<catalog::JobId, Sample> samples_;
};

}  // namespace underway::job
