// Copies and compares the documents of one collection.
//
// Invariant: what it writes to the target is a document's very bytes, as the source held them at or
// after the time that it was given. So a change needs only its `_id`, and can be taken twice.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "mirror/state.h"
#include "mirror/throttle.h"

namespace underway::mirror {

struct Finding {
  enum class Kind {
    kRefused,  // By a unique index, so the target now lacks it.
    kDiffers,  // Which a change that is still on its way would explain.
    kAltered,  // The target does not hold what it has just been given.
  };

  Kind kind;
  bson::OwnedValue id;
  std::string reason;
};

enum class Action { kCopy, kCopyAndReadBack, kCompare };

// Every call throws Code::kCollectionUUIDMismatch if a collection no longer has the pair's name.
// No two threads may copy the same `_id` at once.
class Documents {
 public:
  using IdSpan = std::span<const Ids::value_type* const>;

  // Borrows them all.
  Documents(Link& source, Link& target, const Pair& pair, const Scope& scope, uint64_t time,
            std::vector<Finding>& findings);

  void Take(Action action, IdSpan ids);
  // Works from the start of `range` until the deadline, and cuts off what is done, also if it
  // throws. Returns whether that is all of it.
  bool Take(Action action, Range& range, Throttle& throttle, Deadline deadline, int64_t& count);

  // The source's cluster time, no earlier than any read so far.
  uint64_t read_time() const { return read_time_; }

 private:
  struct Side {
    Link& link;
    std::string uuid;
  };
  struct Version {
    bson::Value id;
    std::optional<bson::View> document;
    bool is_new = false;  // The target is known to lack it.
  };
  class Page;

  bson::Builder Find(const Side& side, size_t limit) const;
  Page Read(Side& side, bson::Builder& find);
  Page Read(Side& side, const Range& range, size_t limit);
  using Visit = absl::FunctionRef<void(size_t first, std::span<const Version>)>;
  void Read(Side& side, IdSpan ids, Visit visit);
  void ReadCollated(Side& side, IdSpan ids, Visit visit);
  std::vector<bson::OwnedValue> Spellings(Side& side, std::span<const Version> versions);
  void Compare(IdSpan ids, std::span<const Version> versions, Finding::Kind kind);

  enum class Verb { kDelete, kInsert, kReplace };
  using Refused = absl::FunctionRef<void(const Version&, const Error&)>;
  void Delete(std::span<const Version> versions, Refused refused);
  void Write(std::span<const Version> versions);
  void Send(Verb verb, std::span<const Version> versions, Refused refused);

  Side source_;
  Side target_;
  const Namespace ns_;
  const bson::Document where_;
  const collation::Collator* const collator_;
  const uint64_t time_;
  uint64_t read_time_ = 0;
  Ids spared_;  // What Delete has left alone.
  std::vector<Finding>& findings_;
};

// The `_id`s that match `where` in a collection: first the target's, and then the source's.
class IdLister {
 public:
  // Borrows the links.
  IdLister(Link& source, Link& target, const Pair& pair, bson::View where, uint64_t time);

  // Adds up to `most`, and counts those of the source. False once there are no more.
  bool Next(size_t most, Ids& ids, int64_t& count);

 private:
  Link& source_;
  const std::string database_;
  bson::Document source_find_;  // Until it is sent.
  std::optional<client::Cursor> cursor_;
};

// Estimates the pair's documents, and cuts them into ranges for the workers to share.
std::vector<Range> Survey(Link& source, Pair& pair, bson::View where);

}  // namespace underway::mirror
