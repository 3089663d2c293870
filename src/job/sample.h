// Checks, at random places of a scan, that the entries made from columns are those of the whole
// documents. Each check reads the disk, so they are frequent at first and then rare. One thread.
#pragma once

#include <algorithm>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "base/error.h"
#include "job/entry_maker.h"

namespace underway::job {

// Nothing that the scan has made from columns may be trusted.
class WrongColumns : public Error {
 public:
  WrongColumns() : Error(Code::kInternalError, "columns and documents give different entries") {}
};

class Sample {
 public:
  using Current = std::function<std::shared_ptr<const store::Snapshot>()>;

  // The arguments must outlive it. With whole `paths` it checks nothing.
  Sample(Current current, catalog::CollectionId collection, const column::Paths& paths,
         EntryMaker& maker);

  // Call it at each document of a scan, and End after the last. Both may throw WrongColumns.
  void Visit(store::DocumentScan& scan) {
    if (--gap_ < 0) [[unlikely]] {
      Take(scan);
    }
  }
  void End();
  // So many documents may pass without a Visit.
  int64_t gap() const { return std::max<int64_t>(gap_, 0); }
  void Pass(int64_t documents) { gap_ -= documents; }

 private:
  // A sink that keeps a checksum of the distinct entries of each document, in whatever order.
  class Digest {
   public:
    char* Reserve(size_t bytes) { return Room(entry_, bytes); }
    void Commit(size_t key_size, size_t value_size, sort::Fields /*fields*/) {
      entries_.push_back(Checksum({entry_.data(), key_size + value_size}, key_size));
    }
    void Add(PaddedKey key, std::string_view value, sort::Fields fields) {
      CopyBytes(CopyBytes(Reserve(key.size() + value.size()), key.bytes), value);
      Commit(key.size(), value.size(), fields);
    }
    void AddMultikey(size_t slot, uint32_t fields) { value_ += slot << 32 | fields; }
    static bool full() { return false; }
    void Release() { std::string().swap(entry_); }
    void EndDocument(std::string_view key);

    uint64_t value() const { return value_; }

   private:
    std::string entry_;
    std::vector<uint64_t> entries_;
    uint64_t value_ = 0;
  };

  void Take(store::DocumentScan& scan);
  void Add(store::DocumentScan& scan, Digest& digest);
  bool IsRight();
  void DrawGap();

  const Current current_;
  const catalog::CollectionId collection_;
  const column::Paths& paths_;
  EntryMaker& maker_;
  std::minstd_rand random_{std::random_device()()};
  int64_t longest_gap_;
  int64_t gap_ = INT64_MAX;  // Documents before the next stretch. Negative within one.
  store::KeyRange stretch_;
  Digest digest_;
};

}  // namespace underway::job
