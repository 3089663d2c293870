// Logs a large change ahead of its commit, in paced pieces, so that other entries pass between.
//
// Invariant: pieces change nothing. The entry that commits them goes through the sequencer like any
// other, and withdraws every write whose document has changed since it was evaluated.
//
// It blocks its thread, which must be Context::lane's: the log has room for one shipment at a time.
#pragma once

#include <memory>

#include "base/operation.h"
#include "write/cadence.h"
#include "write/context.h"
#include "write/draft.h"

namespace underway::write {

// A change of more weight than this is shipped.
inline constexpr size_t kMaxDirectWeight = 512 << 10;

class Shipment {
 public:
  Shipment(Context& context, Term term, catalog::CollectionId collection, Operation& operation);
  // Tells the members to drop the pieces, unless they were committed.
  ~Shipment();
  Shipment(const Shipment&) = delete;
  Shipment& operator=(const Shipment&) = delete;

  // Both borrow their arguments until Send.
  void Add(const Edit& edit);
  void AddSession(std::string_view key, std::string_view value);
  void Withdraw(std::string_view id_key);
  // Whether a piece's worth has been added.
  bool Full() const { return weight_ >= cadence_.EntryWeight(); }
  // Logs what has been added.
  void Send();
  void Hurry() { cadence_.Hurry(); }

  // Makes `writes` and its `batch` the commit. The shipment may go on if that is not accepted.
  void Conclude(effect::Writes& writes, Batch& batch) const;
  void Committed() { pieces_ = 0; }

 private:
  void Remember(const std::string& slot, std::string_view value);
  void AwaitRoom();

  Context& context_;
  const Term term_;
  const catalog::CollectionId collection_;
  Operation& operation_;
  Cadence cadence_;

  effect::Writes part_;  // Not yet sent.
  size_t weight_ = 0;
  uint64_t pieces_ = 0;
  uint64_t writes_ = 0;
  const std::shared_ptr<Shipped> shipped_;
  size_t shipped_bytes_ = 0;
};

}  // namespace underway::write
