// One log entry in the making. It reads the state at the end of the log, sees its own changes, and
// remembers what it read so that the sequencer can tell whether that still holds.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "write/edit.h"
#include "write/rules/disk_room.h"
#include "write/sequencer.h"

namespace underway::write {

class EventsAhead;
class PieceWriter;

class Draft {
 public:
  // Throws as Sequencer::Open does. `caller` must outlive it.
  Draft(Sequencer& sequencer, Term term, std::string_view ns, const Caller* caller = nullptr);
  // On the basis of a draft that outlives it. It cannot Renew or Follow.
  Draft(Draft& lender, const Caller* caller);
  ~Draft() {
    if (!borrows()) sequencer_.Close(basis_);
  }
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;

  const Basis& basis() const { return basis_; }
  bool borrows() const { return &basis_ != &own_basis_; }
  // Of each edit's larger version, since apply must take the old one out of every index. Index
  // entries count instead if they are far larger.
  size_t bytes() const { return bytes_; }
  size_t weight() const { return Weight(bytes_ + entry_bytes_, edits_.size()); }

  // Makes the reads of these, which follow at once, wait for memory together.
  void Prefetch(std::span<const std::string> id_keys,
                std::span<const std::string> session_keys) const;
  // Valid until the next call of any draft on its basis.
  std::optional<bson::View> Get(std::string_view id_key);
  std::optional<std::string> GetSession(std::string_view key);
  // Whether a complete index keeps the _ids unique under this collation.
  bool FindsIdsBy(const collation::Collator* collator) const;
  // If so, this gives the key of the stored _id that equals `id` under it.
  std::optional<std::string> FindId(bson::Value id);
  bool HasComplete(const catalog::Index& index) const {
    return collection_ != nullptr && collection_->CompleteIndex(index.id) != nullptr;
  }
  // The key of the _id of the document that has this key of a unique index. Throws as Stage does.
  std::optional<std::string> FindHolder(const Claim& claim);

  // Adds all the edits, which are to different documents, or throws kDuplicateKey and adds none.
  // Throws Wait if no member in reach has a unique index that they touch, or there is no room for a
  // long key. It asks for an index that this member lacks, as IndexLenders::Ask does.
  void Stage(std::span<Edit> edits);
  // How many have been staged since the last Submit, and the newest version of each one's document.
  size_t edits_staged() const { return staged_.size(); }
  const Edit& StagedEdit(size_t number) const { return edits_[staged_[number]]; }
  // See Superseded. Its order must be given, as must that of every other edit.
  void StageSuperseded(Edit edit);
  // An empty value deletes.
  void StageSession(std::string key, std::string value);
  bool has_effects() const {
    return !edits_.empty() || !sessions_.empty() || piece_writer_ != nullptr;
  }
  // About the size of its entry.
  size_t LoggedBytes() const;
  // Of the documents that its entry holds as overlays, and that are large. Apply may copy them
  // whole.
  size_t OverlaidBytes() const;
  // Pieces are stored as well as logged. Their commit has none, since it was counted with them.
  Footprint footprint(bool in_pieces = false) const;

  // Makes the entry commit the writer's pieces too.
  void Conclude(PieceWriter& piece_writer) { piece_writer_ = &piece_writer; }
  // Sends all that is staged ahead, and concludes the pieces. Only Submit may follow.
  void SendAhead(PieceWriter& piece_writer);

  // Leaves the draft empty, on the same basis.
  Sequenced Submit(const Feed* feed = nullptr);
  // Logs all their changes, to distinct collections, as one entry. They are of no use afterwards.
  static Sequenced SubmitTogether(std::deque<Draft>& drafts, std::string_view session,
                                  int64_t txn_number, const EventsAhead& events);
  // Moves an empty draft to the newest snapshot.
  void Renew();
  // For work that was outrun before. Until the next Submit or Renew it keeps a feed of its own, so
  // it is judged by what it read, however much is logged meanwhile. Throws as Feed does.
  void Follow();
  // Logs the changes of drafts that borrow its basis as one entry, and returns its position. Sets
  // to null those that it leaves out: each that Submit would not accept, or that has read a slot
  // which an earlier one has read. They are of no use afterwards.
  Position SubmitBorrowers(std::span<Draft*> drafts);

 private:
  using Incoming = absl::flat_hash_map<std::string_view, std::optional<bson::View>>;

  Latest Lookup(std::string slot);
  void CheckUnique(std::span<const Edit> edits);
  std::optional<std::string> Holder(const Claim& claim, std::string_view claimant,
                                    const Incoming& incoming, const IndexLenders::Answers& lent);
  IndexLenders::Answers Borrow(std::span<const Claim* const> claims);
  std::optional<std::string> StoredHolder(const Claim& claim, const store::IndexView& index,
                                          bool is_lookup,
                                          absl::FunctionRef<bool(std::string_view)> holds) const;
  Edit* FindEdit(std::string_view id_key);
  void Merge(Edit&& edit);
  std::vector<const Edit*> EditsInOrder() const;
  effect::Writes Describe() const;
  void DescribeIn(effect::Writes& writes) const;
  static std::vector<effect::Writes> DescribeInOrder(const std::deque<Draft>& drafts);
  void MoveInto(Batch& batch);
  Submission Seal();
  Verdict CatchUp();

  Sequencer& sequencer_;
  Basis own_basis_;
  const Basis& basis_ = own_basis_;
  const Caller* const caller_;
  const store::CollectionView* collection_ = nullptr;

  absl::InlinedVector<Read, 2> reads_;
  absl::InlinedVector<Edit, 1> edits_;
  absl::InlinedVector<uint32_t, 4> staged_;  // Places in edits_.
  std::vector<Edit> superseded_;
  // From _id key to its place in edits_, for all but the first, which is usually the only one.
  absl::flat_hash_map<std::string, size_t> edited_;
  absl::flat_hash_map<std::string, std::string> claims_;  // From slot to _id key.
  absl::InlinedVector<std::pair<std::string, std::string>, 1> sessions_;
  size_t bytes_ = 0;
  size_t entry_bytes_ = 0;
  PieceWriter* piece_writer_ = nullptr;
  std::unique_ptr<Feed> feed_;

  Latest latest_;  // With record_, what the last Get's view points into.
  std::optional<store::Record> own_record_;
  store::Record& record_ = own_record_.emplace();
};

}  // namespace underway::write
