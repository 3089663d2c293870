// Turns one committed entry into its events. No I/O.
//
// Invariant: the events and their numbers depend on the log alone, so every member gives the same.
//
// The entry that commits a large write has the events of its pieces, which lie before it. The
// decoder asks for those entries one at a time, and holds one part of the write at once.
#pragma once

#include <span>
#include <string>

#include "event/event.h"

namespace underway::event {

class Decoder {
 public:
  // Borrows `payload`. Throws kChangeStreamHistoryLost for an entry from before set version 7.
  Decoder(Position position, std::string_view payload);
  Decoder(const Decoder&) = delete;
  Decoder& operator=(const Decoder&) = delete;

  // Valid until the next call. Null at the end, or while an entry is wanted.
  const Event* Next();

  // Once Next has given null: the earlier entry that it needs, or 0 at the end.
  Position wanted() const { return pieces_left_ != 0 ? wanted_ : Position(0); }
  // `payload` is that entry's, or empty if it is one of consensus.
  void Supply(std::string_view payload);

  bool has_pieces() const { return wanted_ != 0; }
  // Before the first call of Next.
  std::string_view ns_of_pieces() const { return own_.front().ns; }

  // Of the memory that it holds.
  size_t bytes() const { return part_bytes_.size() + patched_.size(); }

 private:
  bool NextWrites();
  void Describe(const effect::Write& write);

  const Position position_;
  effect::Entry entry_;
  std::span<effect::Writes> own_;  // The entry's, that are still to come.
  std::span<const effect::Write> writes_;
  Event event_;
  std::string patched_;

  Position wanted_ = 0;
  uint64_t pieces_left_ = 0;
  uint64_t piece_writes_ = 0;  // Seen so far, with the withdrawn ones.
  std::string part_bytes_;
  std::optional<effect::Entry> part_;  // Once those are whole. `writes_` are then its own.
};

}  // namespace underway::event
