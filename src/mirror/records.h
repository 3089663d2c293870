// What `run` saves of its work. state.h loads and saves these records.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "collation/spec.h"
#include "mirror/ranges.h"

namespace underway::mirror {

// A collection of the source, and its copy.
struct Pair {
  bool operator==(const Pair&) const = default;

  std::string ns;
  std::string source_uuid;
  std::string target_uuid;
  bool shared = false;  // The copy has other firms' documents.
  bool found = false;   // A move of one firm found the copy's collection, and did not make it.
  std::vector<Range> uncopied;
  std::vector<bson::Document> unwritten;    // The {_id}s that a unique index has refused so far.
  std::vector<bson::Document> held_expiry;  // Where release 0.6.0 kept HeldExpiry.
  bool indexed = false;                     // Its indexes have been built once.
  int64_t documents = 0;                    // For display, like the next.
  int64_t copied = 0;
  // What decides whether two `_id`s are the same. MongoDB finds one only under the collection's
  // default collation. A move of one firm, which is between Underway sets, always uses the simple
  // one.
  const collation::Collator* collator = nullptr;
};

struct Contents {
  std::vector<Pair> pairs;
  std::set<std::string> users;  // The ids of those in the target that came from the source.
  // The checksums of those users, and of their UUIDs, in both sets and as they are to be written.
  std::set<uint64_t> user_sums;
  // Of the target's collections and views that are the mirror's. Each is saved before it is made.
  // Release 0.6.0 saved neither these nor the checksums.
  std::set<std::string> names;
};

// What the target had under an original's name, and the mirror took over. A discard puts it back.
struct Adopted {
  std::string ns;
  bson::Document options;
  std::vector<bson::Document> indexes;
};

// The true times of a MongoDB copy's TTL indexes. It is saved before they are built.
struct HeldExpiry {
  std::string uuid;
  std::vector<bson::Document> indexes;  // Each is the `index` of a collMod.
};

// Every change before it has reached the target, or is among what the saved Contents leave to do.
struct Checkpoint {
  uint64_t time = 0;                   // Of the last change, or of the start.
  std::vector<bson::Document> tokens;  // Of each change stream. None at the start.
  int64_t source_count = 0;            // See Witness.
};

// For display, and to show that `run` is alive.
struct Status {
  bool copying = true;
  std::string activity;
  int64_t done = 0;  // Documents, of the copy or the comparison.
  int64_t total = 0;
  std::optional<int64_t> seconds_left;
  int64_t changes = 0;  // That this process has followed.
  int64_t lag_ms = 0;
  int64_t saved_ms = 0;
};

void Fields(Pair& pair, auto&& field) {
  field("ns", pair.ns);
  field("source", pair.source_uuid);
  field("target", pair.target_uuid);
  field("shared", pair.shared);
  field("found", pair.found);
  field("uncopied", pair.uncopied);
  field("unwritten", pair.unwritten);
  field("heldExpiry", pair.held_expiry);
  field("indexed", pair.indexed);
  field("documents", pair.documents);
  field("copied", pair.copied);
  collation::RecordField(pair.collator, field);
}

void Fields(Contents& contents, auto&& field) {
  field("pairs", contents.pairs);
  field("users", contents.users);
  field("userSums", contents.user_sums);
  field("names", contents.names);
}

void Fields(Adopted& adopted, auto&& field) {
  field("ns", adopted.ns);
  field("options", adopted.options);
  field("indexes", adopted.indexes);
}

void Fields(HeldExpiry& held, auto&& field) {
  field("uuid", held.uuid);
  field("indexes", held.indexes);
}

void Fields(Checkpoint& checkpoint, auto&& field) {
  field("time", checkpoint.time);
  field("tokens", checkpoint.tokens);
  field("sourceCount", checkpoint.source_count);
}

void Fields(Status& status, auto&& field) {
  field("copying", status.copying);
  field("activity", status.activity);
  field("done", status.done);
  field("total", status.total);
  field("secondsLeft", status.seconds_left);
  field("changes", status.changes);
  field("lag", status.lag_ms);
  field("saved", status.saved_ms);
}

}  // namespace underway::mirror
