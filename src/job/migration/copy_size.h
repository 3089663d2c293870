// How much larger a collection is in the format that it should migrate to.
//
// It errs high, since a member that has freed a part of its old copy cannot turn back. So new bytes
// of keys are taken not to compress, and documents to compress only as well as they do in a random
// order. It is a sample, and can miss a few documents that hold most of the entries. The migration
// then waits for room later on, while the member goes on serving.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>

#include "store/snapshot.h"

namespace underway::job {

// Of the live copy, with its indexes.
uint64_t LiveBytes(const store::CollectionView& collection);

// Keeps each sample for a while, since it takes a few hundred reads. Thread-safe.
class CopySizes {
 public:
  uint64_t Growth(const store::CollectionView& collection);
  // The same for a migration that has not begun. It keeps nothing.
  static uint64_t GrowthTo(const store::CollectionView& collection, const catalog::Format& to);
  // Notes that a whole second copy did not fit, whatever its estimate says.
  void SetOutgrown(catalog::JobId job);
  bool HasOutgrown(catalog::JobId job);

 private:
  struct Sample {
    Clock::time_point taken = Clock::now();
    size_t targets = 0;
    int64_t bytes = 0;              // Of the collection's BSON.
    double disorder = 1;            // The factor by which the stored documents grow.
    double keys_per_stored = 0;     // New bytes of keys, for each stored byte of documents.
    double most_keys_per_bson = 0;  // The same for each byte of BSON, at the worst place.
  };

  static Sample Take(const store::CollectionView& collection, const catalog::Format& to);
  static uint64_t Scale(const Sample& sample, const store::CollectionView& collection);

  std::mutex mutex_;
  std::set<catalog::JobId> outgrown_;
  std::map<catalog::JobId, Sample> samples_;
};

}  // namespace underway::job
