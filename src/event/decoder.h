// Turns one committed entry into its events. No I/O.
//
// Invariant: the events and their numbers depend on the log alone, so every member gives the same.
//
// The entry that commits a large write has the events of its pieces, which lie before it. The
// decoder asks for those entries one at a time, and holds one part of the write at once. So it does
// for the ticks that hold the events of a large transaction.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "event/event.h"
#include "event/shared_entries.h"

namespace underway::event {

class Decoder {
 public:
  using Owner = std::shared_ptr<const void>;

  // Borrows each payload, which its owner keeps if it has one. Throws kChangeStreamHistoryLost for
  // an entry from before set version 7.
  Decoder(Position position, std::string_view payload, const Owner& owner = nullptr,
          SharedEntries* shared = nullptr);
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;

  // Valid until the next call. Null at the end, or while an entry is wanted.
  const Event* Next();
  // Of the last event that it has given or passed over.
  uint64_t number() const { return event_.number; }
  // Next gives the last event again.
  void TakeBack();
  // Frees what only the last event needed.
  void ReleaseEvent() { std::string().swap(made_); }

  // Once Next has given null: the earlier entry that it needs, or 0 at the end.
  Position wanted() const;
  // `payload` is that entry's, or empty if it is one of consensus.
  void Supply(std::string_view payload, Owner owner = nullptr);

  // For a reader that knows which writes of a large change's parts it wants.
  // Whether the next piece begins a part. If so, the next two may follow.
  bool awaits_part() const { return pieces_left_ != 0 && pieces_.empty() && !part_; }
  // No entry from wanted() until `position` is a piece.
  void PassOtherEntries(Position position) { wanted_ = position; }
  // In place of Supply, for a piece that is a whole part of this many writes.
  void PassPart(size_t writes);
  // After Supply: the part's writes, or 0 if it is not whole yet.
  size_t part_writes() const { return part_ ? writes_.size() : 0; }
  // Visits the event of each, withdrawn or not. It has no number.
  void VisitPart(absl::FunctionRef<void(const Event&)> visit);
  size_t next_write() const { return next_write_; }
  // Passes over the part's writes before that one.
  void PassWrites(size_t until);

  // Whether its events are in earlier entries.
  bool looks_back() const { return wanted_ != 0 || tick_ || !ticks_left_.empty(); }
  // If so, their namespaces.
  std::span<const std::string_view> earlier_namespaces() const;

  // Of the memory that it holds, with its share of what others hold too.
  size_t bytes() const;

 private:
  using Pieces = std::vector<std::pair<std::string_view, Owner>>;

  SharedEntries::Pointer Decode(Position last, std::span<const Pieces::value_type> pieces) const;
  bool NextWrites();
  void CountPassed(size_t writes);
  void Describe(const effect::Write& write);

  const Position position_;
  SharedEntries* const shared_;
  const SharedEntries::Pointer entry_;
  std::span<const effect::Writes> own_;  // The entry's, that are still to come.
  std::span<const effect::Write> writes_;
  size_t next_write_ = 0;
  Event event_;
  std::string made_;  // The last event's document or description, if the entry does not hold it.

  Position wanted_ = 0;
  uint64_t pieces_left_ = 0;
  uint64_t piece_writes_ = 0;    // Seen so far, with the withdrawn ones.
  Pieces pieces_;                // Of the next part.
  SharedEntries::Pointer part_;  // Once those are whole. `writes_` are then its own.

  std::span<const Position> ticks_left_;
  SharedEntries::Pointer tick_;  // `own_` are then its own.
};

}  // namespace underway::event
