// The order in which a statement that is too large to be atomic visits its documents. No I/O.
//
// Invariant: it offers each _id after `through` and up to `last` once, ascending, however often it
// is made again from what the log holds. Each _id is given as a document, {_id: value}.
#pragma once

#include <deque>
#include <optional>

#include "bson/value.h"

namespace underway::effect {

// What the log holds of a walk. Either may be empty, which is below every _id.
struct IdRange {
  bson::Document through;  // The last one visited.
  bson::Document last;     // The collection's greatest at the start. Later ones are newer.
};

class IdWalk {
 public:
  explicit IdWalk(IdRange range) : range_(std::move(range)) {}

  // Takes the next of the documents that match, in order of _id, or nothing at their end.
  void Offer(std::optional<bson::View> document);
  bool wants_more() const { return !ended_; }

  // Offered, and yet to be visited.
  const std::deque<bson::Document>& ahead() const { return ahead_; }
  // What an entry that visits the first `count` of them must log.
  IdRange After(size_t count) const;
  bool EndsAfter(size_t count) const { return ended_ && count == ahead_.size(); }
  // Once that entry is in the log.
  void Advance(size_t count);

 private:
  IdRange range_;
  std::deque<bson::Document> ahead_;
  bool ended_ = false;
};

}  // namespace underway::effect
