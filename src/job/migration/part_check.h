// Checks a part of a migration before its old range is freed, by sums of hashes that do not depend
// on the order of the documents. It reads them from column files where it can.
//
// Three sums must agree, all at one snapshot: of the old range, of the new copy's documents whose
// old keys lie in that range, and of the locator there. The last two have their open side buffers
// on top. The changes of earlier parts have no old copy, so each record of the frozen buffers,
// which are about to be dropped, must be found in the tables.
//
// From format 1 it leaves out the tables that were there before the part, so its cost does not grow
// with the parts that have ended. As a Comparison's, the snapshot is durable, with the sums beside
// it.
#pragma once

#include <array>
#include <map>
#include <memory>

#include "job/round.h"
#include "store/documents/document_scan.h"
#include "store/files/durable_snapshot.h"

namespace underway::job {

// One thread. After a throw, use another.
class PartCheck {
 public:
  // Begins, or resumes. The part's merge must have ended.
  PartCheck(const Environment& env, catalog::CollectionId id);

  // One round and its checkpoint. False once it has ended, and then it throws
  // kDataCorruptionDetected unless the part is whole.
  bool Advance();

 private:
  enum Slot : uint8_t { kOld, kNew, kLocator, kSlots };
  struct Sum {
    uint64_t count = 0;
    uint64_t documents = 0;  // Checksums, each mixed with its old key.
    uint64_t places = 0;     // Hashes of each old key with its new cluster key.
    uint64_t unmerged = 0;   // Frozen records that the tables do not show.
  };

  std::string Identity() const;
  bool Resume();
  void Save();
  void Open(const store::CollectionView& collection);
  void ReadOld(Range& piece, Round::Stride& stride, Sum& sum) const;
  void ReadBuffered(Slot slot, Range& piece, Round::Stride& stride, Sum& sum) const;
  void Judge() const;

  const Environment& env_;
  std::string ns_;
  store::Layout layout_;
  std::array<store::Target, kSlots> targets_;
  double weight_ = 0;  // Of an entry, toward the rate limit.
  std::unique_ptr<store::DurableSnapshot> snapshot_;
  std::map<store::Prefix, store::DocumentSource> sources_;
  std::vector<std::string> cuts_;
  RangeSet left_;  // Slots and keys.
  std::array<Sum, kSlots> sums_;
};

}  // namespace underway::job
