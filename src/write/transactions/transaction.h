// One open transaction: its snapshot and its writes, which nobody else sees until the commit.
//
// Invariant: all that it has told its client is true of one snapshot plus its own writes. The
// snapshot moves forward only while that would have changed no reply. One thread at a time.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "store/branch.h"
#include "write/action.h"
#include "write/transactions/events_ahead.h"

namespace underway::write {

struct Services;

class Transaction {
 public:
  // Of the documents that it leaves, and of those that they replace.
  static constexpr size_t kMaxBytes = size_t{16} << 20;
  static constexpr size_t kMaxDocuments = 100'000;
  // Of the documents that it leaves, with their index entries.
  static constexpr size_t kMaxWrittenBytes = size_t{128} << 20;
  // Of the details of its writes, the superseded ones included. Past this, they are logged ahead.
  static constexpr size_t kMaxDetailBytes = size_t{24} << 20;

  // Returns once the transaction holds the lock of this slot, or throws.
  using Lock = absl::FunctionRef<void(const std::string& slot)>;

  Transaction(Services& services, Term term);

  // For a read. The snapshot then stays where it is.
  std::shared_ptr<const store::Snapshot> Read();

  Position position() const { return snapshot_->position(); }

  const collation::Collator* DefaultCollator(std::string_view ns);
  // Throws the statement's error, or kWriteConflict if another has changed one of its documents.
  // Whatever it throws, the statement has changed nothing.
  StatementResult Run(std::string_view ns, const Action& action, Operation& operation, Lock lock);

  // From now on its statements take no locks and meet no conflicts, and its commit throws this.
  void Doom(Error conflict) { conflict_ = std::move(conflict); }
  bool doomed() const { return conflict_.has_value(); }

  // Logs the writes and the session's record as one entry. Returns its position, or nothing if it
  // must be tried again. Throws Wait, or kWriteConflict.
  std::optional<Position> Commit(const Retry& retry, const Caller* caller, Operation& operation);

  // About its memory, with that of its locks.
  size_t bytes() const {
    const size_t measured =
        branch_ ? std::min(kBranchFactor * branch_->bytes(), kMaxMeasuredBytes) : 0;
    return size_.old_bytes + size_.new_bytes + std::max(branch_bytes_, measured) +
           size_.documents * kDocumentOverheadBytes + size_.key_bytes * kKeyCopies + detail_bytes_;
  }

 private:
  // Of a document's places in `writes_`, in the branch and among the locks, each with its key.
  static constexpr size_t kDocumentOverheadBytes = 600;
  static constexpr size_t kKeyCopies = 4;
  // For the allocator's rounding, and the gaps that requests leave among long-lived blocks.
  static constexpr size_t kBranchFactor = 2;
  // A larger branch is charged for what was written, so that the largest transaction still fits.
  static constexpr size_t kMaxMeasuredBytes = kMaxWrittenBytes / 2;

  // None is a document that does not exist.
  struct Versions {
    std::optional<bson::Document> before;  // In the snapshot.
    std::optional<bson::Document> after;
    size_t written_bytes = 0;  // Of `after`, with its index entries.
    uint32_t order = 0;        // Of the last write to it.
    std::string details;       // Likewise.
  };
  using Documents = absl::btree_map<std::string, Versions>;  // By _id key.
  struct Size {
    void Add(const Versions& versions, int64_t times);

    size_t old_bytes = 0;
    size_t new_bytes = 0;
    size_t written_bytes = 0;
    size_t documents = 0;
    size_t key_bytes = 0;
  };
  // What one statement would do. Here `before` is the document as the transaction sees it.
  struct Effects {
    StatementResult result;
    Documents documents;
    std::vector<std::pair<std::string, Claim>> claims;  // With the _id key.
  };

  store::Branch& branch();
  const store::CollectionView* Find(std::string_view ns, bool create);
  const catalog::Collection& DefinitionOf(catalog::CollectionId id) const;
  Effects Evaluate(std::string_view ns, const Action& action, const Rules& rules,
                   Operation& operation);
  bool IsCurrent(const store::Snapshot& current, catalog::CollectionId id,
                 const Documents& documents) const;
  void MoveTo(std::shared_ptr<const store::Snapshot> snapshot);
  void Keep(catalog::CollectionId id, Effects& effects);
  IndexLenders::Answers Borrow(catalog::CollectionId id, const Effects& effects);
  bool HasRival(const store::CollectionView& collection, const std::string& id_key,
                const Claim& claim, const IndexLenders::Answers& lent);
  void KeepDetails(const catalog::Collection& collection, const Versions& earlier, Versions& later);
  void ClearDetails();
  void LogEventsAhead(Operation& operation);
  Position WrittenSince(catalog::CollectionId id, std::string_view id_key) const;
  size_t StageIn(Draft& draft, const Documents& documents, std::vector<std::string>& unchanged,
                 Operation& operation) const;

  Services& services_;
  const Term term_;
  std::shared_ptr<const store::Snapshot> snapshot_;
  bool movable_ = true;
  std::optional<Error> conflict_;
  // Collections whose names are newer than `snapshot_`, by their ids in the branch.
  std::map<catalog::CollectionId, std::shared_ptr<const store::CollectionView>> newer_;
  std::map<catalog::CollectionId, Documents> writes_;
  std::map<catalog::CollectionId, std::vector<Edit>> superseded_;
  // From claim slot to _id key, in place of the entries of an index that the snapshot lacks.
  std::map<std::string, std::string> unindexed_claims_;
  uint32_t last_order_ = 0;
  size_t detail_bytes_ = 0;
  bool keeps_details_ = true;
  EventsAhead events_ahead_;
  Size size_;
  bool was_outrun_ = false;              // Then the drafts of its commit follow.
  size_t branch_bytes_ = 0;              // It keeps every version that was written to it.
  std::optional<store::Branch> branch_;  // Follows from the above. Empty if it must be made again.
};

}  // namespace underway::write
